package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.LogChange;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest reset of each log of a replica, which decides what a compaction may drop. */
final class ResetTable {
  private static final Logger LOG = LoggerFactory.getLogger(ResetTable.class);

  private record Reset(long sequence, long firstEntryNumber) {}

  private final Map<LogName, Reset> resets = new LinkedHashMap<>();

  /** Combines the tables of {@code runs}. An unreadable one only keeps obsolete changes stored. */
  static ResetTable load(List<Run> runs, long replicaId) {
    ResetTable table = new ResetTable();
    for (Run run : runs) {
      Run.Section section = run.sections().get(replicaId);
      if (section != null && section.resets().length() > 0) {
        try {
          ByteReader reader = section.resets().read(run.name(), run.file());
          while (reader.hasRemaining()) {
            table.addReset(LogName.readFrom(reader), reader.readVarLong(), reader.readVarLong());
          }
        } catch (IOException | MalformedDataException e) {
          LOG.warn("Ignoring the unreadable reset table of file={}: {}", run.name(), e.toString());
        }
      }
    }
    return table;
  }

  boolean isEmpty() {
    return resets.isEmpty();
  }

  void addIfReset(EncodedChange change) {
    if (change.entryCount() == 0 && change.decodeChange() instanceof LogChange.Reset reset) {
      addReset(reset.name(), change.key().sequence(), reset.state().firstEntryNumber());
    }
  }

  boolean isObsolete(StoreKey key, boolean hasEntries) {
    Reset reset = resets.get(key.name());
    return reset != null
        && key.sequence() < reset.sequence
        && (!hasEntries || key.lastEntryNumber() < reset.firstEntryNumber);
  }

  void writeTo(ByteWriter writer) {
    resets.forEach(
        (name, reset) -> {
          name.writeTo(writer);
          writer.writeVarLong(reset.sequence).writeVarLong(reset.firstEntryNumber);
        });
  }

  private void addReset(LogName name, long sequence, long firstEntryNumber) {
    resets.merge(
        name,
        new Reset(sequence, firstEntryNumber),
        (left, right) -> left.sequence > right.sequence ? left : right);
  }
}
