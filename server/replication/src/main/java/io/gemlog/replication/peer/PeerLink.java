package io.gemlog.replication.peer;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.message.PeerMessage.ViewMarker;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.control.ViewLease;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.PrefetchingHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to another data server. It enforces the view rule: a message is delivered only
 * when the local view is at least as new as the sender's was.
 */
final class PeerLink implements PrefetchingHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

  private static final int SMALL_MESSAGE_BYTES = 64;

  private final Peers peers;
  private final ViewTracker views;
  private final ClusterView view;
  private final Connection connection;
  private final ViewLease.PingQueue pings;
  private final Deque<Message> heldMessages = new ArrayDeque<>();

  /** The peer that was dialed or, once {@link #established}, the one that dialed. */
  private @Nullable Peer peer;

  private @Nullable Member remoteMember;
  private boolean established;
  private boolean closed;
  private long announcedIndex;

  PeerLink(
      Peers peers,
      ViewTracker views,
      @Nullable Peer dialedPeer,
      Function<PeerLink, Connection> connector) {
    this.peers = peers;
    this.views = views;
    this.view = views.getView();
    this.pings = peers.createPingQueue();
    this.peer = dialedPeer;
    this.connection = connector.apply(this);
    Hello hello = peers.createHello();
    connection.send(hello.withBootstrapId(view.getMetadata().bootstrapId()));
    connection.send(views.createIntroduction((int) hello.id()));
    announceView();
  }

  /** Drops a record or a page if the peer reads too slowly. The peer asks for it again. */
  void send(Message message) {
    if (connection.getQueuedBytes() <= getMaxBacklogBytes() || !isRepeatable(message)) {
      announceView();
      connection.send(message);
    }
  }

  private long getMaxBacklogBytes() {
    return peers.heldMemory.getLimitBytes() + Limits.MAX_FRAME_BYTES;
  }

  /** Returns whether the receiver detects the loss of {@code message} on an open link. */
  private static boolean isRepeatable(Message message) {
    return message instanceof Replicate
        || message instanceof ChangesResult
        || message instanceof PageFragment
        || message instanceof SnapshotResult;
  }

  private static long estimateBytes(Message message) {
    return switch (message) {
      case Replicate replicate -> replicate.record().estimateBytes();
      case ChangesResult(_, _, ChangePage page) when page != null ->
          page.estimateBytes() + 4L * SMALL_MESSAGE_BYTES * page.changes().size();
      case PageFragment fragment -> fragment.bytes().length;
      case SnapshotResult(_, _, ShardSnapshot snapshot) when snapshot != null ->
          snapshot.sessions().length;
      default -> SMALL_MESSAGE_BYTES;
    };
  }

  void announceView() {
    if (announcedIndex != view.getIndex()) {
      announcedIndex = view.getIndex();
      connection.send(new ViewMarker(announcedIndex));
    }
  }

  long getQueuedBytes() {
    return connection.getQueuedBytes();
  }

  long getReceivedBytes() {
    return connection.getReceivedBytes();
  }

  void requestClockReading() {
    pings.recordPing();
    connection.send(new Ping());
  }

  boolean isEstablished() {
    return established;
  }

  /** Returns whether the other end presents itself as a later incarnation of {@code member}. */
  boolean claimsToSucceed(Member member) {
    return remoteMember != null
        && remoteMember.serverId() == member.serverId()
        && remoteMember.incarnation() > member.incarnation();
  }

  /** An unknown process is asked for its whole view, which shows if this server is a copy. */
  void fetchView() {
    connection.send(new FetchView(established ? view.getIndex() : 0, false));
  }

  @Override
  public void prefetchMessages(List<Message> messages) {
    peers.getListener().prefetchMessages(messages);
  }

  @Override
  public void onMessage(Message message) {
    if (peer != null) {
      peer.transferProgress.recordMessage();
      peer.silence.stopWaiting();
    }
    if (message instanceof SessionMessage sessionMessage) {
      onSessionMessage(sessionMessage);
    } else if (established && message instanceof LatencyProbe) {
      // If it waited for the view, the changes of one removal could cause the next.
      deliver(message);
    } else if (heldMessages.isEmpty() && isDeliverable(message)) {
      deliver(message);
    } else {
      holdMessage(message);
    }
  }

  /** The link stays readable at the limit, since the view that unblocks it may arrive here. */
  private void holdMessage(Message message) {
    long bytes = estimateBytes(message);
    if (peers.heldMemory.getUsedBytes() > getMaxBacklogBytes()) {
      onClose(false, peers.heldMemory.describeRefusal(bytes));
    } else if (peers.heldMemory.hasCapacity(bytes) || !isRepeatable(message)) {
      peers.heldMemory.addBytes(bytes);
      heldMessages.add(message);
      peers.addBlockedLink(this);
    }
  }

  private Message takeHeldMessage() {
    Message message = heldMessages.removeFirst();
    peers.heldMemory.addBytes(-estimateBytes(message));
    return message;
  }

  /** Delivers the held messages that the view now covers, and returns whether any remain. */
  boolean deliverHeldMessages() {
    while (!heldMessages.isEmpty() && isDeliverable(heldMessages.getFirst())) {
      deliver(takeHeldMessage());
    }
    return !heldMessages.isEmpty();
  }

  private boolean isDeliverable(Message message) {
    return !(message instanceof ViewMarker marker && marker.viewIndex() > view.getIndex());
  }

  private void onSessionMessage(SessionMessage message) {
    switch (message) {
      case Hello hello -> {
        String incompatibility = peers.findIncompatibility(hello);
        if (incompatibility == null) {
          incompatibility = hello.findBootstrapMismatch(view.getLocalBootstrapId());
        }
        if (incompatibility == null && hello.role() == SessionMessage.Role.SERVER) {
          remoteMember = new Member((int) hello.id(), hello.incarnation());
        } else {
          onClose(false, "not a server of this cluster: " + incompatibility);
        }
      }
      case FetchView fetch -> views.respondToNode(connection, fetch);
      case ViewUpdate(ClusterDelta delta)
          when !established
              && remoteMember != null
              && views.isFromOtherControllers(remoteMember.serverId(), delta) ->
          onClose(false, remoteMember + " follows the unknown controllers=" + delta.controllers());
      case ViewUpdate(ClusterDelta delta) when !established && views.hasDivergentHistory(delta) ->
          onClose(false, remoteMember + " or this server has missed a rollback of the cluster");
      case ViewUpdate update -> {
        peers.onViewFetched(this);
        views.applyDelta(update.delta());
      }
      case Ping _ -> connection.send(new Pong(view.getIndex(), peers.getLocalClockMillis()));
      case Pong pong when established -> {
        peers.addClockReading(requireNonNull(peer), pong.clockMillis());
        pings.recordPong(pong.viewIndex(), peers.mayConfirmView(peer));
      }
      case Goodbye goodbye -> onClose(established, goodbye.reason());
      default -> onClose(false, "unexpected message " + message);
    }
  }

  private void deliver(Message message) {
    if (message instanceof ViewMarker marker) {
      onViewMarker(marker);
    } else if (established) {
      requireNonNull(peer).onMessage(message);
    } else {
      onClose(false, "message before the handshake");
    }
  }

  /** The first marker completes the handshake, since only then must the view know the sender. */
  private void onViewMarker(ViewMarker marker) {
    if (!established) {
      Peer sender = remoteMember == null ? null : peers.findPeer(remoteMember);
      if (sender == null || (peer != null && !peer.equals(sender))) {
        onClose(false, remoteMember + " is not the expected incarnation");
        return;
      }
      peer = sender;
      established = true;
      sender.onLinkEstablished(this);
    }
    requireNonNull(peer).onViewMarker(marker.viewIndex());
  }

  @Override
  public void onClose(boolean refused, String reason) {
    if (!closed) {
      LOGGER.debug("Link to {} closed: {}", peer, reason);
      close();
      if (peer != null) {
        peers.onLinkClosed(peer, this, refused);
      }
    }
  }

  void close() {
    closed = true;
    while (!heldMessages.isEmpty()) {
      takeHeldMessage();
    }
    views.removeFollower(connection);
    connection.close();
  }
}
