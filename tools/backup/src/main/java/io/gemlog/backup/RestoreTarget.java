package io.gemlog.backup;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.util.List;

/** Receives the writes that restore a log, in order. Each may fail in a later call. */
interface RestoreTarget {
  /** Precedes the writes of a log whose numbers reach {@code lastEntryNumber}. */
  void reserveEntryNumbers(long lastEntryNumber) throws IOException;

  void importEntries(String log, long firstEntryNumber, long timestampMillis, List<Entry> entries);

  void importSnapshot(String log, SnapshotInfo info, byte[] data);

  void updateProperties(String log, WriteCondition condition, LogProperties updates);

  void deleteLog(String log, WriteCondition condition, LogProperties keptProperties);

  void claimWriterEpoch(String log, long epoch);
}
