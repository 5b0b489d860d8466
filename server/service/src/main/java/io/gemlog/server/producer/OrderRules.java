package io.gemlog.server.producer;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.OrderVerdict.Cause;
import io.gemlog.protocol.producer.Producer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides one append with an {@link AppendOrder}, as a function of the state of its log. */
public final class OrderRules {
  /**
   * Precedes a producer's key. The value is a higher epoch that lacks its sequence 0, but of which
   * one of the next few has arrived. Its further sequences are then early too, and not an error.
   */
  static final String ANNOUNCEMENT_PREFIX = "announced/";

  private static final String STREAM_SEQUENCE_KEY = "stream-seq";

  /** Nearer than this to the limit of properties, the ranges are omitted to leave room. */
  private static final int RESERVED_BYTES = 4 << 10;

  private final AppendOrder order;
  private final LogState state;
  private final PropertyEditor properties;

  /** The producer's position, under its own key unless {@link #shared}. */
  private final @Nullable ProducerState stored;

  private final boolean shared;

  /** The lowest epoch that the producer may use. */
  private final long epoch;

  /** {@code state} must have all properties. */
  public OrderRules(AppendOrder order, LogState state) {
    this.order = order;
    this.state = state;
    this.properties = new PropertyEditor(state.properties());
    Producer producer = order.producer();
    ProducerState found =
        producer == null ? null : ProducerState.findState(state.properties(), producer.key());
    long fence = 0;
    if (producer != null && found == null) {
      fence = EpochFences.getEpoch(properties, producer.key());
    }
    this.shared =
        producer != null && found == null && fence == 0 && !producer.sharedKey().isEmpty();
    if (producer != null && shared) {
      found = ProducerState.findState(state.properties(), producer.sharedKey());
    }
    this.stored = found;
    this.epoch = found == null ? fence : found.epoch();
  }

  /**
   * Returns why the append must not apply, or null.
   *
   * @param applicable whether it would apply without its order
   */
  public @Nullable OrderVerdict findVerdict(WriteCondition condition, boolean applicable) {
    Producer producer = order.producer();
    Cause cause = producer == null ? null : findProducerCause(producer, condition);
    if (cause == null && !applicable) {
      cause = Cause.CONFLICT;
    } else if (cause == null
        && order.streamSequence() != null
        && order.streamSequence().compareTo(properties.getValue(STREAM_SEQUENCE_KEY)) <= 0) {
      cause = Cause.SEQUENCE_REGRESSION;
    }
    if (cause == null) {
      return null;
    }
    LogProperties summary = PropertySummary.summarizeProperties(state.properties());
    return new OrderVerdict(
        cause,
        epoch,
        stored == null ? 0 : stored.sequence() + 1,
        cause == Cause.DUPLICATE && producer != null && stored != null
            ? stored.findRange(producer.sequence())
            : null,
        state.withProperties(PropertySummary.withPartialFlag(summary, false)));
  }

  private @Nullable Cause findProducerCause(Producer producer, WriteCondition condition) {
    if (producer.epoch() < epoch) {
      return Cause.STALE_EPOCH;
    }
    long expectedSequence = stored == null || producer.epoch() > epoch ? 0 : stored.sequence() + 1;
    if (producer.sequence() < expectedSequence) {
      return hasSharedPosition(producer) ? Cause.AMBIGUOUS_DUPLICATE : Cause.DUPLICATE;
    }
    if (producer.sequence() == expectedSequence) {
      return null;
    }
    // No earlier sequence can remove these obstacles.
    if (LifecycleProperties.isClosed(state)
        || (!state.exists() && condition.existence() == WriteCondition.Existence.PRESENT)) {
      return Cause.CONFLICT;
    }
    return skipsEpochStart(producer) && producer.sequence() >= ProducerState.PIPELINE_DEPTH
        ? Cause.EPOCH_NOT_STARTED
        : Cause.SEQUENCE_GAP;
  }

  private boolean hasSharedPosition(Producer producer) {
    ProducerState start =
        producer.sharedKey().isEmpty()
            ? null
            : ProducerState.findState(state.properties(), producer.sharedKey());
    return start != null
        && start.epoch() == producer.epoch()
        && start.sequence() >= producer.sequence();
  }

  private boolean skipsEpochStart(Producer producer) {
    return stored != null
        && producer.epoch() > epoch
        && properties.getNumber(ANNOUNCEMENT_PREFIX + producer.key()) != producer.epoch();
  }

  /** Returns the bookkeeping that goes with {@code verdict}, or null, as is usual. */
  public WriteOperation.@Nullable Append findSideEffect(OrderVerdict verdict) {
    Producer producer = order.producer();
    if (verdict.cause() != Cause.SEQUENCE_GAP
        || producer == null
        || !skipsEpochStart(producer)
        || !hasRoom()) {
      return null;
    }
    properties.putValue(ANNOUNCEMENT_PREFIX + producer.key(), Long.toString(producer.epoch()));
    return new WriteOperation.Append(EntryBatch.EMPTY, properties.getUpdates());
  }

  /** Returns {@code append}, which has no verdict, with the property updates of its order. */
  public WriteOperation.Append addUpdates(WriteOperation.Append append) {
    if (order.streamSequence() != null) {
      properties.putValue(STREAM_SEQUENCE_KEY, order.streamSequence());
    }
    if (order.producer() != null) {
      advanceProducer(order.producer(), append);
    }
    return new WriteOperation.Append(
        append.entries(), properties.getUpdates().addUpdates(append.propertyUpdates()));
  }

  private void advanceProducer(Producer producer, WriteOperation.Append append) {
    ProducerState previous = shared ? null : stored;
    int entryCount = append.entries().count();
    List<EntryRange> ranges = new ArrayList<>(ProducerState.PIPELINE_DEPTH);
    if (hasRoom()) {
      ranges.add(new EntryRange(state.lastEntryNumber() + 1, state.lastEntryNumber() + entryCount));
      if (previous != null && producer.sequence() > 0) {
        ranges.addAll(
            previous
                .ranges()
                .subList(0, Math.min(previous.ranges().size(), ProducerState.PIPELINE_DEPTH - 1)));
      }
    }
    if (previous != null) {
      properties.removeKey(ProducerState.FORMAT_2_RANGE_PREFIX + producer.key());
    }
    if (producer.sequence() == 0) {
      properties.removeKey(ANNOUNCEMENT_PREFIX + producer.key());
    }
    boolean empty = entryCount == 0 && append.propertyUpdates().isEmpty();
    long lastUse = ProducerEviction.recordUse(properties, producer, previous, empty);
    properties.putValue(
        producer.key(),
        new ProducerState(producer.epoch(), producer.sequence(), lastUse, ranges).formatProperty());
  }

  private boolean hasRoom() {
    return state.properties().estimateBytes()
        < Limits.MAX_NEW_KEY_PROPERTIES_BYTES - RESERVED_BYTES;
  }
}
