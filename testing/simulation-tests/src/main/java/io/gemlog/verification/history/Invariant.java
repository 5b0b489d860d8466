package io.gemlog.verification.history;

import org.jspecify.annotations.Nullable;

/** The properties that a simulation checks. See docs/testing.md. */
public enum Invariant {
  /**
   * No acknowledged entry is replaced or disappears, except by a trim, a delete or the end of its
   * TTL, while one of its holders has its disk. The holders are the members and witnesses that had
   * synced it at its acknowledgment, until the shard is at full strength again or salvaged.
   */
  P1_DURABILITY,

  /**
   * All readers see the same data and timestamp at each number. A salvage gives no number to
   * another entry. Its members hold the same entries, and its names continue above every issued
   * number.
   */
  P2_AGREEMENT,

  /** A read returns exactly the consecutive entries that its range and the log's state imply. */
  P2_DENSITY,

  /**
   * Timestamps never fall within a log, and a read by time selects the entries that their
   * timestamps imply.
   */
  TIMESTAMP_ORDER,

  /**
   * A conditional append lands right after its expected number, and conflicts only for a reason.
   */
  P3_CONDITION,

  /**
   * An answer reflects every append, trim and delete that any client had seen before the call. A
   * salvage is no exception, so a read of an incomplete log must fail.
   */
  P4_LINEARIZABILITY,

  /**
   * Deliveries are consecutive, stay within the demand, never continue across a delete, and end
   * only at a removal, a salvage or a close.
   */
  P4_SUBSCRIPTION_ORDER,

  /**
   * Every append gets an outcome within twice its timeout plus 1 s, which allows for a slow clock.
   */
  P5_BOUNDED_OUTCOME,

  /**
   * When a server sends an acknowledgment, at least as many disks as it reports have synced the
   * append. An append that may have been removed by then is exempt.
   */
  COPY_COUNT,

  /** No acknowledgment reports fewer copies than {@code min-replicas}. */
  MIN_REPLICAS,

  /** No acknowledgment has one copy during a staggered power cut that is the only fault. */
  REDUNDANCY,

  /**
   * After the faults, in a cluster of four or more, a primary that lacks a copy proposes a witness
   * within a second in which it reaches the controllers and a spare server that is not late,
   * quarantined or decommissioned.
   */
  SPARE_COPY,

  /** Payloads, properties and names are those that were written. */
  INTEGRITY,

  /**
   * An append occupies at most one range of numbers, and a producer's duplicate is told that range.
   */
  EXACTLY_ONCE,

  /**
   * One client's appends to a log take effect in call order. A producer's follow its epochs and
   * sequences without a gap, and each refusal has a cause.
   */
  PIPELINE_ORDER,

  /**
   * A log has exactly the snapshots that its only writer stored and did not replace, retention
   * trims only through the confirmed one, and a writer fence holds.
   */
  SNAPSHOTS,

  /**
   * A consumer that polls, subscribes and loses cursors gets every state that a read has shown, and
   * none that a later read lacks. Only a salvage refuses its cursor.
   */
  CHANGE_FEED,

  /**
   * A prefix deletion removes every acknowledged log of the prefix, and no later one or neighbor.
   * No quota refuses the neighbor. For {@code CONVERGENCE}, the usage settles at exactly what reads
   * return, and a quota of that many logs refuses another.
   */
  TENANTS,

  /** A fork is absent or complete, also when it is interrupted, repeated or races another write. */
  FORKS,

  /** A write that was rejected or conflicted never takes effect. */
  OUTCOME_HONESTY,

  /**
   * A version has one list of members and witnesses, an epoch one primary and an incarnation one
   * process. Versions never fall.
   */
  CONFIGURATION_AGREEMENT,

  /**
   * A node stops itself only for an injected disk error, a corrupt file that it reads, a disk that
   * another process has filled, or {@code declare-lost}. Any other exception fails the seed.
   */
  NO_UNEXPECTED_STOP,

  /**
   * Every 20 ms, the memory charged to unflushed writes, sessions, subscriptions, reads and held
   * messages is within twice its limit.
   */
  MEMORY_BUDGET,

  /**
   * Only a stranded shard asks for {@code salvage}, and only a salvaged or reopened one for {@code
   * accept-loss}. {@code reopen} needs a rebooted disk, and the loss of another or of a floor, or a
   * server that a forced recovery declared lost, or lost views after a reboot of the controllers.
   * No other shard accepts {@code salvage}.
   */
  SELF_RECOVERY,

  /**
   * After the faults, every shard returns to three members within 10 minutes, every request
   * completes, and every subscription reaches the end of its log unless that was salvaged. No 60 s
   * pass without progress. A forced recovery, a staggered power cut and an accepted loss each leave
   * the logs usable.
   */
  CONVERGENCE;

  /** Throws {@link AssertionError} with this invariant's name unless {@code condition} holds. */
  public void check(boolean condition, String template, @Nullable Object... arguments) {
    if (!condition) {
      throw createViolation(template, arguments);
    }
  }

  public AssertionError createViolation(String template, @Nullable Object... arguments) {
    return new AssertionError(name() + ": " + String.format(template, arguments));
  }
}
