package io.gemlog.client;

/**
 * Keeps a write that was reported as unknown from taking effect after a later one. The later one
 * supersedes it only for as long as the shard keeps the client's session, so the session must not
 * expire before the unknown write has, whatever the servers' clocks do. There is one per shard.
 * Owned by the loop.
 */
final class UnknownWrites {
  // The unknown write with the highest creation time.
  private long latestId;
  private long latestCreatedMillis = Long.MIN_VALUE;

  void addWrite(long id, long createdMillis) {
    if (createdMillis > latestCreatedMillis) {
      latestId = id;
      latestCreatedMillis = createdMillis;
    }
  }

  /** Returns the creation time for a write that may still choose one. */
  long selectCreatedMillis(long clockMillis) {
    return Math.max(clockMillis, latestCreatedMillis);
  }

  /** Returns the write that the shard must process first, if a retry has a lower time, or 0. */
  long findRequiredId(long id, long createdMillis) {
    return latestId < id && createdMillis < latestCreatedMillis ? latestId : 0;
  }
}
