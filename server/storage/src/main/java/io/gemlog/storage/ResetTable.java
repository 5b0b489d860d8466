package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.LogChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The latest reset of each log of a replica, which decides what a compaction may drop. */
final class ResetTable {
  private static final Logger LOG = LoggerFactory.getLogger(ResetTable.class);

  /** A {@link LogChange.Trim} raises only {@code firstEntryNumber}. */
  private record Reset(long sequence, long firstEntryNumber) {}

  private final Map<LogName, Reset> resets = new LinkedHashMap<>();
  private final List<Run> unreadableRuns = new ArrayList<>();

  /** Combines the tables of {@code runs}. An unreadable one only keeps obsolete changes stored. */
  static ResetTable load(List<Run> runs, long replicaId) {
    ResetTable table = new ResetTable();
    for (Run run : runs) {
      Run.Section section = run.footer().findSection(replicaId);
      if (section != null && section.resets().length() > 0) {
        try {
          ByteReader reader = section.resets().read(run.name(), run.file());
          while (reader.hasRemaining()) {
            table.addReset(LogName.readFrom(reader), reader.readVarLong(), reader.readVarLong());
          }
        } catch (IOException | MalformedDataException e) {
          LOG.warn("Ignoring the unreadable reset table of file={}: {}", run.name(), e.toString());
          table.unreadableRuns.add(run);
        }
      }
    }
    return table;
  }

  boolean isEmpty() {
    return resets.isEmpty();
  }

  boolean hasReset(LogName name) {
    return resets.containsKey(name);
  }

  List<LogName> getSortedNames() {
    return resets.keySet().stream().sorted().toList();
  }

  /** Returns the runs whose resets are missing from this table. A rewrite restores them. */
  List<Run> getUnreadableRuns() {
    return unreadableRuns;
  }

  void addIfReset(EncodedChange change) {
    if (change.entryCount() == 0) {
      switch (change.decodeChange()) {
        case LogChange.Reset reset ->
            addReset(reset.name(), change.key().sequence(), reset.state().firstEntryNumber());
        case LogChange.Trim trim -> addReset(trim.name(), 0, trim.firstEntryNumber());
        case LogChange.Append _ -> {}
      }
    }
  }

  boolean isObsolete(StoreKey key, boolean hasEntries) {
    Reset reset = resets.get(key.name());
    return reset != null
        && key.sequence() < reset.sequence
        && (!hasEntries || key.lastEntryNumber() < reset.firstEntryNumber);
  }

  /** Returns whether the entries of the change at {@code key}, if it has any, are all trimmed. */
  boolean isTrimmed(StoreKey key) {
    Reset reset = resets.get(key.name());
    return reset != null && key.lastEntryNumber() < reset.firstEntryNumber;
  }

  /** Returns how many of the first entries of {@code change} a later reset has removed. */
  int countTrimmedEntries(EncodedChange change) {
    Reset reset = resets.get(change.key().name());
    if (reset == null) {
      return 0;
    }
    long firstEntryNumber = change.key().lastEntryNumber() - change.entryCount() + 1;
    return Math.clamp(reset.firstEntryNumber - firstEntryNumber, 0, change.entryCount());
  }

  /** Returns {@code change}, or a copy without the trimmed entries, which may be all. */
  EncodedChange removeTrimmedEntries(EncodedChange change) {
    int trimmedCount = countTrimmedEntries(change);
    if (trimmedCount == 0 || !(change.decodeChange() instanceof LogChange.Append append)) {
      return change;
    }
    LogChange remainder =
        new LogChange.Append(
            append.name(),
            append.firstEntryNumber() + trimmedCount,
            append.timestampMillis(),
            append.entries().skipEntries(trimmedCount),
            append.propertyUpdates());
    return EncodedChange.of(change.key().sequence(), remainder);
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
        (left, right) ->
            new Reset(
                Math.max(left.sequence, right.sequence),
                Math.max(left.firstEntryNumber, right.firstEntryNumber)));
  }
}
