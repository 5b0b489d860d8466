package io.gemlog.storage.scrub;

import io.gemlog.runtime.DiskFile;
import io.gemlog.storage.GroupCommit;
import io.gemlog.storage.checkpoint.Checkpoint;
import io.gemlog.storage.checkpoint.Identity;
import io.gemlog.storage.checkpoint.ReadTracker;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexFile;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.merge.Compactor;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.wal.WalSegments;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies what only a start reads, and restores it from memory. Damage that a start finds there
 * costs the whole disk. Owned by the loop.
 */
public final class MetadataScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataScrubber.class);

  private record Damage(
      boolean checkpoint,
      List<Long> indexReplicaIds,
      boolean deletedNames,
      Set<String> unlinkedNames) {}

  private final Store store;
  private final Identity identity;
  private final Compactor compactor;
  private final WalSegments segments;
  private final GroupCommit groupCommit;

  public MetadataScrubber(
      Store store,
      Identity identity,
      Compactor compactor,
      WalSegments segments,
      GroupCommit groupCommit) {
    this.store = store;
    this.identity = identity;
    this.compactor = compactor;
    this.segments = segments;
    this.groupCommit = groupCommit;
  }

  void scrubMetadata(Runnable onVerified) {
    Checkpoint checkpoint = store.getCheckpoint();
    ReadTracker.Generation generation = store.reads.beginRead();
    store.workers.submitTask(
        store.workers.maintenance,
        "scrubbing the metadata",
        () -> repairFiles(checkpoint),
        damage -> {
          store.reads.endRead(generation);
          if (!store.workers.isStopping()) {
            startRepairs(damage);
          }
          onVerified.run();
        });
  }

  private void startRepairs(Damage damage) {
    if (damage.checkpoint()) {
      logRepair(DataDirectory.CHECKPOINT);
      store.updateCheckpoint(latest -> latest, () -> {});
    }
    if (!damage.indexReplicaIds().isEmpty()) {
      damage.indexReplicaIds().forEach(compactor.indexes::reportDamage);
      groupCommit.requestCheckpoint();
    }
    if (damage.deletedNames()) {
      LOG.warn("Rewriting a damaged page of deleted names from its copy");
      compactor.indexes.requestMerge();
    }
    if (!damage.unlinkedNames().isEmpty()) {
      replaceFiles(damage.unlinkedNames());
    }
  }

  /** The files are still open, so their contents survive until the process ends. */
  private void replaceFiles(Set<String> unlinkedNames) {
    LOG.warn("Rewriting files={}, which another process has deleted", unlinkedNames);
    for (Run run : store.getCheckpoint().runs()) {
      if (unlinkedNames.contains(run.name())) {
        compactor.addRewrite(Compactor.Rewrite.ofUnknownSize(run));
      }
    }
    if (hasPrefix(unlinkedNames, DataDirectory.INDEX_PREFIX)) {
      compactor.indexes.requestMerge();
    }
    if (hasPrefix(unlinkedNames, DataDirectory.PROPERTIES_PREFIX)) {
      compactor.properties.requestFullMerge();
    }
    if (hasPrefix(unlinkedNames, DataDirectory.WAL_PREFIX)) {
      segments.replaceSegments(_ -> groupCommit.requestCheckpoint());
    }
    compactor.startDueWork();
  }

  private static boolean hasPrefix(Set<String> names, String prefix) {
    return names.stream().anyMatch(name -> name.startsWith(prefix));
  }

  /** Runs on a worker, and returns the damage whose repair needs the loop. */
  private Damage repairFiles(Checkpoint checkpoint) throws IOException {
    if (!store.directory.isIntact(DataDirectory.IDENTITY)) {
      logRepair(DataDirectory.IDENTITY);
      store.directory.replaceFile(DataDirectory.IDENTITY, identity::writeTo);
    }
    for (Run run :
        Stream.concat(checkpoint.runs().stream(), checkpoint.propertyRuns().runs().stream())
            .toList()) {
      repairFooter(run.name(), run.file(), run.footer().extent, run.footer()::getEncoding);
    }
    List<Long> damagedReplicaIds = new ArrayList<>();
    for (IndexFile index : checkpoint.indexFiles()) {
      repairFooter(index.name(), index.file(), index.footer(), index::encodeFooter);
      for (long replicaId : checkpoint.image().getReplicaIds()) {
        IndexFile.Section section = index.sections().get(replicaId);
        if (section != null && !section.updates().isIntact(index.file())) {
          damagedReplicaIds.add(replicaId);
        }
      }
    }
    return new Damage(
        !store.directory.isIntact(DataDirectory.CHECKPOINT),
        damagedReplicaIds,
        !checkpoint.indexFiles().stream()
            .flatMap(index -> index.deletedNames().values().stream())
            .allMatch(DeletedNames::areAllCopiesIntact),
        store.directory.listUnlinkedFiles());
  }

  private static void repairFooter(
      String name, DiskFile file, Extent footer, Supplier<byte[]> encoding) throws IOException {
    if (!footer.isIntact(file)) {
      logRepair(name);
      file.write(footer.offset(), ByteBuffer.wrap(encoding.get()));
      file.sync();
    }
  }

  private static void logRepair(String name) {
    LOG.warn("Rewriting the damaged metadata in file={} from memory", name);
  }
}
