package io.gemlog.bench.workload;

import static io.gemlog.bench.workload.Hashes.hashPair;
import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.LogName;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Maps log ids to names. The mapping depends on the patterns alone, so every run agrees on it. */
public final class LogNames {
  private static final int TENANT_COUNT = 10_000;

  private final List<String> patterns;

  /** Takes comma-separated patterns with the placeholders {id}, {uuid} and {tenant}. */
  LogNames(String commaSeparatedPatterns) {
    patterns = Arrays.stream(commaSeparatedPatterns.split(",", -1)).map(String::strip).toList();
    for (String pattern : patterns) {
      checkArgument(
          pattern.contains("{id}") || pattern.contains("{uuid}"),
          "logs.namePatterns: pattern \"%s\" contains neither {id} nor {uuid}",
          pattern);
      LogName.of(expandPattern(pattern, Long.MAX_VALUE));
    }
  }

  public String getName(long logId) {
    return expandPattern(patterns.get(Math.floorMod(hashPair(logId, 0), patterns.size())), logId);
  }

  private static String expandPattern(String pattern, long logId) {
    return pattern
        .replace("{id}", Long.toString(logId))
        .replace("{uuid}", new UUID(hashPair(logId, 1), hashPair(logId, 2)).toString())
        .replace("{tenant}", Integer.toString(Math.floorMod(hashPair(logId, 3), TENANT_COUNT)));
  }
}
