package io.gemlog.replication;

import io.gemlog.runtime.MemoryAccount;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the records that all followers of a server buffer while a transfer closes their gap. A
 * follower that loses its buffer asks for a new stream after its next round. Owned by the loop.
 */
final class StreamBuffers {
  private final MemoryAccount account;

  /** The least recently extended buffer is first. */
  private final SequencedMap<Follower, Long> bytesByFollower = new LinkedHashMap<>();

  StreamBuffers(long limitBytes) {
    account = new MemoryAccount("buffered streams", limitBytes);
  }

  /**
   * Charges a record, after abandoning enough streams, which may include that of {@code follower}.
   */
  boolean tryCharge(Follower follower, long bytes) {
    while (!account.hasCapacity(bytes)) {
      bytesByFollower.firstEntry().getKey().abandonStream();
    }
    if (follower.hasGap()) {
      account.addBytes(bytes);
      bytesByFollower.putLast(follower, bytesByFollower.getOrDefault(follower, 0L) + bytes);
    }
    return follower.hasGap();
  }

  void releaseBuffer(Follower follower) {
    Long bytes = bytesByFollower.remove(follower);
    account.addBytes(bytes == null ? 0 : -bytes);
  }
}
