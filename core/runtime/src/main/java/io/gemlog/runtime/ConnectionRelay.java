package io.gemlog.runtime;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Hello;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the messages of one accepted connection to another node and back. The target treats the
 * relayed connection like any other, so a failure here is a lost connection and nothing more.
 */
public final class ConnectionRelay implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionRelay.class);

  /** Reading from one side pauses while the other has this much unsent. */
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final Network network;
  private final Predicate<Hello> isPermitted;
  private final Connection client;
  private final Address targetAddress;
  private final boolean forwardsHello;
  private final Runnable onClosed;
  private @Nullable Connection target;

  /** Relays {@code client} if its first message is a Hello that {@code isPermitted}. */
  public ConnectionRelay(
      Network network, Connection client, Address targetAddress, Predicate<Hello> isPermitted) {
    this(network, client, targetAddress, isPermitted, /* forwardsHello= */ true, () -> {});
  }

  /** Relays some messages of a {@code client} that has sent {@code hello}, and got a response. */
  public static ConnectionRelay openBranch(
      Network network, Connection client, Address targetAddress, Hello hello, Runnable onClosed) {
    ConnectionRelay relay =
        new ConnectionRelay(
            network, client, targetAddress, any -> true, /* forwardsHello= */ false, onClosed);
    relay.onMessage(hello);
    return relay;
  }

  private ConnectionRelay(
      Network network,
      Connection client,
      Address targetAddress,
      Predicate<Hello> isPermitted,
      boolean forwardsHello,
      Runnable onClosed) {
    this.onClosed = onClosed;
    this.forwardsHello = forwardsHello;
    this.network = network;
    this.isPermitted = isPermitted;
    this.client = client;
    this.targetAddress = targetAddress;
  }

  public boolean isOpen() {
    return target != null;
  }

  @Override
  public void onMessage(Message message) {
    if (target == null && message instanceof Hello hello && isPermitted.test(hello)) {
      LOGGER.debug("Relaying a connection to {}", targetAddress);
      target = network.connect(targetAddress, new TargetHandler());
      target.chargeBuffersTo(client);
    }
    if (target == null) {
      close();
    } else {
      forwardMessage(message, client, target);
    }
  }

  private static void forwardMessage(Message message, Connection source, Connection destination) {
    destination.send(message);
    if (destination.getQueuedBytes() > MAX_QUEUED_BYTES) {
      source.setReadEnabled(false);
    }
  }

  @Override
  public void onDrained() {
    if (target != null) {
      target.setReadEnabled(true);
    }
  }

  @Override
  public void onClose(boolean refused, String reason) {
    close();
  }

  private void close() {
    client.close();
    if (target != null) {
      target.close();
    }
    onClosed.run();
  }

  private final class TargetHandler implements ConnectionHandler {
    @Override
    public void onMessage(Message message) {
      if (forwardsHello || !(message instanceof Hello)) {
        forwardMessage(message, requireNonNull(target), client);
      }
    }

    @Override
    public void onDrained() {
      client.setReadEnabled(true);
    }

    @Override
    public void onClose(boolean refused, String reason) {
      close();
    }
  }
}
