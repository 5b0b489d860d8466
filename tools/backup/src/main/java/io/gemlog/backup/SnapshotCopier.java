package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Copies the snapshots of one log to a data file, as they were at the instant of one of its states.
 * Those of the previous export stay where they are. Not thread-safe.
 */
final class SnapshotCopier {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private final BackupClient client;
  private final FrameWriter data;
  private final Progress progress;
  private final LogName name;
  private final Map<SnapshotInfo, Long> offsetsByInfo = new HashMap<>();

  /**
   * The snapshots that a read did not find. One that a later state still lists was not replaced.
   */
  private final Set<SnapshotInfo> absentSnapshots = new HashSet<>();

  SnapshotCopier(BackupClient client, FrameWriter data, Progress progress, LogImage previous) {
    this.client = client;
    this.data = data;
    this.progress = progress;
    this.name = previous.name();
    previous.snapshots().forEach(stored -> offsetsByInfo.put(stored.info(), stored.offset()));
  }

  /**
   * Copies the snapshots in the state of {@code page}, and returns that page. If one has been
   * replaced meanwhile, it continues with another page from {@code pageReader}.
   */
  LogSlice copySnapshots(LogSlice page, Supplier<LogSlice> pageReader) throws IOException {
    LogSlice current = page;
    for (int attempt = 1; !tryCopySnapshots(current.state()); attempt++) {
      if (attempt == MAX_ATTEMPT_COUNT) {
        throw new IOException(
            "the snapshots of log=%s changed during each of %d attempts".formatted(name, attempt));
      }
      current = pageReader.get();
    }
    return current;
  }

  /**
   * Returns the copies of the snapshots in {@code state}, without those whose bytes the cluster
   * lacks.
   */
  List<LogImage.StoredSnapshot> listCopies(LogState state) {
    List<LogImage.StoredSnapshot> copies = new ArrayList<>();
    for (SnapshotInfo info : new SnapshotCatalog(state.properties()).listSnapshots()) {
      Long offset = offsetsByInfo.get(info);
      if (offset != null) {
        copies.add(new LogImage.StoredSnapshot(info, offset));
      } else {
        progress.addMissingSnapshot(name, info);
      }
    }
    return copies;
  }

  /** Starts with the unnamed snapshots, which writers keep replacing. */
  private boolean tryCopySnapshots(LogState state) throws IOException {
    var catalog = new SnapshotCatalog(state.properties());
    for (var rows : List.of(catalog.listUnnamedRows(), catalog.listRows())) {
      for (SnapshotCatalog.Row row : rows) {
        if (!offsetsByInfo.containsKey(row.info()) && !tryCopySnapshot(row.info())) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean tryCopySnapshot(SnapshotInfo info) throws IOException {
    String log = name.toString();
    LogSlice slice = progress.acceptSealed(log, client.readSnapshot(log, info.getId())).join();
    if (!new SnapshotCatalog(slice.state().properties()).listSnapshots().contains(info)) {
      // A delete of release 0.3.0 could remove the bytes of a snapshot and leave its row.
      return progress.isSealed(log) || !absentSnapshots.add(info);
    }
    offsetsByInfo.put(info, data.getOffset());
    data.appendFrame(new EntryPage(name, slice.entries())::writeTo);
    return true;
  }
}
