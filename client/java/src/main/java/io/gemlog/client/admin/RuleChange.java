package io.gemlog.client.admin;

import io.gemlog.protocol.cluster.ServerInfo;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A change that the controllers have stored.
 *
 * @param text describes it for an operator
 * @param unconfirmedServerIds the servers that did not confirm it within 2 s. One that is down
 *     loads it before it accepts a token, and one that is cut off once it reaches another node
 */
public record RuleChange(String text, List<Integer> unconfirmedServerIds) {
  @Override
  public String toString() {
    return unconfirmedServerIds.isEmpty()
        ? text
        : unconfirmedServerIds.stream()
            .map(ServerInfo::formatId)
            .collect(Collectors.joining(", ", text + "; not confirmed by ", ""));
  }
}
