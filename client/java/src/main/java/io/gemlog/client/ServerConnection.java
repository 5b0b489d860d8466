package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.PrefetchingHandler;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one address, which is opened on demand and reopened after a backoff. Owned by
 * the loop.
 *
 * <p>Requests wait for the server's {@link Hello}. That costs one round trip per connection, and
 * makes it certain that a write to a server that is down, paused or cut off was never sent.
 *
 * <p>After a timeout or repeated errors, the next connection passes through another server, in case
 * only the path from this client has failed.
 *
 * <p>Silence is counted in ticks, so time during which the client itself was paused does not count.
 */
final class ServerConnection implements PrefetchingHandler {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  // The silence after which to ping: with a request in flight, and with only pushes to wait for.

  private static final int REQUEST_PING_TICKS = 2;
  private static final int SUBSCRIPTION_PING_TICKS = 25;

  private static final int SUSPICION_TICKS = 2;

  /** By now a new connection has updated the view, in case a server has changed its address. */
  private static final int IDENTITY_CHECK_TICKS = 2;

  /** By now the other members would have replaced a server that is silent to them too. */
  private static final int RELAY_TIMEOUT_TICKS = 3;

  /** After so many refusals, the other members would have replaced a server that has crashed. */
  private static final int CONNECT_FAILURES_BEFORE_RELAY = 3;

  private static final int MIN_TIMEOUT_TICKS = 10;
  private static final int MAX_TIMEOUT_TICKS = 80;
  private static final int IDLE_TIMEOUT_TICKS = 300;

  /**
   * The least delay after a refused connection. A restart takes longer, and attempts would occupy
   * the loop just when a failover needs it.
   */
  private static final long REFUSED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** What a server sends without a ping, while it receives a large frame or holds the input. */
  private static final Pong PROGRESS_REPORT = new Pong(/* viewIndex= */ 0);

  /** Receives the events of every connection. */
  interface Listener {
    void onReady(ServerConnection connection);

    void onMessage(ServerConnection connection, Message message);

    /** See {@link PrefetchingHandler}. */
    default void prefetchMessages(List<Message> messages) {}

    /** The connection is closed, and no current attempt will be answered. */
    void onLoss(ServerConnection connection);
  }

  /** Includes each shard whose {@link ShardRoute} sends here, and any whose route once did. */
  final BitSet routedShards = new BitSet();

  final InputWindow inputWindow = new InputWindow();
  final WriteScheduler writeScheduler;
  final SubscriptionScheduler subscriptionScheduler;
  final LoadShedder writeShedder;
  final LoadShedder readShedder;

  private final ConnectionPool pool;
  private final Address address;
  private final Backoff backoff;
  private final Alarm openAlarm;
  private final PingTimer pingTimer = new PingTimer(inputWindow);
  private @Nullable Connection socket;
  private boolean ready;
  private boolean followed;

  /** Whether the current or next connection passes through another server. */
  private boolean relayed;

  /** The direct connections that closed before a Hello, since the last Hello or relay. */
  private int connectFailureCount;

  private boolean fetchingView;
  private long viewIndexAtOpen;
  private long clockOffsetMillis;

  /** The id in the latest Hello. */
  private int serverId;

  private int ticksSinceHello;
  private @Nullable String failure;
  private boolean incompatible;
  private boolean forbidden;
  private int requestCount;
  private int subscriptionCount;

  /** The socket's count at the latest input. */
  private long receivedBytes;

  private long inputCount;
  private int silentTicks;
  private int idleTicks;

  /** Ticks since a Hello or a Ping was sent without anything arriving, or -1. */
  private int unansweredTicks = -1;

  /** Doubles after each timeout, so that one large message can cross a slow link eventually. */
  private int timeoutTicks = MIN_TIMEOUT_TICKS;

  ServerConnection(ConnectionPool pool, Address address) {
    this.pool = pool;
    this.address = address;
    this.writeScheduler = new WriteScheduler(pool.loop, this);
    this.subscriptionScheduler = new SubscriptionScheduler(pool.loop, this);
    this.writeShedder = new LoadShedder(pool.writeShedders);
    this.readShedder = new LoadShedder(pool.readShedders);
    this.backoff = new Backoff(pool.loop);
    this.openAlarm = new Alarm(pool.loop, this::requestOpen);
  }

  Address getAddress() {
    return address;
  }

  /** Returns whether {@code other} leads to this partition or to a sibling, which fails with it. */
  boolean sharesServerWith(ServerConnection other) {
    return address.withPartition(0).equals(other.address.withPartition(0));
  }

  @Nullable Connection getSocket() {
    return socket;
  }

  boolean isRelayed() {
    return relayed;
  }

  boolean isAwaitingRelay() {
    return relayed && socket != null && !ready;
  }

  boolean isReady() {
    return ready;
  }

  /** Returns whether the connection is ready, and otherwise starts to open it. */
  boolean requestOpen() {
    if (socket == null) {
      if (isBackingOff()) {
        openAlarm.setNoLaterThan(backoff.getRetryNanos());
      } else {
        openAlarm.cancel();
        Address relay = relayed ? pool.findRelay(this) : null;
        relayed = relay != null;
        socket = pool.network.connect(relay == null ? address : relay, pool.tls, this);
        if (relayed) {
          socket.send(new Relay(address));
        }
        socket.send(pool.createHello());
        viewIndexAtOpen = pool.view.getIndex();
        unansweredTicks = 0;
        idleTicks = 0;
      }
    }
    return ready;
  }

  private boolean isBackingOff() {
    return pool.loop.getNanoTime() < backoff.getRetryNanos();
  }

  /**
   * Permits an immediate attempt to connect, because the view shows that the server is alive. An
   * unused relay is given up: the silence that led to it was probably the server's own, and a
   * failure of the relay would otherwise delay this server's shards.
   */
  void resetBackoff() {
    backoff.reset();
    connectFailureCount = 0;
    if (relayed && requestCount == 0 && subscriptionCount == 0) {
      close();
      pool.listener.onLoss(this);
    }
  }

  /** Returns whether the server has just failed, or is late with an answer. */
  boolean isSuspected() {
    return socket == null ? isBackingOff() : unansweredTicks >= SUSPICION_TICKS;
  }

  /** Returns whether the latest attempt to connect failed, or the connection was lost since. */
  boolean hasFailed() {
    return failure != null;
  }

  /** Returns whether that failure was one that reconnecting will not cure. */
  boolean isIncompatible() {
    return incompatible;
  }

  /** Returns the reason with which requests fail while {@link #isIncompatible}. */
  Reason getRejectionReason() {
    return forbidden ? Reason.FORBIDDEN : Reason.INCOMPATIBLE;
  }

  String describeWaitReason() {
    return failure == null ? address + " did not answer" : address + " failed: " + failure;
  }

  /** Returns the number of bytes that the socket has not yet accepted. */
  long getQueuedBytes() {
    return socket == null ? 0 : socket.getQueuedBytes();
  }

  /** Sends a message if the connection is ready. */
  void send(Message message) {
    if (ready) {
      if (message instanceof Ping) {
        pingTimer.recordPing();
      }
      requireNonNull(socket).send(message);
    }
  }

  void startAttempt(Request request, Message attempt) {
    request.connection = this;
    countAttempt(request, 1);
    idleTicks = 0;
    requireNonNull(request.history).sendRequirement(requireNonNull(socket), request.id);
    send(attempt);
  }

  void endAttempt(Request request) {
    request.connection = null;
    countAttempt(request, -1);
  }

  private void countAttempt(Request request, int change) {
    if (request.hasDeadline()) {
      requestCount += change;
    } else {
      subscriptionCount += change;
    }
  }

  /** Sets whether the server should push changes of the view, and fetches those it has. */
  void setFollowed(boolean newFollowed, long viewIndex) {
    followed = newFollowed;
    fetchingView = false;
    fetchView(viewIndex);
  }

  /** Asks for the changes after {@code viewIndex}, unless an earlier fetch is unanswered. */
  void fetchView(long viewIndex) {
    if (ready && !fetchingView) {
      fetchingView = true;
      send(new FetchView(viewIndex, followed));
    }
  }

  /** Returns the server's clock, from its last report and the monotonic time since. */
  long estimateClockMillis() {
    return clockOffsetMillis + TimeUnit.NANOSECONDS.toMillis(pool.loop.getNanoTime());
  }

  void setClockMillis(long clockMillis) {
    clockOffsetMillis += clockMillis - estimateClockMillis();
  }

  @Override
  public void prefetchMessages(List<Message> messages) {
    pool.listener.prefetchMessages(messages);
  }

  @Override
  public void onMessage(Message message) {
    recordInput();
    if (message instanceof Hello hello) {
      handleHello(hello);
    } else if (message instanceof Goodbye goodbye) {
      fail(goodbye.reason(), goodbye.isPermanent());
    } else if (message instanceof Refusal refusal && refusal.requestId() == Refusal.CONNECTION_ID) {
      forbidden = refusal.code() == RefusalCode.FORBIDDEN;
      fail(refusal.message(), /* permanent= */ forbidden);
    } else if (!ready) {
      fail("the first message is not a Hello", /* permanent= */ true);
    } else {
      if (message instanceof ViewUpdate) {
        fetchingView = false;
      } else {
        timeoutTicks = MIN_TIMEOUT_TICKS;
      }
      if (message instanceof Pong) {
        if (!message.equals(PROGRESS_REPORT)) {
          pingTimer.recordPong(pool.loop.getNanoTime());
          writeScheduler.resumeWrites();
        }
        subscriptionScheduler.handlePong();
      }
      pool.listener.onMessage(this, message);
    }
  }

  private void recordInput() {
    receivedBytes = socket == null ? 0 : socket.getReceivedBytes();
    inputCount++;
    silentTicks = 0;
    unansweredTicks = -1;
  }

  private void handleHello(Hello hello) {
    String incompatibility = pool.acceptHello(hello);
    if (incompatibility != null) {
      fail(incompatibility, /* permanent= */ true);
      return;
    }
    if (hello.incarnation() == 0 && pool.view.getShardCount() > 0) {
      // It cannot show yet that it continues the history which this client has seen.
      fail("the server has not registered with the controllers", /* permanent= */ false);
      return;
    }
    if (pool.isOutsideCluster(address, hello)) {
      fail(
          "the server follows none of controllers=" + pool.view.getControllers(),
          /* permanent= */ false);
      return;
    }
    String contradiction =
        hello.history() == null ? null : hello.history().findContradiction(pool.view);
    if (contradiction != null) {
      // A view that has advanced meanwhile may show the successor of the process that responded.
      fail(contradiction, /* permanent= */ pool.view.getIndex() == viewIndexAtOpen);
      return;
    }
    ready = true;
    serverId = (int) hello.id();
    ticksSinceHello = 0;
    connectFailureCount = 0;
    failure = null;
    incompatible = false;
    forbidden = false;
    setClockMillis(hello.clockMillis());
    pool.listener.onReady(this);
  }

  @Override
  public void onDrained() {
    writeScheduler.sendWrites();
  }

  @Override
  public void onClose(boolean refused, String reason) {
    if (refused && !relayed) {
      backoff.raiseDelay(REFUSED_DELAY_NANOS);
    }
    // A relay that cannot reach the server adds nothing to what is known.
    String cause = relayed && failure != null ? failure : reason;
    boolean connectFailed = !ready && !relayed;
    close();
    if (connectFailed && ++connectFailureCount == CONNECT_FAILURES_BEFORE_RELAY) {
      connectFailureCount = 0;
      relayed = true;
    }
    recordFailure(cause, /* permanent= */ false);
  }

  /** Pings a quiet server, and closes a connection that is silent, congested or unused. */
  void handleTick() {
    if (socket == null) {
      return;
    }
    if (ready && socket.getReceivedBytes() != receivedBytes) {
      recordInput(); // A large message is arriving.
    }
    silentTicks++;
    inputWindow.handleTick();
    boolean used = followed || subscriptionCount > 0 || hasRequests();
    idleTicks = used ? 0 : idleTicks + 1;
    long queuedBytes = socket.getQueuedBytes();
    if (queuedBytes > pool.maxQueuedBytes) {
      // Requests that time out free their share of the buffer, but their attempts stay queued.
      fail(
          "queuedBytes=" + queuedBytes + " exceeds " + pool.maxQueuedBytes, /* permanent= */ false);
    } else if (ready && ++ticksSinceHello >= IDENTITY_CHECK_TICKS && reachesWrongServer()) {
      fail("the address leads to " + ServerInfo.formatId(serverId), /* permanent= */ false);
    } else if (unansweredTicks >= 0) {
      checkResponseTimeout();
    } else if (idleTicks >= IDLE_TIMEOUT_TICKS) {
      close();
      pool.listener.onLoss(this);
    } else if ((used || queuedBytes > 0)
        && silentTicks
            >= getDelayTicks()
                + (awaitsResponse() ? REQUEST_PING_TICKS : SUBSCRIPTION_PING_TICKS)) {
      sendPing();
    }
  }

  /**
   * Returns how much later to ping a slow server, and to give it up. A new connection would repeat
   * its requests, and put their outcomes in doubt.
   */
  private int getDelayTicks() {
    return (int) Math.min(2 * inputWindow.getDelayNanos() / TICK_NANOS, MIN_TIMEOUT_TICKS);
  }

  private boolean awaitsResponse() {
    return hasRequests() || getQueuedBytes() > 0;
  }

  /** The attempts that have filled the window may have timed out, while others wait behind it. */
  private boolean hasRequests() {
    return requestCount > 0 || writeScheduler.hasTurns();
  }

  /**
   * Returns whether the server has left a Hello or a Ping without a response for a tick, or has
   * just failed.
   */
  boolean isInDoubt() {
    return socket == null ? openAlarm.isSet() : unansweredTicks > 0;
  }

  /** Tests the connection, unless a test is under way. */
  void sendPing() {
    if (ready && unansweredTicks < 0) {
      unansweredTicks = 0;
      send(new Ping());
    }
  }

  /**
   * Sends a ping that has no timeout, or opens the connection. The result tells whether nothing has
   * arrived since.
   */
  BooleanSupplier startSilenceTest() {
    idleTicks = 0;
    if (requestOpen()) {
      send(new Ping());
    }
    long initialCount = inputCount;
    return () -> inputCount == initialCount;
  }

  /** Updates {@link #getRoundTripNanos} later, unless that is recent. */
  void measureRoundTrip(long nowNanos) {
    if (ready && pingTimer.tryStartMeasurement(nowNanos)) {
      send(new Ping());
    }
  }

  long getRoundTripNanos() {
    return pingTimer.getRoundTripNanos();
  }

  /** Detects a stale DNS answer. The address of a load balancer is in no view, and passes. */
  private boolean reachesWrongServer() {
    ServerInfo reached = pool.view.findServer(serverId);
    return reached != null
        && !fetchingView
        && !reached.location().address().equals(address)
        && pool.view.getServers().stream()
            .anyMatch(server -> server.location().address().equals(address));
  }

  private void checkResponseTimeout() {
    int limitTicks = ready ? timeoutTicks : MIN_TIMEOUT_TICKS;
    // A relay may itself have failed. Only its handshake, which crosses two links, gets longer.
    boolean hasOtherPath = relayed ? ready : pool.findRelay(this) != null;
    if (limitTicks == MIN_TIMEOUT_TICKS && hasOtherPath) {
      limitTicks = RELAY_TIMEOUT_TICKS;
    }
    limitTicks += ready ? getDelayTicks() : 0;
    if (++unansweredTicks >= limitTicks) {
      long silenceMillis = TimeUnit.NANOSECONDS.toMillis(unansweredTicks * TICK_NANOS);
      if (ready) {
        timeoutTicks = Math.min(2 * timeoutTicks, MAX_TIMEOUT_TICKS);
      }
      boolean wasRelayed = relayed;
      close();
      relayed = !wasRelayed;
      recordFailure("no answer for " + silenceMillis + " ms", /* permanent= */ false);
    }
  }

  private void fail(String reason, boolean permanent) {
    close();
    recordFailure(reason, permanent);
  }

  private void recordFailure(String reason, boolean permanent) {
    failure = reason;
    incompatible = permanent;
    backoff.recordFailure();
    pool.listener.onLoss(this);
  }

  /** Closes the socket without telling the listener. */
  void close() {
    openAlarm.cancel();
    if (socket != null) {
      socket.close();
      if (!ready && !relayed) {
        pool.network.rotateAddress(address);
      }
    }
    writeScheduler.clear();
    inputWindow.discardUnreadBytes();
    pingTimer.cancelMeasurement();
    socket = null;
    relayed = false;
    ready = false;
    fetchingView = false;
  }

  @Override
  public String toString() {
    return address.toString();
  }
}
