package io.gemlog.replication.transfer;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchFragment;
import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.replication.peer.Peer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Sends the pages of a transfer. One that a single change has made far larger than its limit goes
 * in fragments, since live records wait behind each message. Owned by the loop.
 */
final class PageSender {
  private static final int MIN_FRAGMENT_BYTES = 256 << 10;

  /** Beyond this, a page is sent whole. */
  private static final int MAX_RETAINED_BYTES = Limits.MAX_FRAME_BYTES;

  /** The receiver has repeated its request by then, unless a fragment is still arriving. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);

  private record Key(Peer receiver, FetchFragment request) {}

  private record Remainder(ByteBuffer bytes, int fragmentBytes, long sentNanos) {}

  private final Map<Key, Remainder> remainders = new HashMap<>();
  private long tickNanos;

  void sendPage(Peer receiver, FetchChanges request, ChangePage page, int maxBytes) {
    int fragmentBytes = Math.max(maxBytes, MIN_FRAGMENT_BYTES);
    if (page.estimateBytes() <= 2L * fragmentBytes
        || countRetainedBytes() + page.estimateBytes() > MAX_RETAINED_BYTES) {
      receiver.send(new ChangesResult(request.shard(), request.requestId(), page));
      return;
    }
    FetchFragment next = new FetchFragment(request.shard(), request.requestId());
    ByteBuffer encoded = ByteBuffer.wrap(ByteWriter.encode(PROTOCOL_VERSION, page::writeTo));
    remainders.put(new Key(receiver, next), new Remainder(encoded, fragmentBytes, tickNanos));
    sendFragment(receiver, next);
  }

  private long countRetainedBytes() {
    return remainders.values().stream().mapToLong(remainder -> remainder.bytes().capacity()).sum();
  }

  void sendFragment(Peer receiver, FetchFragment request) {
    Key key = new Key(receiver, request);
    Remainder remainder = remainders.remove(key);
    if (remainder == null) {
      receiver.send(new ChangesResult(request.shard(), request.requestId(), null));
      return;
    }
    ByteBuffer bytes = remainder.bytes();
    byte[] fragment = new byte[Math.min(bytes.remaining(), remainder.fragmentBytes())];
    bytes.get(fragment);
    if (bytes.hasRemaining()) {
      remainders.put(key, new Remainder(bytes, remainder.fragmentBytes(), tickNanos));
    }
    receiver.send(
        new PageFragment(request.shard(), request.requestId(), fragment, !bytes.hasRemaining()));
  }

  void onTick(long nowNanos) {
    tickNanos = nowNanos;
    remainders
        .entrySet()
        .removeIf(
            entry ->
                nowNanos - entry.getValue().sentNanos() > TIMEOUT_NANOS
                    && !entry.getKey().receiver().hasTransferProgress());
  }
}
