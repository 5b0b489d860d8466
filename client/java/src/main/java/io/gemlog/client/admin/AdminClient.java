package io.gemlog.client.admin;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.AdminMessage.AcceptLoss;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.AwaitCursorReset;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.ConfirmTime;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.ForceRecovery;
import io.gemlog.protocol.message.AdminMessage.GetStatus;
import io.gemlog.protocol.message.AdminMessage.ImportLoss;
import io.gemlog.protocol.message.AdminMessage.RemoveController;
import io.gemlog.protocol.message.AdminMessage.Reopen;
import io.gemlog.protocol.message.AdminMessage.ReserveEntryNumbers;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.AdminMessage.SetDrainState;
import io.gemlog.protocol.message.AdminMessage.SplitShard;
import io.gemlog.protocol.message.AdminMessage.StatusResult;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.ClientTls;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Administers a cluster. Any thread may call it, and futures complete on its event loop. Each
 * operation retries until its timeout, and fails with {@link AdminException}. An operation that
 * changes something completes with a sentence that describes the result.
 */
public final class AdminClient implements AutoCloseable {
  private final AdminOperation.Context context;
  private final Runnable closer;
  private final Set<AdminOperation<?>> operations = new LinkedHashSet<>();
  private volatile boolean closed;

  /**
   * Creates a client on an existing event loop.
   *
   * @param seeds addresses of controllers or of data servers
   * @param timeout the time limit of each operation
   */
  public AdminClient(EventLoop loop, Network network, List<Address> seeds, Duration timeout) {
    this(loop, network, seeds, "", timeout, null, () -> "", () -> {});
  }

  private AdminClient(
      EventLoop loop,
      Network network,
      List<Address> seeds,
      String clusterId,
      Duration timeout,
      @Nullable ClientTls tls,
      Supplier<String> tokenSupplier,
      Runnable closer) {
    checkArgument(!seeds.isEmpty(), "seeds must hold at least one address");
    this.context =
        new AdminOperation.Context(
            loop,
            network,
            List.copyOf(seeds),
            clusterId,
            new LinkedHashSet<>(),
            timeout,
            tls,
            tokenSupplier);
    this.closer = closer;
  }

  /** Creates a client with a thread of its own, which {@link #close} ends. */
  public static AdminClient connect(List<Address> seeds, Duration timeout) {
    return connect(seeds, "", timeout, null, () -> "");
  }

  /**
   * Creates a client of a cluster with credentials.
   *
   * @param tokenSupplier returns a token with the admin operation. It runs on the client's thread
   *     for each connection
   */
  public static AdminClient connect(
      List<Address> seeds, Duration timeout, ClientTls tls, Supplier<String> tokenSupplier) {
    return connect(seeds, "", timeout, tls, tokenSupplier);
  }

  /**
   * Creates a client that the nodes of another cluster refuse.
   *
   * @param clusterId the expected cluster id, or empty for any
   * @param tls null for a cluster without credentials
   */
  public static AdminClient connect(
      List<Address> seeds,
      String clusterId,
      Duration timeout,
      @Nullable ClientTls tls,
      Supplier<String> tokenSupplier) {
    CompletableFuture<Throwable> failure = new CompletableFuture<>();
    NettyRuntime runtime = new NettyRuntime("gemlog-admin", failure::complete);
    AdminClient client =
        new AdminClient(
            runtime,
            runtime,
            seeds,
            clusterId,
            timeout,
            tls,
            tokenSupplier,
            runtime::closeWithTimeout);
    failure.thenAccept(cause -> client.failOperations("the client failed: " + cause));
    return client;
  }

  /**
   * Forms the controllers' Raft group, which needs all of them, and completes once it has a leader.
   * The shards are placed when {@code serverCount} servers are ready. Repeating it with the same
   * {@code shardCount} changes nothing.
   */
  public CompletableFuture<String> bootstrap(int shardCount, int serverCount) {
    checkArgument(shardCount > 0, "shardCount=%d must be positive", shardCount);
    checkArgument(serverCount > 0, "serverCount=%d must be positive", serverCount);
    return runCommand(new Bootstrap(shardCount, serverCount));
  }

  /** Returns the highest view among the seeds and the controllers. It needs no leader. */
  public CompletableFuture<ClusterView> getView() {
    return startOperation(operation -> operation.fetchView(operation.future::complete));
  }

  /**
   * Returns the leader's status. Without a leader, the failure says what each controller awaits.
   */
  public CompletableFuture<ClusterStatus> getStatus() {
    return startOperation(
        operation ->
            operation.callLeader(
                new GetStatus(),
                reply -> operation.future.complete(((StatusResult) reply).status())));
  }

  /** Returns the status, with the measurements of each live server that answers. */
  public CompletableFuture<ClusterReport> getReport() {
    return getStatus()
        .thenCompose(status -> startOperation(operation -> addStatistics(operation, status)));
  }

  private static void addStatistics(AdminOperation<ClusterReport> operation, ClusterStatus status) {
    operation.exchangeMessages(
        getLiveAddresses(status),
        new FetchStatistics(1),
        reply -> false,
        result ->
            operation.future.complete(
                ClusterReport.of(
                    status,
                    result.getReplies(StatisticsResult.class).stream()
                        .map(StatisticsResult::statistics)
                        .toList())));
  }

  /**
   * Returns the servers' own measurements, which needs no leader. The report has no controllers,
   * degraded shards or reconfigurations, and counts the shards whose primary answers as serving.
   */
  public CompletableFuture<ClusterReport> getLeaderlessReport() {
    return startOperation(LeaderlessStatus::fetchReport);
  }

  /** Has the primary of {@code log} observe it for a second. It needs no leader. */
  public CompletableFuture<LogDiagnosis> diagnoseLog(LogName log) {
    return startOperation(operation -> LogDiagnosis.start(operation, log));
  }

  /** Returns the operations on revocations, quotas and prefixes. */
  public TenantAdmin getTenants() {
    return new TenantAdmin(this, context.timeout());
  }

  /** Starts to move a server's primaries and replicas to other servers. */
  public CompletableFuture<String> drain(int serverId) {
    return runCommand(new SetDrainState(serverId, DrainState.DRAINING));
  }

  /** Returns a draining or decommissioned server to service. */
  public CompletableFuture<String> undrain(int serverId) {
    return runCommand(new SetDrainState(serverId, DrainState.ACTIVE));
  }

  /** Drains a server, and completes once no shard needs it. Draining continues after a timeout. */
  public CompletableFuture<String> decommission(int serverId) {
    return runCommand(new SetDrainState(serverId, DrainState.DECOMMISSIONED));
  }

  /**
   * Completes once the files of these servers hold no entry that was trimmed or deleted before the
   * call, and no replica that has moved away. It waits for a server that is down. The servers
   * continue after {@code timeout}.
   */
  public CompletableFuture<String> eraseRemovedData(List<Integer> serverIds, Duration timeout) {
    return startOperation(
        timeout,
        operation ->
            operation.fetchView(view -> Erasure.start(operation, context.loop(), view, serverIds)));
  }

  /** Declares that the disk of a stopped server is lost for good. */
  public CompletableFuture<String> declareLost(int serverId) {
    return startOperation(
        operation ->
            operation.fetchView(
                view -> {
                  ServerInfo server = view.findServer(serverId);
                  if (server == null) {
                    operation.fail(ServerInfo.formatId(serverId) + " has never registered", false);
                  } else {
                    sendCommand(operation, new DeclareLost(server.toMember()));
                  }
                }));
  }

  /**
   * Lets a shard that may have lost entries reopen with every surviving entry, and with its logs
   * sealed. It is refused unless the shard's recovery has failed.
   */
  public CompletableFuture<String> salvage(int shard) {
    return runShardCommand(shard, (view, current) -> new Salvage(shard, current.version()));
  }

  /**
   * Confirms that the surviving disks of a shard were not restored to an earlier state, and missed
   * no append to a server that a forced recovery declared lost. It is refused unless the status
   * advises it.
   */
  public CompletableFuture<String> reopen(int shard) {
    return runShardCommand(shard, (view, current) -> new Reopen(shard, current.version()));
  }

  /**
   * Returns the names of a salvaged shard to service, and lets its servers discard the entries that
   * a recovery has left out.
   */
  public CompletableFuture<String> acceptLoss(int shard) {
    return runShardCommand(
        shard,
        (view, current) -> new AcceptLoss(shard, current.recoveries().getLatestPoint().epoch()));
  }

  /**
   * Gives the upper half of the names of {@code shard} to a new shard on the same servers, once it
   * is at full strength. It is refused while Java clients of release 0.2.0 are in use, unless
   * {@code refusesOldClients}. After any split, the servers refuse those clients.
   */
  public CompletableFuture<String> split(int shard, boolean refusesOldClients) {
    return runShardCommand(
        shard,
        (view, current) ->
            new SplitShard(shard, view.getShardMap().getRangeVersion(shard), refusesOldClients));
  }

  /**
   * Must precede an import of numbers up to {@code lastEntryNumber}. A shard that loses the
   * imported log could otherwise issue them again after {@link #acceptLoss}.
   */
  public CompletableFuture<String> reserveEntryNumbers(long lastEntryNumber) {
    return runCommand(new ReserveEntryNumbers(lastEntryNumber));
  }

  /**
   * Makes a cluster that is being restored refuse the entry numbers that applications have stored.
   */
  public CompletableFuture<String> requireCursorReset() {
    return runCommand(new AwaitCursorReset(true));
  }

  /** Ends {@link #requireCursorReset}. */
  public CompletableFuture<String> confirmCursorReset() {
    return runCommand(new AwaitCursorReset(false));
  }

  /**
   * Follows the import of a shard whose loss was accepted. The unused names of {@code shard} then
   * count as deleted, with {@code lastEntryNumber} or a higher one.
   */
  public CompletableFuture<String> importLoss(int shard, long lastEntryNumber) {
    checkArgument(shard >= 0, "shard=%d must not be negative", shard);
    return runCommand(new ImportLoss(shard, lastEntryNumber));
  }

  /**
   * States that {@code time} has been reached, and so lets the logs that are due by then expire. It
   * is refused if the nodes' clocks are behind it. If they agree with it, it also replaces a stored
   * time that is ahead.
   */
  public CompletableFuture<String> confirmTime(Instant time) {
    return startOperation(
        operation ->
            operation.fetchView(
                view ->
                    ClusterTime.fetch(
                        operation,
                        view,
                        nodes ->
                            sendCommand(
                                operation,
                                new ConfirmTime(
                                    time.toEpochMilli(),
                                    nodes.wallMillis(),
                                    view.getMetadata().reachedTimeMillis())))));
  }

  private CompletableFuture<String> runShardCommand(
      int shard, BiFunction<ClusterView, ShardConfiguration, AdminMessage> createRequest) {
    return startOperation(
        operation ->
            operation.fetchView(
                view -> {
                  if (shard < 0 || shard >= view.getShardCount()) {
                    operation.fail(
                        "shard=" + shard + " is outside shardCount=" + view.getShardCount(), false);
                  } else {
                    operation.callLeader(
                        createRequest.apply(view, view.getShard(shard)),
                        reply -> awaitPrimary(operation, shard, ((AdminResult) reply).text()));
                  }
                }));
  }

  /** Completes with {@code result} once the shard has a primary that knows the latest view. */
  private static void awaitPrimary(AdminOperation<String> operation, int shard, String result) {
    Runnable retry = () -> operation.retryStep(() -> awaitPrimary(operation, shard, result));
    operation.fetchView(
        view -> {
          // A restarting controller has no view yet.
          if (shard >= view.getShardCount() || view.getShard(shard).isFenced()) {
            retry.run();
            return;
          }
          ShardConfiguration current = view.getShard(shard);
          operation.exchangeMessages(
              List.of(view.getServer(current.getPrimary().serverId()).location().address()),
              new Ping(),
              reply -> false,
              exchange -> {
                if (exchange.getReplies(Pong.class).stream()
                    .anyMatch(pong -> pong.viewIndex() >= view.getIndex())) {
                  operation.future.complete(result);
                } else {
                  retry.run();
                }
              });
        });
  }

  private static List<Address> getLiveAddresses(ClusterStatus status) {
    return status.servers().stream()
        .filter(ClusterStatus.ServerStatus::live)
        .map(server -> server.info().location())
        .flatMap(
            location ->
                IntStream.range(0, location.partitionCount())
                    .mapToObj(location.address()::withPartition))
        .toList();
  }

  /** Removes a stopped controller from the group, which keeps at least three. */
  public CompletableFuture<String> removeController(int controllerId) {
    checkArgument(controllerId >= 0, "controllerId=%d must not be negative", controllerId);
    return runCommand(new RemoveController(controllerId));
  }

  /**
   * Overrides the controllers' wait for missing peers: the reachable ones form a new group, which
   * starts from the highest view of the servers. It waits for every server that has a replica.
   */
  public CompletableFuture<String> forceRecovery() {
    return forceRecovery(List.of());
  }

  /**
   * Does the same without the stopped {@code lostServerIds}, and declares their disks lost. Their
   * shards then wait for {@link #reopen} or {@link #salvage}.
   */
  public CompletableFuture<String> forceRecovery(List<Integer> lostServerIds) {
    lostServerIds.forEach(id -> checkArgument(id >= 0, "serverId=%d must not be negative", id));
    return runCommand(new ForceRecovery(List.copyOf(lostServerIds)));
  }

  /** Fails the pending operations. */
  @Override
  public void close() {
    closed = true;
    context.loop().execute(() -> failOperations("the client is closed"));
    closer.run();
  }

  private void failOperations(String reason) {
    closed = true;
    List.copyOf(operations).forEach(operation -> operation.fail(reason, true));
  }

  private CompletableFuture<String> runCommand(AdminMessage request) {
    return startOperation(operation -> sendCommand(operation, request));
  }

  private static void sendCommand(AdminOperation<String> operation, AdminMessage request) {
    operation.callLeader(request, reply -> operation.future.complete(((AdminResult) reply).text()));
  }

  private <T> CompletableFuture<T> startOperation(Consumer<AdminOperation<T>> firstStep) {
    return startOperation(context.timeout(), firstStep);
  }

  <T> CompletableFuture<T> startOperation(Duration timeout, Consumer<AdminOperation<T>> firstStep) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new AdminException("the client is closed", false, false));
    }
    AdminOperation<T> operation = new AdminOperation<>(context.withTimeout(timeout));
    context
        .loop()
        .execute(
            () -> {
              operations.removeIf(earlier -> earlier.future.isDone());
              operations.add(operation);
              context.loop().schedule(timeout.toNanos(), operation::expire);
              firstStep.accept(operation);
            });
    return operation.future;
  }
}
