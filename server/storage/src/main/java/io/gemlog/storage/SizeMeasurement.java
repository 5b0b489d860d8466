package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.read.ShardView;
import io.gemlog.storage.run.DamagedChunkException;
import java.util.Comparator;
import java.util.List;

/**
 * Sums the retained bytes of some logs, in steps of {@link ShardStorage#advanceMeasurement}. The
 * index holds no sizes, so it reads their changes. A worker owns it during a step, and the loop
 * otherwise.
 */
public final class SizeMeasurement {
  /** A step ends after this many bytes, so that a listing waits no longer for the worker. */
  private static final int MAX_STEP_BYTES = 4 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 64;

  /** A log whose entries below {@code firstEntryNumber} do not count. */
  public record Log(LogName name, long firstEntryNumber) {}

  private final List<Log> logs;
  private final long throughSequence;
  private final long[] entryBytes;
  private final long[] propertyBytes;

  // The position of the next step.
  private int logIndex;
  private long afterSequence;

  /** Counts the changes through {@code throughSequence}, which must commit before a step. */
  public SizeMeasurement(List<Log> logs, long throughSequence) {
    this.logs = logs.stream().sorted(Comparator.comparing(Log::name)).toList();
    this.throughSequence = throughSequence;
    this.entryBytes = new long[logs.size()];
    this.propertyBytes = new long[logs.size()];
  }

  /** Returns what {@code append} adds to the size of its log. */
  public static long countBytes(LogChange.Append append) {
    return append.entries().encoded().length + countBytes(append.propertyUpdates());
  }

  private static long countBytes(LogProperties properties) {
    return properties.isEmpty() ? 0 : properties.estimateBytes();
  }

  public List<Log> getLogs() {
    return logs;
  }

  public long getThroughSequence() {
    return throughSequence;
  }

  public boolean isComplete() {
    return logIndex == logs.size();
  }

  /** Returns the size of the log at {@code index} of {@link #getLogs}. */
  public long getBytes(int index) {
    return entryBytes[index] + propertyBytes[index];
  }

  /** Runs on a worker. After an exception, the next step continues at the same change. */
  SizeMeasurement runStep(ShardView view) throws DamagedChunkException {
    if (isComplete()) {
      return this;
    }
    ChangeCursor cursor = view.openSeekCursor(logs.get(logIndex).name(), logs.getLast().name());
    for (long stepBytes = 0; !isComplete() && stepBytes < MAX_STEP_BYTES; ) {
      Log log = logs.get(logIndex);
      EncodedChange change = cursor.seek(key -> isBefore(key, log));
      if (change == null
          || !change.key().name().equals(log.name())
          || change.key().sequence() > throughSequence) {
        logIndex++;
        afterSequence = 0;
      } else {
        addChange(change, log.firstEntryNumber());
        afterSequence = change.key().sequence();
        stepBytes += CHANGE_OVERHEAD_BYTES + change.length();
      }
    }
    return this;
  }

  private boolean isBefore(StoreKey key, Log log) {
    int order = key.name().compareTo(log.name());
    return order < 0
        || (order == 0
            && (key.sequence() <= afterSequence
                || key.lastEntryNumber() < log.firstEntryNumber() - 1));
  }

  private void addChange(EncodedChange change, long firstEntryNumber) {
    if (change.hasOnlyEntries() && change.getFirstEntryNumber() >= firstEntryNumber) {
      entryBytes[logIndex] += change.entriesLength();
      return;
    }
    switch (change.decodeChange()) {
      case LogChange.Append append -> {
        entryBytes[logIndex] += countRetainedBytes(append, firstEntryNumber);
        propertyBytes[logIndex] += countBytes(append.propertyUpdates());
      }
      // The properties of an absent name count for no quota, and a merge may drop them.
      case LogChange.Reset reset ->
          propertyBytes[logIndex] =
              reset.state().exists() ? countBytes(LogStart.omitKey(reset.state().properties())) : 0;
      case LogChange.Trim _ -> {}
    }
  }

  private static long countRetainedBytes(LogChange.Append append, long firstEntryNumber) {
    if (append.firstEntryNumber() >= firstEntryNumber) {
      return append.entries().encoded().length;
    }
    return append.toEntries().stream()
        .filter(entry -> entry.number() >= firstEntryNumber)
        .mapToLong(entry -> ByteWriter.getVarLongSize(entry.data().length) + entry.data().length)
        .sum();
  }
}
