package io.gemlog.replication.peer;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ViewMarker;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.control.ViewTracker;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to another data server. It enforces the view rule: a message is delivered only
 * when the local view is at least as new as the sender's was.
 */
final class PeerLink implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerLink.class);

  private final Peers peers;
  private final ViewTracker views;
  private final ClusterView view;
  private final Connection connection;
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
    this.peer = dialedPeer;
    this.connection = connector.apply(this);
    connection.send(peers.createHello());
    announceView();
  }

  void send(Message message) {
    announceView();
    connection.send(message);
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

  void fetchView() {
    connection.send(new FetchView(view.getIndex(), false));
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof SessionMessage sessionMessage) {
      onSessionMessage(sessionMessage);
    } else if (heldMessages.isEmpty() && isDeliverable(message)) {
      deliver(message);
    } else {
      heldMessages.add(message);
      peers.addBlockedLink(this);
    }
  }

  /** Delivers the held messages that the view now covers, and returns whether any remain. */
  boolean deliverHeldMessages() {
    while (!heldMessages.isEmpty() && isDeliverable(heldMessages.getFirst())) {
      deliver(heldMessages.removeFirst());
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
        if (incompatibility == null && hello.role() == SessionMessage.Role.SERVER) {
          remoteMember = new Member((int) hello.id(), hello.incarnation());
        } else {
          onClose(false, "not a server of this cluster: " + incompatibility);
        }
      }
      case FetchView fetch -> views.respondToFetch(connection, fetch);
      case ViewUpdate update -> {
        peers.onViewFetched(this);
        views.applyDelta(update.delta());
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
    heldMessages.clear();
    views.removeFollower(connection);
    connection.close();
  }
}
