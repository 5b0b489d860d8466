package io.gemlog.controller.raft;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ControllerMessage.Padding;
import io.gemlog.protocol.message.ControllerMessage.Probe;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.gemlog.protocol.message.ControllerMessage.RaftEnvelope;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's connections to the others, and what each last said about itself. It knows the
 * configured and the published addresses, and those that have probed it, so a Raft identity is tied
 * to no address. Every result answers a probe that this process sent. Owned by the event loop.
 */
final class PeerDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(PeerDirectory.class);
  private static final long RESULT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RECONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_TRANSFER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int TRANSFER_TIMEOUT_FACTOR = 8;
  private static final int MAX_PEER_COUNT = 64;
  private static final int LARGE_MESSAGE_BYTES = 256 << 10;
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  /** Exceeds a jumbo frame. A leader that cannot exchange those must not stay in office. */
  private static final Padding PADDING = new Padding(10_000);

  private static final long PADDING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Network network;
  private final Address ownAddress;
  private final List<Address> configured;
  private final Hello hello;
  private final LongSupplier bootstrapId;
  private final Consumer<ProbeResult> listener;
  private final Map<Address, Peer> peers = new LinkedHashMap<>();

  PeerDirectory(
      NodeContext context, Hello hello, LongSupplier bootstrapId, Consumer<ProbeResult> listener) {
    this.loop = context.loop();
    this.network = context.network();
    this.ownAddress = context.settings().get(NodeSettings.ADDRESS);
    this.configured = context.settings().get(NodeSettings.CONTROLLERS);
    this.hello = hello;
    this.bootstrapId = bootstrapId;
    this.listener = listener;
    configured.forEach(this::addAddress);
  }

  void addAddress(Address address) {
    if (!address.equals(ownAddress) && peers.size() < MAX_PEER_COUNT) {
      peers.computeIfAbsent(address, Peer::new);
    }
  }

  void probePeers() {
    for (Peer peer : List.copyOf(peers.values())) {
      if (loop.getNanoTime() - peer.resultNanos > RETENTION_NANOS
          && !configured.contains(peer.address)) {
        peer.disconnect();
        peers.remove(peer.address);
      } else {
        peer.sendProbe();
      }
    }
  }

  /** Returns the latest result of each controller that is responding. */
  List<ProbeResult> getResults() {
    Map<ControllerId, ProbeResult> results = new LinkedHashMap<>();
    for (Peer peer : peers.values()) {
      ProbeResult result = peer.findRecentResult();
      if (result != null) {
        results.putIfAbsent(result.sender(), result);
      }
    }
    return List.copyOf(results.values());
  }

  /** Returns the latest result of {@code controller}, or null if it is not responding. */
  @Nullable ProbeResult findResult(ControllerId controller) {
    Peer peer = findPeer(controller);
    return peer == null ? null : peer.findRecentResult();
  }

  /** Returns the address that {@code controller} last announced, or null. */
  @Nullable Address findAddress(ControllerId controller) {
    Peer peer = findPeer(controller);
    return peer == null ? null : requireNonNull(peer.result).address();
  }

  /** Returns the configured addresses that are not responding. */
  List<Address> getSilentAddresses() {
    return configured.stream()
        .filter(
            address -> peers.containsKey(address) && peers.get(address).findRecentResult() == null)
        .toList();
  }

  /** Sends {@code message}, or drops it if the connection is down or congested. */
  void sendMessage(ControllerId recipient, Message message) {
    Peer peer = findPeer(recipient);
    if (peer != null
        && peer.connection != null
        && peer.connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      boolean large =
          message instanceof RaftEnvelope envelope
              && envelope.payload().length > LARGE_MESSAGE_BYTES;
      if (large && peer.findRecentResult() == null) {
        // It repeats a message in transit, or would give an untested connection the long timeout.
        return;
      }
      MessageFragments.sendMessage(peer.connection, message);
      if (large) {
        peer.sendTransferProbe(/* includeLog= */ false);
      }
    }
  }

  /** Asks {@code source} for its log, unless a transfer is outstanding. */
  void requestLog(ControllerId source) {
    Peer peer = findPeer(source);
    if (peer != null && peer.connection != null && !peer.isTransferring()) {
      peer.sendTransferProbe(/* includeLog= */ true);
    }
  }

  boolean isTransferring(ControllerId source) {
    Peer peer = findPeer(source);
    return peer != null && peer.isTransferring();
  }

  private @Nullable Peer findPeer(ControllerId controller) {
    return peers.values().stream()
        .filter(peer -> peer.result != null && peer.result.sender().equals(controller))
        .max(Comparator.comparingLong(peer -> peer.resultNanos))
        .orElse(null);
  }

  private final class Peer implements ConnectionHandler {
    private final Address address;
    private @Nullable Connection connection;
    private MessageFragments fragments = new MessageFragments();
    private @Nullable Hello remoteHello;
    private @Nullable ProbeResult result;
    private long resultNanos = loop.getNanoTime();
    private long connectNanos;
    private long nextPaddingNanos;
    private String refusal = "";

    // The results on a connection answer its probes in order.
    private long probeCount;
    private long resultCount;
    private long transferProbeNumber;

    /** A log or batch is one message, so this follows the duration of the last attempt. */
    private long transferTimeoutNanos = RECONNECT_TIMEOUT_NANOS;

    Peer(Address address) {
      this.address = address;
    }

    @Nullable ProbeResult findRecentResult() {
      boolean recent =
          connection != null
              && resultNanos >= connectNanos
              && loop.getNanoTime() - resultNanos < RESULT_TIMEOUT_NANOS;
      return recent ? result : null;
    }

    /** Sends a probe whose result marks the end of a large transfer. */
    void sendTransferProbe(boolean includeLog) {
      requireNonNull(connection).send(new Probe(ownAddress, includeLog));
      transferProbeNumber = ++probeCount;
    }

    boolean isTransferring() {
      return connection != null && resultCount < transferProbeNumber;
    }

    private void updateTransferTimeout(long elapsedNanos) {
      transferTimeoutNanos =
          Math.clamp(
              TRANSFER_TIMEOUT_FACTOR * elapsedNanos,
              RECONNECT_TIMEOUT_NANOS,
              MAX_TRANSFER_TIMEOUT_NANOS);
    }

    void sendProbe() {
      long silenceNanos = loop.getNanoTime() - Math.max(connectNanos, resultNanos);
      if (silenceNanos > (isTransferring() ? transferTimeoutNanos : RECONNECT_TIMEOUT_NANOS)) {
        if (isTransferring()) {
          updateTransferTimeout(silenceNanos);
        }
        disconnect();
      }
      if (connection == null) {
        connectNanos = loop.getNanoTime();
        fragments = new MessageFragments();
        remoteHello = null;
        resultCount = probeCount;
        connection = network.connect(address, this);
        connection.send(hello.withBootstrapId(bootstrapId.getAsLong()));
        nextPaddingNanos = connectNanos;
      } else if (remoteHello != null && loop.getNanoTime() >= nextPaddingNanos) {
        nextPaddingNanos = loop.getNanoTime() + PADDING_INTERVAL_NANOS;
        connection.send(PADDING);
      }
      connection.send(new Probe(ownAddress, false));
      probeCount++;
    }

    void disconnect() {
      if (connection != null) {
        connection.close();
        connection = null;
      }
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Hello receivedHello) {
        remoteHello = receivedHello;
        String mismatch = receivedHello.findVersionMismatch();
        if (mismatch != null) {
          logRefusal(mismatch);
          disconnect();
        }
      } else if (remoteHello != null
          && remoteHello.findBootstrapMismatch(bootstrapId.getAsLong()) != null) {
        // This controller has joined a cluster since it connected. The next attempt is refused.
        disconnect();
      } else if (fragments.assembleMessage(message) instanceof ProbeResult answer) {
        result = answer;
        if (++resultCount == transferProbeNumber) {
          updateTransferTimeout(loop.getNanoTime() - resultNanos);
        }
        resultNanos = loop.getNanoTime();
        listener.accept(answer);
      } else if (message instanceof Goodbye goodbye) {
        logRefusal(goodbye.reason());
      }
    }

    private void logRefusal(String reason) {
      if (!reason.equals(refusal)) {
        refusal = reason;
        LOG.error("Cannot use the controller at address={}: {}", address, reason);
      }
    }

    @Override
    public void onClose(boolean refused, String reason) {
      connection = null;
    }
  }
}
