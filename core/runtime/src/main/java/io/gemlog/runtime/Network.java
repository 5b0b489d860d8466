package io.gemlog.runtime;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.security.ClientTls;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connections and datagrams of one {@link EventLoop}, on which every callback runs. */
public interface Network {
  /** Starts to connect. Messages sent before the connection opens are queued. */
  Connection connect(Address address, ConnectionHandler handler);

  /** Connects as a client, through TLS unless {@code tls} is null. A simulation has no TLS. */
  default Connection connect(Address address, @Nullable ClientTls tls, ConnectionHandler handler) {
    checkArgument(tls == null, "%s does not support TLS", getClass().getSimpleName());
    return connect(address, handler);
  }

  /**
   * Accepts connections, asking {@code acceptor} for the handler of each.
   *
   * @throws IOException if the port is in use
   */
  void listen(Address address, Function<Connection, ConnectionHandler> acceptor) throws IOException;

  /**
   * Binds the UDP port, and drops malformed datagrams.
   *
   * @throws IOException if the port is in use
   */
  void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException;

  /** Sends from the bound UDP port. A datagram may be lost, duplicated or reordered. */
  void sendDatagram(Address address, Message message);

  /** Returns what this node's clients need to inherit the expiry in {@code properties}, if any. */
  default String createExpiryProof(LogProperties properties) {
    return "";
  }

  /** Hints that {@code address} does not respond, so its host may have a new IP address. */
  default void refreshAddress(Address address) {}

  /**
   * Makes later connections to {@code address} use another IP address of its host, if there is one.
   * It is for clients, whose bootstrap name may stand for several servers.
   */
  default void rotateAddress(Address address) {}
}
