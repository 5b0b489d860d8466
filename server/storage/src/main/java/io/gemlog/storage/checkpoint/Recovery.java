package io.gemlog.storage.checkpoint;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.DiskFile;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.property.PropertyRuns;
import io.gemlog.storage.run.RunWriter;
import io.gemlog.storage.state.BranchTable;
import io.gemlog.storage.state.LogMemory;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.wal.SegmentManifest;
import io.gemlog.storage.wal.StopPosition;
import io.gemlog.storage.wal.WalMarker;
import io.gemlog.storage.wal.WalReplay;
import io.gemlog.storage.wal.WalSegments;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a start found, all of it covered by a new durable {@code checkpoint}.
 *
 * <p>Writing the replayed changes again, instead of syncing the segments, keeps them even if an
 * earlier failed sync left pages that are clean but not on the disk. The checkpoint's new nonce
 * invalidates all existing batches, so a torn one can never reappear.
 *
 * @param segments at least one segment, all free for reuse
 */
public record Recovery(
    ServerState state,
    Memtables memtables,
    Checkpoint checkpoint,
    List<WalSegments.Segment> segments) {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  public static Recovery recoverOrFormat(
      DataDirectory directory, WalMarker marker, Settings settings, RandomGenerator random)
      throws IOException {
    try {
      Identity identity = Identity.load(directory, settings);
      // A killed process may have left the rename of its last checkpoint unsynced.
      directory.syncDirectory();
      Checkpoint checkpoint = Checkpoint.load(directory);
      if (checkpoint.image().disk().diskId() != identity.diskId()) {
        throw new CorruptFileException("the checkpoint is not of diskId=" + identity.diskId());
      }
      return recoverFrom(checkpoint, identity, directory, marker, settings, random);
    } catch (CorruptFileException | MalformedDataException e) {
      Identity identity = Identity.create(settings, random);
      String prefix = DataDirectory.QUARANTINE_PREFIX + Long.toHexString(identity.diskId()) + "-";
      boolean damaged = directory.quarantineFiles(prefix);
      if (damaged) {
        LOG.error("Starting as a new disk; the old files are now {}*: {}", prefix, e.getMessage());
      }
      directory.replaceFile(DataDirectory.IDENTITY, identity::writeTo);
      DiskState disk = new DiskState(identity.diskId(), 0, 0, false, damaged);
      ServerImage image =
          new ServerImage(
              disk, 0, 0, List.of(), List.of(), new BranchTable(), List.of(), ShardMap.EMPTY);
      return recoverFrom(
          new Checkpoint(image, List.of(), List.of(), PropertyRuns.EMPTY),
          identity,
          directory,
          marker,
          settings,
          random);
    }
  }

  private static Recovery recoverFrom(
      Checkpoint previous,
      Identity identity,
      DataDirectory directory,
      WalMarker marker,
      Settings settings,
      RandomGenerator random)
      throws IOException {
    Memtables memtables = new Memtables(settings);
    ServerState state = new ServerState(identity, previous, memtables, new LogMemory(settings));
    List<WalSegments.Segment> segments = new ArrayList<>();
    Set<String> referencedNames = previous.getFileNames();
    for (String name : directory.listNumberedFiles()) {
      if (name.startsWith(DataDirectory.WAL_PREFIX)) {
        DiskFile file = directory.openFile(name);
        segments.add(new WalSegments.Segment(name, file, file.getSize()));
      } else if (!referencedNames.contains(name)) {
        directory.deleteFile(name);
      }
    }
    RunWriter.Options options = new RunWriter.Options(settings.get(StorageSettings.BLOCK_SIZE));
    ReplayFlusher flusher = new ReplayFlusher(directory, options, state, memtables, previous);
    boolean skipUnreadablePages = directory.hasFile(DataDirectory.SKIP_UNREADABLE_PAGES);
    WalReplay.Result replay =
        WalReplay.replayBatches(
            segments, previous.image(), state, skipUnreadablePages, flusher::flushIfFull);

    long previousNonce = previous.image().walNonce();
    long syncedPosition =
        Math.max(
            StopPosition.loadPosition(directory, previousNonce), marker.getPosition(previousNonce));
    if (replay.position() < syncedPosition) {
      LOG.error(
          "The write-ahead log is damaged: it ends at position={}, before syncedPosition={}",
          replay.position(),
          syncedPosition);
      state.markDamaged();
    }
    List<String> listedNames = SegmentManifest.listSegments(directory);
    List<String> missingNames = new ArrayList<>(listedNames);
    segments.forEach(segment -> missingNames.remove(segment.name()));
    // A known position shows whether a missing segment had any batch.
    if (!missingNames.isEmpty() && syncedPosition == 0) {
      LOG.error("The write-ahead log may be incomplete: files={} are missing", missingNames);
      state.markDamaged();
    }

    long nonce = WalMarker.createNonce(identity.diskId(), random);
    Checkpoint checkpoint = flusher.flushMemtable(replay.position(), nonce);
    marker.prepareLog(previousNonce, nonce);
    checkpoint.save(directory);
    marker.beginLog(previousNonce, checkpoint.image());
    for (String name : missingNames) {
      SegmentManifest.removeSegment(directory, name);
    }
    for (WalSegments.Segment segment : replay.unreadableSegments()) {
      segments.remove(segment);
      SegmentManifest.removeSegment(directory, segment.name());
      directory.quarantineFile(segment.name());
    }
    for (WalSegments.Segment segment : segments) {
      if (!listedNames.contains(segment.name())) {
        SegmentManifest.addSegment(directory, segment.name());
      }
    }
    if (skipUnreadablePages) {
      directory.deleteFile(DataDirectory.SKIP_UNREADABLE_PAGES);
      directory.syncDirectory();
    }
    if (segments.isEmpty()) {
      segments.add(WalSegments.createFirstSegment(directory, settings));
    }
    return new Recovery(state, memtables, checkpoint, segments);
  }
}
