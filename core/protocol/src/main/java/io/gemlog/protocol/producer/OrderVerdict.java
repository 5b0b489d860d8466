package io.gemlog.protocol.producer;

import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * Why a primary did not apply an append that has an {@link AppendOrder}.
 *
 * @param epoch the producer's epoch in the log, or 0 if the log does not know it
 * @param nextSequence the sequence that the log expects next in that epoch
 * @param storedRange the entries of the original of a {@link Cause#DUPLICATE}, or null if the log
 *     no longer knows them
 * @param state the log at the decision, with the properties of its summary
 */
public record OrderVerdict(
    Cause cause, long epoch, long nextSequence, @Nullable EntryRange storedRange, LogState state) {
  /** In the order in which the primary tests them, apart from {@link #CONFLICT}. */
  public enum Cause {
    /** The log has stored this position of the producer. */
    DUPLICATE,
    /** Only the {@link Producer#sharedKey} has this position, so it may be another subject's. */
    AMBIGUOUS_DUPLICATE,
    /** The producer has started a higher epoch. */
    STALE_EPOCH,
    /** An earlier sequence is missing, and did not arrive while the primary held the append. */
    SEQUENCE_GAP,
    /** A gap before a higher epoch, of which the log has seen none of the first sequences. */
    EPOCH_NOT_STARTED,
    /** The log is closed, or the append's condition is false. */
    CONFLICT,
    /** The {@link AppendOrder#streamSequence} is not above the log's. */
    SEQUENCE_REGRESSION
  }

  private static final Cause[] CAUSES = Cause.values();

  /** Returns whether the append would apply after the missing sequences before it. */
  public boolean isEarly() {
    return cause == Cause.SEQUENCE_GAP || cause == Cause.EPOCH_NOT_STARTED;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeEnum(cause).writeVarLong(epoch).writeVarLong(nextSequence);
    writer.writeNullable(storedRange, EntryRange::writeTo);
    state.writeTo(writer);
  }

  public static OrderVerdict readFrom(ByteReader reader) {
    return new OrderVerdict(
        reader.readEnum(CAUSES),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readNullable(EntryRange::readFrom),
        LogState.readFrom(reader));
  }
}
