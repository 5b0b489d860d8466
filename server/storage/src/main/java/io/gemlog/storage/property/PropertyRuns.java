package io.gemlog.storage.property;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs that repeat only the properties of the ordinary runs, as about one {@link PropertyPatch} per
 * log each. They spare a query the log's entries, and can always be derived again.
 *
 * @param runs oldest first
 * @param complete false if the oldest patches are missing, as after an upgrade from format 1
 * @param reservedBytes the size of the runs that an erasure has deleted, kept free for the rebuild
 */
public record PropertyRuns(List<Run> runs, boolean complete, long reservedBytes) {
  private static final Logger LOG = LoggerFactory.getLogger(PropertyRuns.class);

  public static final PropertyRuns EMPTY = new PropertyRuns(List.of(), true, 0);

  /**
   * Opens what {@link #writeReferences} wrote. The result is incomplete if a run is damaged, or if
   * the checkpoint has format 1 and so ends before it.
   */
  public static PropertyRuns open(DataDirectory directory, ByteReader reader) {
    if (reader.hasRemaining()) {
      List<Run.Reference> references = reader.readList(Run.Reference::readFrom);
      boolean complete = reader.readBoolean();
      // Format 2 omits this field if it is 0.
      long reservedBytes = reader.hasRemaining() ? reader.readVarLong() : 0;
      try {
        return new PropertyRuns(Run.openAll(directory, references), complete, reservedBytes);
      } catch (IOException e) {
        LOG.warn("Rebuilding the property runs: {}", e.getMessage());
      }
    }
    return new PropertyRuns(List.of(), false, 0);
  }

  public void writeReferences(ByteWriter writer) {
    writer.writeList(runs, Run::writeReference).writeBoolean(complete);
    writer.writeVarLong(reservedBytes);
  }

  public PropertyRuns addRuns(List<Run> newest) {
    return new PropertyRuns(
        Stream.concat(runs.stream(), newest.stream()).toList(), complete, reservedBytes);
  }

  static long sumSizes(List<Run> runs) {
    return runs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  /** Reserves nothing if the size of the missing patches is unknown. */
  PropertyRuns withoutRuns() {
    return new PropertyRuns(
        List.of(), false, complete || reservedBytes > 0 ? reservedBytes + sumSizes(runs) : 0);
  }

  /** Replaces the runs from index {@code start} to before {@code end} by a merge's output. */
  PropertyRuns replaceRuns(int start, int end, List<Run> output) {
    List<Run> updated = new ArrayList<>(runs.subList(0, start));
    updated.addAll(output);
    updated.addAll(runs.subList(end, runs.size()));
    return new PropertyRuns(updated, true, 0);
  }
}
