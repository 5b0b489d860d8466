package io.gemlog.protocol.snapshot;

import io.gemlog.protocol.codec.Checksums;

/**
 * Everything about a snapshot except its bytes.
 *
 * @param name that of a named version, or empty
 * @param entryNumber the snapshot stands for the log's entries through this one
 * @param checksum the CRC32C of the bytes
 * @param timestampMillis the cluster's clock when it was stored
 * @param confirmed whether retention may trim the entries that it stands for
 */
public record SnapshotInfo(
    String name,
    long entryNumber,
    int sizeBytes,
    int checksum,
    long timestampMillis,
    boolean confirmed) {
  public SnapshotId getId() {
    return new SnapshotId(name, entryNumber);
  }

  /** Returns whether a reader can continue from it in a log that starts at that entry. */
  public boolean reachesEntry(long firstEntryNumber) {
    return entryNumber + 1 >= firstEntryNumber;
  }

  public static int computeChecksum(byte[] array, int offset, int length) {
    return Checksums.computeCrc32c(array, offset, length);
  }
}
