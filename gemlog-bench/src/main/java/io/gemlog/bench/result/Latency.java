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
  /** Until the generator issues an operation. If this is high, the generator is the limit. */
  PACER_LAG
}
