package io.gemlog.storage.checkpoint;

import io.gemlog.storage.ClientSessions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * A {@link ServerImage} whose sessions are encoded in short steps, since a server may have hundreds
 * of thousands. Owned by the loop.
 */
public final class ImageCapture {
  /** About 1,000 sessions, which take half a millisecond. */
  private static final int SLICE_BYTES = 32 << 10;

  private static final int SHARD_COST_BYTES = 64;

  private final ServerImage withoutSessions;
  private final Deque<ClientSessions.Snapshot> remainingSessions;
  private final List<ShardImage> completeShards = new ArrayList<>();

  /** The {@code sessions} are in the order of the image's shards. */
  public ImageCapture(ServerImage withoutSessions, List<ClientSessions.Snapshot> sessions) {
    this.withoutSessions = withoutSessions;
    remainingSessions = new ArrayDeque<>(sessions);
  }

  /** Encodes some sessions, and returns whether none remains. */
  boolean encodeSlice() {
    for (int bytes = 0; bytes < SLICE_BYTES && !remainingSessions.isEmpty(); ) {
      bytes += remainingSessions.getFirst().encodeSlice(SLICE_BYTES - bytes) + SHARD_COST_BYTES;
      if (remainingSessions.getFirst().isComplete()) {
        finishShard();
      }
    }
    return remainingSessions.isEmpty();
  }

  /** Encodes any remaining sessions, and returns the image. */
  ServerImage finishImage() {
    while (!remainingSessions.isEmpty()) {
      finishShard();
    }
    return withoutSessions.withShards(completeShards);
  }

  private void finishShard() {
    byte[] sessions = remainingSessions.removeFirst().finishEncoding();
    completeShards.add(withoutSessions.shards().get(completeShards.size()).withSessions(sessions));
  }
}
