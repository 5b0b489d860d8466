package io.gemlog.server.producer;

import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.producer.Producer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A producer's last stored position in one log.
 *
 * <p>Its property is {@code EPOCH:SEQUENCE[:USE[:DISTANCE:COUNT]...]}. Each pair is a range, the
 * latest first. The first distance is a last entry number, and each further one is the number of
 * other writers' entries up to the following range. Earlier releases stored the first two fields.
 *
 * @param lastUse for {@link ProducerEviction}: the log's number of registrations at the last
 *     append, or 0 if the producer is never evicted
 * @param ranges the entries of {@code sequence} and of those directly before it, the latest first
 */
record ProducerState(long epoch, long sequence, long lastUse, List<EntryRange> ranges) {
  /** The stock producer's default {@code maxInFlight}. */
  static final int PIPELINE_DEPTH = 5;

  /** Precedes a key. Release 0.2.0 stored {@code EPOCH:SEQUENCE:PREVIOUS_LAST:LAST} there. */
  static final String FORMAT_2_RANGE_PREFIX = "range/";

  /** Returns null if the log has no valid state under {@code key}. */
  static @Nullable ProducerState findState(LogProperties properties, String key) {
    long[] fields = parseFields(properties.getValue(key));
    if (fields.length < 2) {
      return null;
    }
    List<EntryRange> ranges = new ArrayList<>(PIPELINE_DEPTH);
    for (int index = 3; index + 1 < fields.length && ranges.size() < PIPELINE_DEPTH; index += 2) {
      long last =
          ranges.isEmpty()
              ? fields[index]
              : ranges.getLast().firstEntryNumber() - 1 - fields[index];
      if (last < fields[index + 1]) {
        break; // Only a client with access to the properties can store this.
      }
      ranges.add(new EntryRange(last - fields[index + 1] + 1, last));
    }
    if (fields.length == 2) {
      long[] range = parseFields(properties.getValue(FORMAT_2_RANGE_PREFIX + key));
      if (range.length == 4
          && range[0] == fields[0]
          && range[1] == fields[1]
          && range[2] <= range[3]) {
        ranges.add(new EntryRange(range[2] + 1, range[3]));
      }
    }
    return new ProducerState(fields[0], fields[1], fields.length > 2 ? fields[2] : 0, ranges);
  }

  /** Returns no field unless all are numbers from 0 to {@link Producer#MAX_NUMBER}. */
  static long[] parseFields(String text) {
    if (text.isEmpty()) {
      return new long[0];
    }
    String[] parts = text.split(":", -1);
    long[] fields = new long[parts.length];
    for (int index = 0; index < parts.length; index++) {
      try {
        fields[index] = Long.parseLong(parts[index]);
      } catch (NumberFormatException _) {
        return new long[0];
      }
      if (fields[index] < 0 || fields[index] > Producer.MAX_NUMBER) {
        return new long[0];
      }
    }
    return fields;
  }

  /** Returns the entries of an earlier or equal sequence of this epoch, or null if unknown. */
  @Nullable EntryRange findRange(long storedSequence) {
    long index = sequence - storedSequence;
    return index < ranges.size() ? ranges.get((int) index) : null;
  }

  String formatProperty() {
    StringBuilder text = new StringBuilder().append(epoch).append(':').append(sequence);
    if (lastUse > 0 || !ranges.isEmpty()) {
      text.append(':').append(lastUse);
    }
    for (int index = 0; index < ranges.size(); index++) {
      long last = ranges.get(index).lastEntryNumber();
      long distance = index == 0 ? last : ranges.get(index - 1).firstEntryNumber() - 1 - last;
      text.append(':').append(distance).append(':').append(ranges.get(index).getEntryCount());
    }
    return text.toString();
  }
}
