package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.RulesIndex;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client's state machine. Requests enter through the {@link Inbox}; everything after that runs
 * on the event loop, and takes time and randomness from it alone.
 */
final class ClientEngine implements ServerConnection.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientEngine.class);
  private static final String CLOSE_MESSAGE = "the client is closed";

  /** A request that survives this many ticks suggests that the followed servers are stale. */
  private static final int STALL_TICKS = 5;

  /**
   * Each fetch repeats all changes that the client lacks. After the loss of a zone, every server
   * would send it the whole view. See journal/zone-loss.md.
   */
  private static final int MAX_VIEW_FETCHES = 3;

  final EventLoop loop;
  final ClientOptions options;
  final Inbox inbox;
  final Router router;
  final RequestTimer timer;
  final CallOrder callOrder;
  final ForkBacklog<ForkWrite> forkBacklog = new ForkBacklog<>();

  /** Set before the first request. */
  ClusterObserver observer = (delta, tester) -> {};

  /** Null unless this is a gateway's client. Set before the first request. */
  @Nullable LongConsumer rulesIndexListener;

  private final ClusterView view = new ClusterView();
  private final RequestTable table = new RequestTable();
  private final ConnectionPool pool;
  private final ViewFollower follower;
  private final Coalescer coalescer;
  private final Alarm tickAlarm;

  /** Those with an unanswered fetch, which counts for at most {@link #STALL_TICKS}. */
  private final List<ServerConnection> fetchingConnections = new ArrayList<>();

  private @Nullable ServerConnection latestReadyConnection;
  private long tickCount;
  private boolean stalled;
  private @Nullable String closeMessage;

  ClientEngine(EventLoop loop, Network network, ClientOptions options) {
    this.loop = loop;
    this.options = options;
    this.pool = new ConnectionPool(loop, network, options, view, this);
    this.router = new Router(pool, view, table, options.mayHaveForeignCursors());
    this.follower = new ViewFollower(pool, view, options.bootstrapAddresses());

    this.coalescer = new Coalescer(loop);
    this.tickAlarm = new Alarm(loop, this::handleTick);
    this.inbox = new Inbox(loop, options, router, this::startRequest);
    this.callOrder = new CallOrder(inbox, router);
    this.timer = new RequestTimer(loop, router, callOrder, this::describeWaitReason);
  }

  /** Returns the id of the cluster that has answered. Only the loop may call this. */
  String getClusterId() {
    return pool.getClusterId();
  }

  /** Only the loop may call this. */
  long estimateClockMillis() {
    return latestReadyConnection == null
        ? loop.getClockMillis()
        : latestReadyConnection.estimateClockMillis();
  }

  private void startRequest(Request request) {
    if (closeMessage != null) {
      request.abort(Reason.CLOSED, closeMessage);
      return;
    }
    if (!tickAlarm.isSet()) {
      handleTick();
    }
    callOrder.addRequest(request);
    if (request instanceof Subscription subscription) {
      subscription.start();
    } else if (request instanceof FeedSubscription feed) {
      feed.start();
    } else if (request.hasDeadline()) {
      timer.watchDeadline(request.deadlineNanos);
      coalescer.onRequestStarted(request);
    }
  }

  private void handleTick() {
    tickAlarm.setNoLaterThan(loop.getNanoTime() + ServerConnection.TICK_NANOS);
    pool.handleTick();
    follower.handleTick();
    if (++tickCount % STALL_TICKS == 0) {
      fetchingConnections.clear();
      if (inbox.hasTimedRequests()) {
        rotateIfStalled();
      }
    }
  }

  private void rotateIfStalled() {
    stalled = false;
    router.forEachTimedList(
        list -> {
          Request oldest = list.getFirst();
          if (oldest != null) {
            stalled |= oldest.seenByStallCheck;
            oldest.seenByStallCheck = true;
          }
        });
    if (stalled) {
      follower.rotateServers();
    }
  }

  private String describeWaitReason(Request request) {
    String holdReason = callOrder.findWaitReason(request);
    if (holdReason != null) {
      return holdReason;
    }
    return request.queue == null
        ? follower.describeWaitReason()
        : request.queue.describeWaitReason();
  }

  @Override
  public void onReady(ServerConnection connection) {
    latestReadyConnection = connection;
    if (rulesIndexListener != null) {
      connection.send(new RulesIndex(0));
    }
    follower.handleReady(connection);
    router.handleReady(connection);
  }

  @Override
  public void prefetchMessages(List<Message> messages) {
    table.prefetchRequests(messages);
  }

  @Override
  public void onMessage(ServerConnection connection, Message message) {
    if (message instanceof ClientMessage answer) {
      table.dispatchResponse(connection, answer);
      coalescer.onAnswerHandled();
      if (answer instanceof Refusal refusal && refusal.code() == RefusalCode.NOT_PRIMARY) {
        fetchViewIfBehind(connection, refusal.value());
      }
    } else if (message instanceof PresenceMessage presence) {
      table.dispatchPresence(presence);
    } else if (message instanceof Pong pong) {
      fetchViewIfBehind(connection, pong.viewIndex());
    } else if (message instanceof RulesIndex rules && rulesIndexListener != null) {
      rulesIndexListener.accept(rules.viewIndex());
    } else if (message instanceof ViewUpdate update) {
      fetchingConnections.remove(connection);
      applyDelta(update.delta());
      if (update.delta().index() > view.getIndex()) {
        connection.fetchView(view.getIndex());
      }
    }
  }

  private void fetchViewIfBehind(ServerConnection connection, long serverViewIndex) {
    if (serverViewIndex > view.getIndex()
        && fetchingConnections.size() < MAX_VIEW_FETCHES
        && !fetchingConnections.contains(connection)) {
      fetchingConnections.add(connection);
      connection.fetchView(view.getIndex());
    }
  }

  private void applyDelta(ClusterDelta delta) {
    boolean bootstrapping = view.getShardCount() == 0;
    if (view.applyDelta(delta)) {
      router.handleViewChange(delta);
      observer.handleViewChange(delta, this::startSilenceTest);
      if (bootstrapping && view.getShardCount() > 0) {
        follower.leaveBootstrap();
      }
    }
  }

  private BooleanSupplier startSilenceTest(int serverId) {
    ServerInfo server = view.findServer(serverId);
    return server == null || closeMessage != null
        ? () -> false
        : pool.getConnection(server.location().address()).startSilenceTest();
  }

  @Override
  public void onLoss(ServerConnection connection) {
    if (connection.hasFailed()) {
      LOGGER.debug("The connection to {}", connection.describeWaitReason());
    }
    fetchingConnections.remove(connection);
    router.handleLoss(connection);
    Reason rejection = view.getShardCount() == 0 ? follower.findBootstrapRejection() : null;
    if (rejection != null) {
      router.abortRequests(rejection, follower.describeWaitReason());
    }
    follower.handleLoss(connection);
  }

  /** Any thread may call this. */
  void close() {
    inbox.close(CLOSE_MESSAGE);
    loop.execute(() -> stop(CLOSE_MESSAGE));
  }

  /** Fails everything after {@code cause} has stopped the loop, on the loop's thread. */
  void abort(Throwable cause) {
    LOGGER.error("The client's event loop failed", cause);
    String message = "the client's event loop failed: " + cause;
    inbox.close(message);
    stop(message);
  }

  private void stop(String message) {
    closeMessage = message;
    tickAlarm.cancel();
    callOrder.forEachList(list -> list.forEach(held -> held.abort(Reason.CLOSED, message)));
    router.abortRequests(Reason.CLOSED, message);
    inbox.drainRequests();
    pool.close();
  }
}
