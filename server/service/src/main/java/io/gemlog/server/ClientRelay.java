package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the messages of one client to another data server and back. The target treats the relayed
 * connection like any client's, so a failure here is a lost connection and nothing more.
 */
final class ClientRelay implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientRelay.class);

  /** Reading from one side pauses while the other has this much unsent. */
  private static final long MAX_QUEUED_BYTES = 1 << 20;

  private final ServerContext server;
  private final Connection client;
  private final Address targetAddress;
  private @Nullable Connection target;

  ClientRelay(ServerContext server, Connection client, Address targetAddress) {
    this.server = server;
    this.client = client;
    this.targetAddress = targetAddress;
  }

  boolean isOpen() {
    return target != null;
  }

  @Override
  public void onMessage(Message message) {
    if (target == null && isPermitted(message)) {
      LOGGER.debug("Relaying a client to {}", targetAddress);
      target = server.network().connect(targetAddress, new TargetHandler());
      target.chargeBuffersTo(client);
    }
    if (target == null) {
      close();
    } else {
      forwardMessage(message, client, target);
    }
  }

  /** Only a client is relayed, and only to a server of this cluster. */
  private boolean isPermitted(Message firstMessage) {
    return firstMessage instanceof Hello hello
        && hello.role() == SessionMessage.Role.CLIENT
        && server.views().getView().getServers().stream()
            .anyMatch(info -> info.location().address().equals(targetAddress));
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
  }

  private final class TargetHandler implements ConnectionHandler {
    @Override
    public void onMessage(Message message) {
      forwardMessage(message, requireNonNull(target), client);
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
