package io.gemlog.bench.result;

/** The latencies that an {@link Interval} has histograms of, each from a due time. */
public enum Latency {
  /** Until an append is acknowledged or conflicts. */
  APPEND,
  /** Until an append is rejected. */
  REJECTION,
  READ,
  /** From an append's due time until a subscriber has the entry. */
  DELIVERY,
  /** Until an editing session has read its document, or has failed to. */
  OPEN,
  /** Until an edit of a session is saved or fails, with all its conflicts and rebases. */
  EDIT,
  /** Until a session has received such an edit. */
  EDIT_DELIVERY,
  /** From the start of a flush until one of its offline edits is saved or fails. */
  FLUSH,
  /** From the start of a flush until a session has received one of its edits. */
  FLUSH_DELIVERY,
  /** From the change of a presence state until a tab has it. */
  PRESENCE_DELIVERY,
  /** Until the generator issues an operation. If this is high, the generator is the limit. */
  PACER_LAG
}
