package io.gemlog.server;

import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.util.List;

/** A limit on a count over all client sessions of a server. Owned by the loop. */
final class Quota {
  static final Setting<Integer> MAX_SUBSCRIPTIONS =
      Setting.ofCount(
          "max-subscriptions",
          "1000000",
          "Subscriptions of all clients beyond this many are refused.");
  static final Setting<Integer> MAX_PENDING_READS =
      Setting.ofCount(
          "max-pending-reads",
          "262144",
          "Reads and listings of all clients beyond this many are refused, and retried.");
  static final Setting<Integer> MAX_RUNNING_READS =
      Setting.ofCount(
          "max-running-reads",
          "128",
          "Storage reads for clients beyond this many wait. Each may hold 2 MiB.");
  static final List<Setting<?>> SETTINGS =
      List.of(MAX_SUBSCRIPTIONS, MAX_PENDING_READS, MAX_RUNNING_READS);

  private final String name;
  private final int limit;
  private int count;

  Quota(Settings settings, Setting<Integer> setting) {
    this.name = setting.name();
    this.limit = settings.get(setting);
  }

  boolean isExhausted() {
    return count == limit;
  }

  /** Counts one more, or returns false at the limit. */
  boolean tryAcquire() {
    if (isExhausted()) {
      return false;
    }
    count++;
    return true;
  }

  void release(int releasedCount) {
    count -= releasedCount;
  }

  String describeRefusal() {
    return "the server has reached " + name + "=" + limit;
  }
}
