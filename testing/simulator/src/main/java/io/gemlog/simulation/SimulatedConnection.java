package io.gemlog.simulation;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.VersionNegotiation;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. A frame stays in the receiving end's queue from the flush until the
 * receiver reads it, so the queue stands for both socket buffers and the link between them.
 */
final class SimulatedConnection implements Connection {
  private enum FrameType {
    OPEN,
    DATA,
    CLOSE,
    REFUSE
  }

  private record Frame(FrameType type, byte[] bytes, long arrivalNanos) {}

  private static final byte[] NO_BYTES = {};

  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final SimulatedMachine machine;
  private final int port;
  private final SimulatedConnection peer;
  private final VersionNegotiation negotiation = new VersionNegotiation();
  private final ByteWriter output = new ByteWriter(256);
  private final Deque<Frame> inboundFrames = new ArrayDeque<>();
  private @Nullable ConnectionHandler handler;
  private @Nullable Hello sentHello;
  private long inboundBytes;
  private long readBytes;
  private ByteReader frameReader = new ByteReader(NO_BYTES);
  private boolean fromClient;
  private boolean ownedByClient;
  private boolean inboundEnded;
  private boolean deliveryPending;
  private boolean readEnabled = true;
  private boolean awaitingDrain;
  private boolean closed;

  private SimulatedConnection(
      Simulation simulation,
      SimulatedMachine machine,
      int port,
      Function<SimulatedConnection, SimulatedConnection> peerFactory) {
    this.simulation = simulation;
    this.network = simulation.getNetwork();
    this.machine = machine;
    this.port = port;
    this.peer = peerFactory.apply(this);
  }

  static SimulatedConnection open(
      Simulation simulation,
      SimulatedMachine source,
      SimulatedMachine target,
      int port,
      ConnectionHandler handler) {
    SimulatedConnection connection =
        new SimulatedConnection(
            simulation,
            source,
            port,
            opener -> new SimulatedConnection(simulation, target, port, _ -> opener));
    connection.handler = handler;
    connection.network.getOpenConnections().add(connection);
    connection.peer.enqueueFrame(FrameType.OPEN, NO_BYTES);
    return connection;
  }

  @Override
  public void send(Message message) {
    if (closed) {
      return;
    }
    machine.getProcess().chargeMessageCost();
    if (output.getSize() == 0) {
      machine.getProcess().getSockets().requestFlush(this);
    }
    if (!network.isDropped(machine, peer.machine, message)) {
      Message sent = message instanceof Hello hello ? machine.limitVersion(hello) : message;
      ownedByClient |= message instanceof Hello hello && hello.role() == Role.CLIENT;
      MessageCodec.selectVersion(negotiation.recordSent(sent), output);
      MessageCodec.writeMessage(sent, output);
    }
    network.notifyObservers(machine, peer.machine, message);
    if (message instanceof Hello hello) {
      sentHello = hello;
    } else if (sentHello != null && peer.sentHello != null) {
      network.notifySessionObservers(sentHello, peer.sentHello, message);
    }
  }

  @Override
  public int getVersion() {
    return negotiation.getVersion();
  }

  @Override
  public long getQueuedBytes() {
    return Math.max(0, peer.inboundBytes - network.getSocketBufferBytes());
  }

  @Override
  public long getReceivedBytes() {
    Frame next = inboundFrames.peekFirst();
    return next == null || !network.isReachable(peer.machine, machine)
        ? readBytes
        : readBytes + network.estimateArrivedBytes(machine, next.bytes.length, next.arrivalNanos);
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    scheduleDelivery();
  }

  @Override
  public void close() {
    if (!closed) {
      flush();
      while (!peer.inboundEnded && peer.inboundFrames.size() > 1 && getQueuedBytes() > 0) {
        peer.dropLastFrame();
      }
      markClosed();
      peer.enqueueFrame(FrameType.CLOSE, NO_BYTES);
    }
  }

  void flush() {
    if (!closed && output.getSize() > 0) {
      byte[] bytes = Arrays.copyOf(output.getArray(), output.getSize());
      output.setVersion(1).truncate(0);
      simulation.addToTrace(Arrays.hashCode(bytes));
      peer.enqueueFrame(FrameType.DATA, bytes);
      awaitingDrain |= getQueuedBytes() > 0;
    }
  }

  boolean isBetween(SimulatedMachine local, SimulatedMachine remote) {
    return machine.equals(local) && peer.machine.equals(remote);
  }

  /** Loses a suffix of the frames on their way to each end, and then reports the close to it. */
  void reset() {
    for (SimulatedConnection end : List.of(this, peer)) {
      end.dropRandomSuffix();
      end.enqueueFrame(FrameType.CLOSE, NO_BYTES);
    }
  }

  /** Closes this end if its process ran on {@code failed}. Without power, the peer is not told. */
  void abortIfOn(SimulatedMachine failed) {
    if (machine.equals(failed)) {
      markClosed();
      peer.dropRandomSuffix();
      if (machine.isPowered()) {
        peer.enqueueFrame(FrameType.CLOSE, NO_BYTES);
      }
    }
  }

  private void dropRandomSuffix() {
    int dropCount = network.getRandom().nextInt(inboundFrames.size() + 1);
    for (; dropCount > 0 && inboundFrames.getLast().type == FrameType.DATA; dropCount--) {
      dropLastFrame();
    }
  }

  private void dropLastFrame() {
    inboundBytes -= inboundFrames.removeLast().bytes.length;
  }

  private void markClosed() {
    closed = true;
    // A blocked delivery reaches this object, and must not keep an ended node's memory.
    handler = null;
    // A read that was queued on a killed process never runs.
    deliveryPending = false;
    network.getOpenConnections().remove(this);
    scheduleDelivery();
  }

  private void enqueueFrame(FrameType type, byte[] bytes) {
    if (!inboundEnded) {
      inboundEnded = type == FrameType.CLOSE || type == FrameType.REFUSE;
      inboundFrames.add(
          new Frame(
              type, bytes, network.drawFrameArrivalNanos(peer.machine, machine, bytes.length)));
      inboundBytes += bytes.length;
      scheduleDelivery();
    }
  }

  private void scheduleDelivery() {
    if (!deliveryPending && !inboundFrames.isEmpty() && (readEnabled || closed)) {
      deliveryPending = true;
      simulation.schedule(
          inboundFrames.getFirst().arrivalNanos - simulation.getNowNanos(), this::deliverFrames);
    }
  }

  private void deliverFrames() {
    boolean opening = !closed && handler == null;
    if (!network.isReachable(peer.machine, machine)
        || (opening && !network.isReachable(machine, peer.machine))) {
      network.addBlockedDelivery(this::deliverFrames);
    } else if (closed) {
      discardFrames(FrameType.CLOSE);
    } else if (opening) {
      acceptConnection();
    } else {
      machine.getProcess().execute(this::readFrames);
    }
  }

  private void acceptConnection() {
    var acceptor =
        machine.isRunning() ? machine.getProcess().getSockets().findAcceptor(port) : null;
    if (acceptor == null || network.isRefusing(peer.machine, machine)) {
      closed = true;
      discardFrames(FrameType.REFUSE);
      return;
    }
    network.getOpenConnections().add(this);
    machine
        .getProcess()
        .execute(
            () -> {
              handler = acceptor.apply(this);
              readFrames();
            });
  }

  private void discardFrames(FrameType reply) {
    inboundFrames.clear();
    inboundBytes = 0;
    deliveryPending = false;
    if (!peer.closed) {
      peer.enqueueFrame(reply, NO_BYTES);
    }
  }

  private void readFrames() {
    boolean frameComplete = readMessages();
    while (frameComplete
        && !closed
        && readEnabled
        && !inboundFrames.isEmpty()
        && inboundFrames.getFirst().arrivalNanos <= simulation.getNowNanos()) {
      ConnectionHandler receiver = requireNonNull(handler);
      Frame frame = inboundFrames.remove();
      inboundBytes -= frame.bytes.length;
      readBytes += frame.bytes.length;
      if (frame.type == FrameType.CLOSE || frame.type == FrameType.REFUSE) {
        markClosed();
        boolean refused = frame.type == FrameType.REFUSE;
        receiver.onClose(refused, refused ? "connection refused" : "connection closed by peer");
      }
      frameReader = new ByteReader(frame.bytes);
      frameComplete = readMessages();
    }
    if (frameComplete) {
      deliveryPending = false;
      scheduleDelivery();
      peer.notifyIfDrained();
    }
  }

  /** Returns false if the rest of the frame waits for a later iteration. */
  private boolean readMessages() {
    while (!closed && frameReader.hasRemaining()) {
      SimulatedProcess process = machine.getProcess();
      if (fromClient && !process.getSockets().clientInput.admitMessage(this::readFrames)) {
        return false;
      }
      Message message = MessageCodec.readMessage(frameReader);
      negotiation.recordReceived(message);
      fromClient |= message instanceof Hello hello && hello.role() == Role.CLIENT;
      process.chargeMessageCost();
      requireNonNull(handler)
          .onMessage(
              ownedByClient && message instanceof Hello hello
                  ? machine.restoreVersion(hello)
                  : message);
    }
    frameReader = new ByteReader(NO_BYTES);
    return true;
  }

  private void notifyIfDrained() {
    if (awaitingDrain && !closed && getQueuedBytes() == 0) {
      awaitingDrain = false;
      machine
          .getProcess()
          .execute(
              () -> {
                if (!closed) {
                  requireNonNull(handler).onDrained();
                }
              });
    }
  }
}
