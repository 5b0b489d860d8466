package io.gemlog.check.history;

import java.util.List;

/** Everything that one subscriber received. */
public record SubscriptionTrace(
    String log, long fromEntryNumber, List<Delivery> deliveries, Ending ending) {

  public record Delivery(ObservedEntry entry, long timeNanos) {}

  /** How the trace ends. */
  public sealed interface Ending {}

  /** The subscription was still open after the final reads. */
  public record Open() implements Ending {}

  public record Cancelled() implements Ending {}

  public record Trimmed(long firstEntryNumber, long timeNanos) implements Ending {}

  /** The delete may precede later changes, which have raised {@code firstEntryNumber}. */
  public record Deleted(long firstEntryNumber, long timeNanos) implements Ending {}

  public record Failed(String message) implements Ending {}
}
