package io.gemlog.storage.scrub;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.checkpoint.ReadTracker;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.property.PropertyCompactor;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Verifies the metadata, and every run at a limited rate, to find damage that no query reads. Owned
 * by the loop.
 *
 * <p>It stores no progress. The first pass starts at a random time within the interval, and each
 * pass at a random chunk, so a server that restarts often still verifies every chunk eventually.
 */
public final class Scrubber {
  private final EventLoop loop;
  private final Store store;
  private final MetadataScrubber metadata;
  private final PropertyCompactor properties;
  private final long intervalNanos;
  private final double nanosPerByte;
  private final Deque<Chunk> remainingChunks = new ArrayDeque<>();

  /** Owned by the task in progress. */
  private final BlockBuffers buffers = new BlockBuffers(RunCursor.MAX_READ_AHEAD_BYTES);

  public Scrubber(
      EventLoop loop,
      Store store,
      MetadataScrubber metadata,
      PropertyCompactor properties,
      Settings settings) {
    this.loop = loop;
    this.store = store;
    this.metadata = metadata;
    this.properties = properties;
    intervalNanos = settings.get(StorageSettings.SCRUB_INTERVAL);
    nanosPerByte = 1e9 / settings.get(StorageSettings.SCRUB_RATE);
  }

  public void scheduleFirstPass() {
    loop.schedule((long) (intervalNanos * loop.getRandom().nextDouble()), this::startPass);
  }

  private void startPass() {
    if (store.workers.isStopping()) {
      return;
    }
    List<Chunk> chunks = new ArrayList<>();
    store.getCheckpoint().runs().forEach(run -> chunks.addAll(run.getChunks()));
    store.getCheckpoint().propertyRuns().runs().forEach(run -> chunks.addAll(run.getChunks()));
    Collections.rotate(chunks, loop.getRandom().nextInt());
    remainingChunks.addAll(chunks);
    metadata.scrubMetadata(this::verifyNextChunk);
  }

  private void verifyNextChunk() {
    if (store.workers.isStopping()) {
      return;
    }
    Set<String> fileNames = store.getCheckpoint().getFileNames();
    Chunk chunk;
    do {
      chunk = remainingChunks.pollFirst();
    } while (chunk != null && !fileNames.contains(chunk.run().name()));
    if (chunk == null) {
      loop.schedule(intervalNanos, this::startPass);
    } else {
      submitChunk(chunk);
    }
  }

  private void submitChunk(Chunk chunk) {
    Run.Section section = chunk.section();
    long delayNanos = (long) (nanosPerByte * section.sizeBytes() / section.chunks().size());
    ReadTracker.Generation generation = store.reads.beginRead();
    store.workers.submitTask(
        store.workers.maintenance,
        "scrubbing a run",
        () -> findDamage(chunk),
        damage -> {
          store.reads.endRead(generation);
          damage.ifPresent(properties::reportDamage);
          loop.schedule(delayNanos, this::verifyNextChunk);
        });
  }

  /** Runs on a worker. It scans, since a block in the page cache would hide damage on the disk. */
  private Optional<DamagedChunkException> findDamage(Chunk chunk) {
    RunCursor.Options options =
        new RunCursor.Options(
            Set.of(), chunk::containsSummary, buffers, RunCursor.MAX_READ_AHEAD_BYTES);
    try {
      RunCursor cursor = new RunCursor(chunk.run(), chunk.section(), options);
      EncodedChange change = cursor.seekFirst();
      while (change != null) {
        change = cursor.next();
      }
      return Optional.empty();
    } catch (DamagedChunkException e) {
      return Optional.of(e);
    } finally {
      buffers.releaseArrays();
    }
  }
}
