package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.agrona.collections.LongArrayList;

/**
 * Maps a shard's sequences to its TTL time, from the {@link
 * io.gemlog.protocol.shard.Change.TtlTime} records. The sequence of a log's last change thus bounds
 * its idle time, and a log needs no timestamp of its own. Owned by the loop.
 */
public final class TtlTimeline {
  /**
   * Dropping a sample dates a change later by at most its age divided by this. The number of
   * samples grows with the logarithm of the time, to about 1,000 in ten years.
   */
  private static final int AGE_DIVISOR = 32;

  // One element for each sample. Both ascend.
  private final LongArrayList sequences = new LongArrayList(new long[0], 0, Long.MIN_VALUE);
  private final LongArrayList times = new LongArrayList(new long[0], 0, Long.MIN_VALUE);

  /** Returns the time of the last sample, or 0. */
  public long getLastMillis() {
    return times.isEmpty() ? 0 : times.getLong(times.size() - 1);
  }

  /**
   * Returns the time of the first sample after {@code sequence}, or else of the last sample. For
   * one sequence, the result never falls.
   */
  public long getMillisAfter(long sequence) {
    int index = BinarySearch.findBoundary(0, times.size(), i -> sequences.getLong(i) <= sequence);
    return index == times.size() ? getLastMillis() : times.getLong(index);
  }

  /** Returns whether there is a sample after {@code sequence}. */
  public boolean hasSampleAfter(long sequence) {
    return !sequences.isEmpty() && sequences.getLong(sequences.size() - 1) > sequence;
  }

  void addSample(long sequence, long nowMillis) {
    sequences.addLong(sequence);
    times.addLong(nowMillis);
    for (int index = times.size() - 2; index > 0; index--) {
      long nextMillis = times.getLong(index + 1);
      if (nextMillis - times.getLong(index - 1) <= (nowMillis - nextMillis) / AGE_DIVISOR) {
        sequences.removeAt(index);
        times.removeAt(index);
      }
    }
  }

  /** Writes nothing without a sample, which is also the encoding of formats 1 and 2. */
  void writeTo(ByteWriter writer) {
    for (int index = 0; index < times.size(); index++) {
      writer.writeVarLong(sequences.getLong(index)).writeVarLong(times.getLong(index));
    }
  }

  /** Reads samples until the end of {@code reader}. */
  void readSamples(ByteReader reader) {
    while (reader.hasRemaining()) {
      sequences.addLong(reader.readVarLong());
      times.addLong(reader.readVarLong());
    }
  }
}
