package io.gemlog.bench.tabs;

import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Hashes;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Creates one tab's presence values, and checks and times those that it receives: each is intact,
 * from this room, and no older than the previous one of its connection. In the end, the tab must
 * have exactly the latest value of every other open tab. The loop owns it, and any thread may ask
 * about its lag.
 */
final class CheckedPresence {
  /** A value starts with its tab's id, its sequence and its due time. A filler follows. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES + Long.BYTES;

  /** A listing may lack a state that its owner is about to resend. */
  static final int GRACE_MILLIS = 3000;

  private static final class Peer {
    int tabId;
    int sequence;
    int listingNumber;
  }

  private final TabContext context;
  private final Room room;
  private final Consumer<Runnable> graceScheduler;
  private final int tabId;
  private final Map<Long, Peer> peersByConnectionId = new HashMap<>(2);
  private int sequence;
  private int listingNumber;
  private long listedNanos;
  private volatile boolean listed;
  private volatile boolean removed;

  /** The sum of {@link #hashState} over this tab and its peers. */
  private volatile long digest;

  /** {@code graceScheduler} runs a task after {@link #GRACE_MILLIS}. */
  CheckedPresence(TabContext context, Room room, Consumer<Runnable> graceScheduler) {
    this.context = context;
    this.room = room;
    this.graceScheduler = graceScheduler;
    this.tabId = (int) context.lastAppendId.incrementAndGet();
  }

  private static long hashState(int tabId, int sequence) {
    return sequence == 0 ? 0 : Hashes.hashPair(tabId, sequence);
  }

  private byte getFiller(int writerId, int writerSequence) {
    return (byte) (hashState(writerId, writerSequence) + room.document().getName().hashCode());
  }

  byte[] createValue(long dueNanos) {
    setSequence(sequence + 1);
    byte[] value = new byte[Math.max(HEADER_BYTES + 1, context.shape.presence().bytes())];
    Arrays.fill(value, getFiller(tabId, sequence));
    return ByteBuffer.wrap(value).putInt(tabId).putInt(sequence).putLong(dueNanos).array();
  }

  void recordRemoval() {
    removed = true;
    setSequence(0);
  }

  private void setSequence(int newSequence) {
    long change = hashState(tabId, newSequence) - hashState(tabId, sequence);
    sequence = newSequence;
    addToDigest(change);
    room.presenceDigest().addAndGet(change);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  private void addToDigest(long change) {
    digest += change;
  }

  void checkFrame(PresenceFrame frame, long ownConnectionId) {
    listingNumber += frame.startsListing() ? 1 : 0;
    for (PresenceState state : frame.states()) {
      byte[] value = state.value();
      if (value == null) {
        removePeer(state.connectionId());
      } else if (state.connectionId() != ownConnectionId) {
        checkValue(state.connectionId(), value);
      }
    }
    if (frame.endsListing()) {
      listedNanos = listed ? listedNanos : System.nanoTime();
      listed = true;
      int endedListingNumber = listingNumber;
      graceScheduler.accept(() -> removeUnconfirmedPeers(endedListingNumber));
    }
  }

  private void checkValue(long connectionId, byte[] value) {
    ByteBuffer header = ByteBuffer.wrap(Arrays.copyOf(value, HEADER_BYTES));
    int writerId = header.getInt();
    int writerSequence = header.getInt();
    long dueNanos = header.getLong();
    Peer peer = peersByConnectionId.computeIfAbsent(connectionId, _ -> new Peer());
    if (!isIntact(value, getFiller(writerId, writerSequence))) {
      reportViolation("a corrupt or foreign value", connectionId);
    } else if (peer.sequence > 0 && peer.tabId != writerId) {
      reportViolation("the values of two tabs", connectionId);
    } else if (peer.listingNumber == listingNumber && writerSequence < peer.sequence) {
      reportViolation("sequence=" + writerSequence + " after " + peer.sequence, connectionId);
    } else if (listed && writerSequence > peer.sequence && dueNanos - listedNanos >= 0) {
      context.metrics.recordLatency(Latency.PRESENCE_DELIVERY, dueNanos);
    }
    addToDigest(hashState(writerId, writerSequence) - hashState(peer.tabId, peer.sequence));
    peer.tabId = writerId;
    peer.sequence = writerSequence;
    peer.listingNumber = listingNumber;
  }

  private boolean isIntact(byte[] value, byte filler) {
    boolean intact = value.length == Math.max(HEADER_BYTES + 1, context.shape.presence().bytes());
    for (int index = HEADER_BYTES; index < value.length; index++) {
      intact &= value[index] == filler;
    }
    return intact;
  }

  private void removePeer(long connectionId) {
    Peer peer = peersByConnectionId.remove(connectionId);
    if (peer != null) {
      addToDigest(-hashState(peer.tabId, peer.sequence));
    }
  }

  private void removeUnconfirmedPeers(int endedListingNumber) {
    if (endedListingNumber == listingNumber) {
      peersByConnectionId.entrySet().stream()
          .filter(entry -> entry.getValue().listingNumber != listingNumber)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::removePeer);
    }
  }

  private void reportViolation(String description, long connectionId) {
    context
        .checker
        .getViolations()
        .add(
            "log=%s: presence delivered %s for connectionId=%x"
                .formatted(room.document().getName(), description, connectionId));
  }

  @Nullable String findLag() {
    return removed || (listed && digest == room.presenceDigest().get())
        ? null
        : "log=%s: a tab lacks the latest presence value of an open tab, or has that of a closed one"
            .formatted(room.document().getName());
  }
}
