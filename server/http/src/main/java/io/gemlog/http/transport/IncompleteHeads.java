package io.gemlog.http.transport;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of the large heads, messages and TLS records that are still arriving. Beyond
 * the limit it closes the oldest, so new requests pass. Owned by the loop.
 */
final class IncompleteHeads {
  /** The limit on connections covers this much. */
  private static final int MAX_UNCHARGED_BYTES = 4 << 10;

  /** Shared by the loops of a listener. */
  record Limit(long maxBytes, AtomicLong usedBytes) {}

  private final Limit limit;
  private final SequencedMap<Channel, Integer> bytesByChannel = new LinkedHashMap<>();

  IncompleteHeads(Limit limit) {
    this.limit = limit;
  }

  /** Notes that {@code channel} retains {@code bytes} of a head, which is 0 if it has none. */
  void updateHead(Channel channel, int bytes) {
    if (bytes <= MAX_UNCHARGED_BYTES) {
      releaseHead(channel);
      return;
    }
    limit.usedBytes.addAndGet(bytes - requireNonNullElse(bytesByChannel.put(channel, bytes), 0));
    while (limit.usedBytes.get() > limit.maxBytes && bytesByChannel.size() > 1) {
      Channel oldest = bytesByChannel.firstEntry().getKey();
      releaseHead(oldest);
      // Closes below TLS, whose closing alert would wait behind the unsent output.
      oldest.pipeline().firstContext().close();
    }
  }

  void releaseHead(Channel channel) {
    Integer bytes = bytesByChannel.isEmpty() ? null : bytesByChannel.remove(channel);
    if (bytes != null) {
      limit.usedBytes.addAndGet(-bytes);
    }
  }
}
