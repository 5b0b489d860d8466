package io.gemlog.storage.state;

import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.index.LogIndex;
import io.gemlog.storage.property.PropertyCache;
import io.gemlog.storage.run.DirectoryCache;
import java.util.function.Consumer;

/** What the {@link ShardLogs} of a server share. Owned by the loop. */
public final class LogMemory {
  /** Beyond the capacity, this part of it remains for closing logs and setting their expiry. */
  private static final int SUMMARY_RESERVE_DIVISOR = 8;

  /** Beyond the capacity, this part of it remains for copying the logs of other servers. */
  private static final int TRANSFER_RESERVE_DIVISOR = 4;

  /** A log takes at least this part less memory than it is charged. */
  private static final int MIN_DIRECTORY_DIVISOR = 32;

  private static final int MAX_DIRECTORY_DIVISOR = 4;

  /** A full index evicts its deleted names once they take this part of it. */
  private static final int FULL_EVICTION_DIVISOR = 1024;

  /** The filters of the evicted names take at most this part of the capacity, beside it. */
  private static final int FILTER_DIVISOR = 16;

  final EvictedRowCache evictedRows = new EvictedRowCache();

  private Consumer<String> readFailureListener = _ -> {};
  private final MemoryAccount index;
  private final long maxDeletedBytes;
  private long deletedLogCount;
  private final PropertyCache properties;
  private long recoveredIndexBytes;

  public LogMemory(Settings settings) {
    index = new MemoryAccount(settings, StorageSettings.LOG_INDEX_SIZE);
    maxDeletedBytes = settings.get(StorageSettings.DELETED_NAMES_SIZE);
    properties = new PropertyCache(settings.get(StorageSettings.PROPERTY_CACHE_SIZE));
  }

  /** {@code listener} gets the name of a file in which a page of deleted names is unreadable. */
  public void setReadFailureListener(Consumer<String> listener) {
    readFailureListener = listener;
  }

  public void reportUnreadableNames(String fileName) {
    readFailureListener.accept(fileName);
  }

  public MemoryAccount index() {
    return index;
  }

  public PropertyCache properties() {
    return properties;
  }

  /** A server that starts above its capacity needs the reserve too, to copy what it has missed. */
  public void markRecovered() {
    recoveredIndexBytes = index.getUsedBytes();
  }

  void addDeletedLogs(int count) {
    deletedLogCount += count;
  }

  /** Returns how many deleted logs have a slot. */
  public long getDeletedLogCount() {
    return deletedLogCount;
  }

  public boolean hasExcessDeletedNames() {
    long deletedBytes = deletedLogCount * LogIndex.MAX_BYTES_PER_LOG;
    return deletedBytes > maxDeletedBytes
        || (getIndexSpace() != IndexSpace.AMPLE
            && deletedBytes > index.getLimitBytes() / FULL_EVICTION_DIVISOR);
  }

  public long getMaxFilterBytes() {
    return index.getLimitBytes() / FILTER_DIVISOR;
  }

  public IndexSpace getIndexSpace() {
    if (index.getUsedBytes() < index.getLimitBytes()) {
      return IndexSpace.AMPLE;
    }
    long excessBytes = index.getUsedBytes() - index.getLimitBytes();
    long summaryBytes = index.getLimitBytes() / SUMMARY_RESERVE_DIVISOR;
    if (excessBytes <= summaryBytes) {
      return IndexSpace.FULL;
    }
    return excessBytes - summaryBytes > index.getLimitBytes() / IndexSpace.PREFIX_RESERVE_DIVISOR
        ? IndexSpace.OVERFULL
        : IndexSpace.EXHAUSTED;
  }

  /** Returns the part of the index's memory that the logs leave to the {@link DirectoryCache}. */
  public long getDirectoryCacheBytes() {
    long limitBytes = index.getLimitBytes();
    return Math.clamp(
        limitBytes - index.getUsedBytes(),
        limitBytes / MIN_DIRECTORY_DIVISOR,
        limitBytes / MAX_DIRECTORY_DIVISOR);
  }

  boolean exceedsTransferReserve() {
    long baseBytes = Math.max(index.getLimitBytes(), recoveredIndexBytes);
    return index.getUsedBytes() - baseBytes > index.getLimitBytes() / TRANSFER_RESERVE_DIVISOR;
  }
}
