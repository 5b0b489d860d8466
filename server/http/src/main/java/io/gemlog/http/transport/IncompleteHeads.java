package io.gemlog.http.transport;

import static java.util.Objects.requireNonNullElse;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Bounds the memory of the large heads and messages that are still arriving, which nobody has
 * authenticated. Beyond the limit it closes the oldest, so new requests pass. Owned by the loop.
 */
final class IncompleteHeads {
  /** The limit on connections covers this much. */
  private static final int MAX_UNCHARGED_BYTES = 4 << 10;

  private final HeadBudget budget;
  private final SequencedMap<Channel, Integer> bytesByChannel = new LinkedHashMap<>();

  IncompleteHeads(HeadBudget budget) {
    this.budget = budget;
  }

  /** Notes that {@code channel} retains {@code bytes} of a head, which is 0 if it has none. */
  void updateHead(Channel channel, int bytes) {
    if (bytes <= MAX_UNCHARGED_BYTES) {
      releaseHead(channel);
      return;
    }
    budget.addIncompleteBytes(bytes - requireNonNullElse(bytesByChannel.put(channel, bytes), 0));
    while (budget.exceedsIncompleteLimit() && bytesByChannel.size() > 1) {
      Channel oldest = bytesByChannel.firstEntry().getKey();
      releaseHead(oldest);
      oldest.close();
    }
  }

  void releaseHead(Channel channel) {
    Integer bytes = bytesByChannel.isEmpty() ? null : bytesByChannel.remove(channel);
    if (bytes != null) {
      budget.addIncompleteBytes(-bytes);
    }
  }
}
