package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.LogName;
import java.util.Collection;
import java.util.List;

/**
 * Permits {@code operations} on each of {@code logs}, and on every log whose name starts with one
 * of {@code prefixes}.
 */
public record Grant(List<String> logs, List<String> prefixes, List<Operation> operations) {
  public Grant {
    logs = List.copyOf(logs);
    prefixes = List.copyOf(prefixes);
    operations = List.copyOf(operations);
    logs.forEach(log -> LogName.of(log));
    checkArgument(
        !operations.contains(Operation.ADMIN),
        "operation=admin concerns no log, so a grant cannot have it");
  }

  public static Grant ofLog(String log, Collection<Operation> operations) {
    return new Grant(List.of(log), List.of(), List.copyOf(operations));
  }

  public static Grant ofPrefix(String prefix, Collection<Operation> operations) {
    return new Grant(List.of(), List.of(prefix), List.copyOf(operations));
  }
}
