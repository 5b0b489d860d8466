package io.gemlog.storage;

import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.Settings;

/** What the {@link ShardLogs} of a server share. Owned by the loop. */
record LogMemory(MemoryAccount index, PropertyCache properties) {
  /** Beyond the capacity, this part of it remains for closing logs and setting their expiry. */
  private static final int SUMMARY_RESERVE_DIVISOR = 8;

  /** Beyond the capacity, this part of it remains for copying the logs of other servers. */
  private static final int TRANSFER_RESERVE_DIVISOR = 4;

  /** A log takes at least this part less memory than it is charged. */
  private static final int MIN_DIRECTORY_DIVISOR = 32;

  private static final int MAX_DIRECTORY_DIVISOR = 4;

  LogMemory(Settings settings) {
    this(
        new MemoryAccount(settings, StorageSettings.LOG_INDEX_SIZE),
        new PropertyCache(settings.get(StorageSettings.PROPERTY_CACHE_SIZE)));
  }

  IndexSpace getIndexSpace() {
    if (index.getUsedBytes() < index.getLimitBytes()) {
      return IndexSpace.AMPLE;
    }
    return exceedsReserve(SUMMARY_RESERVE_DIVISOR) ? IndexSpace.EXHAUSTED : IndexSpace.FULL;
  }

  /** Returns the part of the index's memory that the logs leave to the {@link DirectoryCache}. */
  long getDirectoryCacheBytes() {
    long limitBytes = index.getLimitBytes();
    return Math.clamp(
        limitBytes - index.getUsedBytes(),
        limitBytes / MIN_DIRECTORY_DIVISOR,
        limitBytes / MAX_DIRECTORY_DIVISOR);
  }

  boolean exceedsTransferReserve() {
    return exceedsReserve(TRANSFER_RESERVE_DIVISOR);
  }

  private boolean exceedsReserve(int divisor) {
    return index.getUsedBytes() - index.getLimitBytes() > index.getLimitBytes() / divisor;
  }
}
