package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.InvalidTokenException;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.PeerCertificate;
import io.gemlog.runtime.security.RequestAuthorizer;
import io.gemlog.runtime.security.TokenVerifier;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates one connection to a node, and then watches it if it is a client's. It handles
 * messages only up to the {@link Hello}: the node sees nothing earlier, and later messages reach
 * the node directly, or through a {@link RequestAuthorizer}. Owned by the loop.
 */
final class AcceptedConnection implements ConnectionHandler, NettyConnection.Observer {
  private static final int MAX_UNIDENTIFIED_FRAME_BYTES = 8 << 10;
  private static final int MIN_BYTES_PER_TICK = 32 << 10;

  /** A client gets more output only while this many times its backlog stays free for others. */
  private static final int HEADROOM_FACTOR = 8;

  private static final long HELLO_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A verified token, with its text and its latest verifier. */
  private record Authorization(String text, AccessToken token, TokenVerifier verifier) {
    @Override
    public String toString() {
      return token.toString();
    }
  }

  private final AcceptedConnections owner;
  private final NettyConnection connection;
  private final Function<Connection, ConnectionHandler> acceptor;
  private @Nullable Relay relay;
  private @Nullable Authorization authorization;
  private boolean client;
  private long bufferedBytes;
  private long transferredBytes;
  private boolean stalled;
  private boolean deniedInTick;

  /** The consecutive ticks in which output has waited for capacity, without progress. */
  private int deniedTicks;

  private long unidentifiedNanos;

  AcceptedConnection(
      AcceptedConnections owner,
      NettyConnection connection,
      Function<Connection, ConnectionHandler> acceptor) {
    this.owner = owner;
    this.connection = connection;
    this.acceptor = acceptor;
    connection.setObserver(this);
    connection.setMaxFrameBytes(MAX_UNIDENTIFIED_FRAME_BYTES);
    if (owner.credentials != null) {
      connection.prependHandler(new HandshakeMeter());
    }
  }

  /** Reports the input before the {@link Hello}, of which TLS may retain over 100 KiB. */
  private final class HandshakeMeter extends ChannelInboundHandlerAdapter {
    private long receivedBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) {
      receivedBytes += ((ByteBuf) input).readableBytes();
      context.fireChannelRead(input);
      if (!owner.chargeHandshake(AcceptedConnection.this, receivedBytes) && !context.isRemoved()) {
        context.pipeline().remove(this);
      }
    }
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof Hello hello) {
      authenticate(hello);
    } else if (message instanceof Relay request && relay == null) {
      relay = request;
    } else {
      refuse("expected Hello, but got " + message.getClass().getSimpleName());
    }
  }

  private void authenticate(Hello hello) {
    NodeCredentials credentials = owner.credentials;
    SSLSession session = connection.findTlsSession();
    if (credentials == null) {
      admit(hello);
    } else if (session == null) {
      refuse("the node accepts only TLS, which needs the CA file of the cluster");
    } else if (credentials.isNode(session)) {
      CertificateMonitor.monitorConnection(
          owner.loop, connection, new PeerCertificate(credentials, session));
      if (connection.isOpen()) {
        // A node that says CLIENT is a gateway or a relay, and has authorized its own clients.
        admit(hello);
      }
    } else if (hello.role() != Role.CLIENT) {
      refuse("role=" + hello.role() + " needs a node certificate with the cluster id as its OU");
    } else {
      authenticateClient(hello, credentials);
    }
  }

  private void authenticateClient(Hello hello, NodeCredentials credentials) {
    TokenVerifier verifier = credentials.getTokenVerifier();
    try {
      AccessToken token = verifier.verifyToken(hello.token(), credentials.getTokenClockMillis());
      authorization = new Authorization(hello.token(), token, verifier);
      admit(RequestAuthorizer.bindClientId(hello, token));
    } catch (InvalidTokenException e) {
      refuseToken(e, credentials, RefusalCode.FORBIDDEN);
    }
  }

  private void refuseToken(
      InvalidTokenException failure, NodeCredentials credentials, RefusalCode code) {
    String retryReason = credentials.findRetryReason(failure);
    if (retryReason == null) {
      disconnect(code, String.valueOf(failure.getMessage()));
    } else {
      disconnect(RefusalCode.INTERRUPTED, retryReason);
    }
  }

  /**
   * Returns whether the token was tested against the revocations, or disconnects. Until a server
   * has loaded those, a client may only ask it for the controllers, as before a bootstrap. While
   * they may be outdated, it also answers operators.
   */
  private boolean confirmToken(Message request) {
    NodeCredentials credentials = owner.credentials;
    if (authorization == null || credentials == null) {
      return true;
    }
    boolean accessesLogs =
        (request instanceof ClientMessage && !(request instanceof FetchStatistics))
            || request instanceof PresenceMessage;
    if (accessesLogs && credentials.mayLackRevocations()) {
      disconnect(RefusalCode.INTERRUPTED, NodeCredentials.UNCONFIRMED_MESSAGE);
      return false;
    }
    if (!authorization.verifier().isLoading()
        && credentials.getTokenVerifier().equals(authorization.verifier())) {
      return true;
    }
    checkToken();
    if (authorization.verifier().isLoading()) {
      disconnect(RefusalCode.INTERRUPTED, TokenVerifier.LOADING_MESSAGE);
    }
    return connection.isOpen();
  }

  private void admit(Hello hello) {
    boolean isClient = hello.role() == Role.CLIENT;
    if (!isClient) {
      stopWatching();
    } else if (!owner.admitClient(this, hello.isFromGateway())) {
      return;
    }
    client = isClient;
    if (isClient) {
      connection.setMaxListElements(Limits.MAX_SHARD_COUNT);
      connection.markAsClient();
    } else {
      connection.markAsNode();
    }
    ConnectionHandler node = acceptor.apply(connection);
    connection.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    connection.setHandler(
        authorization == null
            ? node
            : new RequestAuthorizer(
                authorization.token(),
                requireNonNull(owner.credentials)::getTokenKeys,
                this::confirmToken,
                connection,
                node));
    if (relay != null && confirmToken(relay)) {
      node.onMessage(relay);
    }
    if (connection.isOpen()) {
      node.onMessage(hello);
    }
  }

  void checkHelloTimeout() {
    unidentifiedNanos += AcceptedConnections.TICK_NANOS;
    if (unidentifiedNanos > HELLO_TIMEOUT_NANOS) {
      abort("no Hello within " + TimeUnit.NANOSECONDS.toSeconds(HELLO_TIMEOUT_NANOS) + " s");
    }
  }

  void checkProgress() {
    connection.reportHeldInput();
    int stalledTicks = connection.countStalledTick();
    long previousBytes = transferredBytes;
    transferredBytes = connection.getTransferredBytes();
    boolean slow = transferredBytes - previousBytes < MIN_BYTES_PER_TICK;
    stalled = slow && stalledTicks > 1;
    deniedTicks = slow && deniedInTick ? deniedTicks + 1 : 0;
    deniedInTick = false;
    if (stalledTicks * AcceptedConnections.TICK_NANOS > owner.stallTimeoutNanos) {
      disconnect(
          RefusalCode.INTERRUPTED,
          "the client did not finish sending or reading a frame within client-stall-timeout=%dms"
              .formatted(TimeUnit.NANOSECONDS.toMillis(owner.stallTimeoutNanos)));
    } else if (deniedTicks * AcceptedConnections.TICK_NANOS > owner.stallTimeoutNanos) {
      owner.disconnectForMemory(this);
    }
  }

  /** Disconnects if the token has expired or is revoked. The client may return with another. */
  void checkToken() {
    NodeCredentials credentials = owner.credentials;
    if (authorization == null || credentials == null) {
      return;
    }
    TokenVerifier verifier = credentials.getTokenVerifier();
    long nowMillis = credentials.getTokenClockMillis();
    AccessToken token = authorization.token();
    try {
      if (token.isExpired(nowMillis) || !verifier.equals(authorization.verifier())) {
        verifier.verifyAgain(authorization.verifier(), authorization.text(), token, nowMillis);
        authorization = new Authorization(authorization.text(), token, verifier);
      }
    } catch (InvalidTokenException e) {
      refuseToken(e, credentials, RefusalCode.INTERRUPTED);
    }
  }

  /** Closes the connection with a refusal that applies to all of its requests. */
  void disconnect(RefusalCode code, String reason) {
    closeWith(new Refusal(Refusal.CONNECTION_ID, code, 0, reason), reason);
  }

  /** Closes without a message, which a node would take for a sign of misconfiguration. */
  void abort(String reason) {
    owner.logRefusal(connection, reason);
    connection.abort(false, reason);
  }

  private void refuse(String reason) {
    closeWith(new Goodbye(reason), reason);
  }

  private void closeWith(Message lastMessage, String reason) {
    stopWatching();
    if (connection.isOpen()) {
      owner.logRefusal(connection, reason);
      connection.closeWith(lastMessage, reason);
    }
  }

  private void stopWatching() {
    connection.setObserver(null);
    owner.removeConnection(this);
  }

  long getBufferedBytes() {
    return bufferedBytes;
  }

  @Override
  public void onBufferChange(long newBufferedBytes) {
    if (client) {
      long changeBytes = newBufferedBytes - bufferedBytes;
      bufferedBytes = newBufferedBytes;
      owner.addBufferedBytes(this, changeBytes);
    }
  }

  @Override
  public boolean hasBufferCapacity(long bytes) {
    boolean fits =
        owner.hasBufferCapacity(this, bytes + HEADROOM_FACTOR * connection.getQueuedBytes());
    deniedInTick |= !fits;
    return fits;
  }

  /** Returns whether one frame has occupied the buffers for a whole tick, with little progress. */
  boolean isStalled() {
    return stalled && bufferedBytes > 0;
  }

  @Override
  public LargeFrameGate getFrameGate() {
    return owner.frameGate;
  }

  @Override
  public void onRelease() {
    stopWatching();
  }

  @Override
  public void onClose(boolean refused, String reason) {
    if (reason.startsWith(Sockets.TLS_ERROR_PREFIX)) {
      owner.logRefusal(connection, reason);
    }
  }
}
