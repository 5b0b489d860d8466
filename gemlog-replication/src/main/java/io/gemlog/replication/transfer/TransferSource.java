package io.gemlog.replication.transfer;

import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import org.jspecify.annotations.Nullable;

/** Answers other replicas' requests for committed state. It keeps nothing between requests. */
public final class TransferSource {
  private TransferSource() {}

  /** {@code storage} is null if this server does not hold the shard. */
  public static void answerFetch(
      Peer sender, FetchSnapshot request, @Nullable ShardStorage storage) {
    sender.send(
        new SnapshotResult(
            request.shard(), request.requestId(), storage == null ? null : storage.takeSnapshot()));
  }

  /** {@code storage} is null if this server does not hold the shard. */
  public static void answerFetch(
      Peer sender, FetchChanges request, @Nullable ShardStorage storage, int pageBytes) {
    ChangesResult refusal = new ChangesResult(request.shard(), request.requestId(), null);
    if (storage == null || storage.getCommitSequence() < request.range().throughSequence()) {
      sender.send(refusal);
      return;
    }
    storage.readChanges(
        request.range(),
        pageBytes,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(ChangePage page) {
            sender.send(new ChangesResult(request.shard(), request.requestId(), page));
          }

          @Override
          public void onUnavailable(String reason) {
            sender.send(refusal);
          }
        });
  }
}
