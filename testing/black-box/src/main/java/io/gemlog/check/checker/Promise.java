package io.gemlog.check.checker;

/** What the user documents promise. See docs/testing.md. */
public enum Promise {
  /**
   * An acknowledged append survives while one member keeps its disk. Violation: an acknowledged,
   * untrimmed entry that the final read lacks.
   */
  DURABILITY,

  /**
   * An append has at least {@code --min-replicas} copies, and two if a second server runs.
   * Violation: a lower count, or during a fault a count above that of the running servers.
   */
  COPY_COUNT,

  /**
   * Every reader sees the same entry at the same number. Numbers are never reused. Violation: two
   * values or timestamps at one number.
   */
  AGREEMENT,

  /**
   * Entry numbers are dense, also across a delete. Violation: a number that no append can account
   * for.
   */
  DENSE_NUMBERS,

  /** Bytes are stored unchanged. Violation: an entry that no client sent to that log. */
  INTEGRITY,

  /**
   * An append takes effect at most once, through any retries. Violation: one value at two numbers.
   */
  AT_MOST_ONCE,

  /** A batch is atomic. Violation: a read whose log ends inside a batch. */
  ATOMIC_BATCH,

  /**
   * A conditional append, trim or delete applies only if no other append came first. Violation: an
   * effect at another number than expected, or a conflict with a true condition.
   */
  CONDITION,

  /**
   * A conflict or a rejection has no effect, now or later. Violation: an entry of such an append.
   */
  REFUSAL_HAS_NO_EFFECT,

  /**
   * A client's writes to a log apply in call order, even after an unknown outcome. Violation: a
   * write that overtakes an earlier one.
   */
  CALL_ORDER,

  /**
   * A log receives a prefix of a pipeline. Violation: an append that does not directly follow its
   * predecessor.
   */
  PIPELINE_PREFIX,

  /**
   * Reads are linearizable, and no entry that was seen disappears. Violation: a read, write or
   * conflict that misses an entry which was acknowledged, read or delivered before it started.
   */
  LINEARIZABILITY,

  /**
   * A read returns the consecutive entries that its numbers, times and counts select, and skips
   * trimmed ones. Violation: any other list of numbers.
   */
  READ_RANGE,

  /**
   * Timestamps never fall within a log. Violation: a read with an entry stamped before its
   * predecessor.
   */
  TIMESTAMP_ORDER,

  /**
   * Trims and deletes are durable, and nothing else removes entries. Violation: an entry or a log
   * that returns, or disappears without one.
   */
  REMOVAL,

  /**
   * Properties change atomically with the entries, and a delete removes them. Violation: a value
   * other than that of the last append which set one.
   */
  PROPERTIES,

  /**
   * A log has exactly the snapshots that were stored and not replaced, retention trims only through
   * the confirmed one, and a writer fence holds. Violation: a list, bytes or trim point that its
   * only writer cannot explain.
   */
  SNAPSHOTS,

  /**
   * Subscribers get entries in order, without gaps. Violation: any number but the next, or an entry
   * after a delete that follows a delivered one.
   */
  SUBSCRIPTION_ORDER,

  /**
   * A subscription survives failovers, and fails only if its next entry or its log is gone.
   * Violation: another error, or a subscriber that lacks entries 60 s after the final read.
   */
  SUBSCRIPTION_PROGRESS,

  /**
   * {@code list} returns the sorted names of the existing logs. Violation: a wrong answer about a
   * log that did not change during the listing.
   */
  LISTING,

  /**
   * The change feed reports every change under its prefix and partition, also to a consumer that
   * returns to an earlier cursor. Violation: a state that a read showed, and that an up-to-date
   * feed or a subscription lacks; a reported state that a later read or page falls below.
   */
  CHANGE_FEED,

  /**
   * Deleting a prefix removes exactly its logs, usage is what reads return, and a quota refuses
   * only its tenant. It needs a token with {@code admin}. Violation: a listing that differs from
   * the acknowledged writes; a refused neighbor; a usage or quota that is still wrong after the
   * faults.
   */
  TENANTS,

  /**
   * A fork appears whole or not at all, with the source's entries and numbers. Violation: a partial
   * fork, a differing entry, or an acknowledged fork that is absent.
   */
  FORKS,

  /** A batch above 1,048,576 entries is rejected. Violation: another outcome. */
  BATCH_LIMIT,

  /**
   * A write has one of four outcomes, and a read fails only as rejected. Violation: another
   * exception, or no outcome within 60 s.
   */
  DOCUMENTED_OUTCOME,

  /**
   * Without a reachable member, appends fail. Violation: an acknowledgment or a read while all
   * members are killed or paused.
   */
  NO_ANSWER_WITHOUT_MEMBERS,

  /**
   * A log accepts appends while one member and a majority of the controllers run. Violation: a log
   * that acknowledges nothing in 30 s of such a fault.
   */
  AVAILABILITY,

  /**
   * Nodes rejoin, with any disk, without an operator. Violation: a node that is down or a shard
   * that lacks a replica 2 minutes after a fault, or a failed final read.
   */
  RECOVERY
}
