package io.gemlog.client;

import java.util.List;

/**
 * Consecutive names of existing logs.
 *
 * @param names in the order of their UTF-8 bytes; empty only if {@code last}
 * @param last whether no further name follows
 */
public record LogPage(List<String> names, boolean last) {
  /** Returns the {@code afterName} that requests the next page. The page must not be empty. */
  public String getLastName() {
    return names.get(names.size() - 1);
  }
}
