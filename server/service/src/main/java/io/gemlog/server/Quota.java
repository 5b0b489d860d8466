package io.gemlog.server;

import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.util.List;

/**
 * A limit on the count and the memory of one kind of request, over all client sessions of a server.
 * Owned by the loop.
 */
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
              Setting.AUTOMATIC,
              "Storage reads for clients beyond this many wait. Each may hold 2 MiB.")
          .withAutomaticValue(MemoryShare.RUNNING_READS.toCount(2 << 20));
  static final List<Setting<?>> SETTINGS =
      List.of(MAX_SUBSCRIPTIONS, MAX_PENDING_READS, MAX_RUNNING_READS);

  private final String name;
  private final int limit;
  private final MemoryAccount memory;
  private int count;

  private Quota(Settings settings, Setting<Integer> setting, MemoryShare share, String shareName) {
    this.name = setting.name();
    this.limit = settings.get(setting);
    this.memory = new MemoryAccount(shareName, share.getBytes(settings));
  }

  static Quota ofSubscriptions(Settings settings) {
    return new Quota(settings, MAX_SUBSCRIPTIONS, MemoryShare.SUBSCRIPTIONS, "subscriptions");
  }

  static Quota ofPendingReads(Settings settings) {
    return new Quota(settings, MAX_PENDING_READS, MemoryShare.PENDING_READS, "pending reads");
  }

  MemoryAccount getMemory() {
    return memory;
  }

  /** Counts a request of a connection that holds {@code heldBytes}, or returns false at a limit. */
  boolean tryAcquire(long bytes, long heldBytes) {
    if (count == limit || !memory.hasCapacity(bytes, heldBytes)) {
      return false;
    }
    count++;
    memory.addBytes(bytes);
    return true;
  }

  void release(int releasedCount, long bytes) {
    count -= releasedCount;
    memory.addBytes(-bytes);
    if (count < 0) {
      throw new IllegalStateException("count=" + count + " of " + name + " is negative");
    }
  }

  /** Names the limit for which {@link #tryAcquire} has just returned false. */
  String describeRefusal(long bytes) {
    return count == limit
        ? "the server has reached " + name + "=" + limit
        : memory.describeRefusal(bytes);
  }
}
