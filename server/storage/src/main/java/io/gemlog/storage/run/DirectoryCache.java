package io.gemlog.storage.run;

import io.gemlog.storage.ChunkId;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The most recently used directories of chunks, with which a seek takes one read. Thread-safe. */
public final class DirectoryCache {
  private static final int ENTRY_BYTES = 160;

  private final SequencedMap<ChunkId, SummaryList> directories =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
  private volatile long capacityBytes;
  private long sizeBytes;

  /** A lower capacity takes effect when a directory is added or a run is deleted. */
  public void setCapacityBytes(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Returns {@link Chunk#readDirectory}, which it calls unless the result is cached. */
  SummaryList getDirectory(Chunk chunk) throws IOException {
    ChunkId id = chunk.getId();
    SummaryList directory = findDirectory(id);
    if (directory == null) {
      directory = chunk.readDirectory(/* cached= */ true);
      addDirectory(id, directory);
    }
    return directory;
  }

  /** Removes the directories of deleted runs. */
  public synchronized void removeRuns(Collection<String> runNames) {
    directories.keySet().removeIf(id -> runNames.contains(id.runName()));
    sizeBytes = directories.values().stream().mapToLong(DirectoryCache::measureEntry).sum();
    evictDirectories();
  }

  private synchronized @Nullable SummaryList findDirectory(ChunkId id) {
    return directories.get(id);
  }

  private synchronized void addDirectory(ChunkId id, SummaryList directory) {
    if (directories.putIfAbsent(id, directory) == null) {
      sizeBytes += measureEntry(directory);
    }
    evictDirectories();
  }

  private void evictDirectories() {
    while (sizeBytes > capacityBytes) {
      sizeBytes -= measureEntry(directories.pollFirstEntry().getValue());
    }
  }

  private static long measureEntry(SummaryList directory) {
    return ENTRY_BYTES + directory.getArrayBytes();
  }
}
