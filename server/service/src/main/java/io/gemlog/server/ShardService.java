package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.replication.PrimaryListener;
import io.gemlog.replication.ReadCallback;
import io.gemlog.runtime.FairQueue;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Serves the writes, reads and subscriptions of one {@link Primary}. Owned by the loop. */
final class ShardService implements PrimaryListener {
  /**
   * Requests wait this many ticks for a starting primary or for capacity. Their clients then retry.
   */
  static final int MAX_WAIT_TICKS = 5;

  private static final int MAX_DEFERRED_REQUESTS = 1 << 14;

  /** Beyond this many subscriptions to one log, the backups take their share of the clients. */
  private static final int MAX_UNSHARED_SUBSCRIPTIONS = 256;

  /** What a subscription that awaits its confirmation retains, even if it has been cancelled. */
  private static final int CONFIRMATION_BYTES = 1024;

  private record CommitWaiter(long sequence, Consumer<Boolean> callback) {}

  private final ShardServices services;
  private final Primary primary;
  private final SealedLogs sealedLogs;
  private final WriteQueues writes;
  private final ShardFeeds feeds;

  /** The reads and subscriptions that arrived while the primary was starting. */
  private final Queue<Runnable> earlyRequests = new ArrayDeque<>(0);

  private final FairQueue dueRequests;
  private final Queue<CommitWaiter> commitWaiters = new ArrayDeque<>(0);

  /** Null unless the primary is {@link Primary.State#SERVING}. */
  private @Nullable WriteExecutor executor;

  /** Null until a consumer of the change feed waits here. */
  private @Nullable ChangeWatches changeWatches;

  private int tickCount;
  private boolean backupsServe;

  ShardService(ShardServices services, Primary primary) {
    this.services = services;
    this.primary = primary;
    this.feeds =
        new ShardFeeds(
            services, primary.getStorage(), primary.getConfiguration(), primary::getHistoryMark);
    this.sealedLogs = feeds.sealedLogs;
    this.writes = new WriteQueues(services, primary, () -> executor);
    this.dueRequests = new FairQueue(services.loop);
  }

  /**
   * Returns whether the storage shows everything ever committed to the logs that are not
   * {@linkplain #findReadDelay delayed}.
   */
  boolean isReadable() {
    return primary.getState() == Primary.State.SERVING
        || primary.getState() == Primary.State.READ_ONLY;
  }

  Primary getPrimary() {
    return primary;
  }

  /** Returns why a write is waiting in a queue, or null. */
  @Nullable String findQueueDelay() {
    return writes.findQueueDelay();
  }

  int countSubscriptions(LogName name) {
    return feeds.countSubscriptions(name);
  }

  ShardStorage getStorage() {
    return primary.getStorage();
  }

  ShardLineage getLineage() {
    return primary.getConfiguration().recoveries().lineage();
  }

  /** Returns a lineage that lists {@code branchId} if any does, or null while it is fetched. */
  @Nullable ShardLineage findLineage(long branchId) {
    return services.recoveryArchive.findLineage(primary.getConfiguration().shard(), branchId);
  }

  HistoryMark getHistoryMark() {
    return primary.getHistoryMark();
  }

  int getShard() {
    return primary.getConfiguration().shard();
  }

  ChangeWatches getChangeWatches() {
    if (changeWatches == null) {
      changeWatches = new ChangeWatches(services.loop, primary::getHistoryMark);
    }
    return changeWatches;
  }

  String createExpiryProof(LogProperties properties) {
    return services.network.createExpiryProof(properties);
  }

  SealedLogs getSealedLogs() {
    return sealedLogs;
  }

  /** Responds to a valid {@code write}, now or later. */
  void submitWrite(ClientSession session, Write write) {
    primary.activate();
    writes.submitWrite(session, write);
  }

  /** Calls {@code read} back once it is certain that no other primary had taken over before now. */
  void confirmRead(ReadCallback read) {
    if (isStarting()) {
      deferConfirmation(read);
    } else {
      startConfirmation(read);
    }
  }

  /** Inline, the lambda's first use would discard the compiled read path during a failover. */
  private void deferConfirmation(ReadCallback read) {
    deferRequest(() -> startConfirmation(read));
  }

  private void startConfirmation(ReadCallback read) {
    if (isReadable()) {
      services.metrics.add(Metric.READS_TOTAL, 1);
      primary.confirmRead(read);
    } else {
      read.onAborted();
    }
  }

  /**
   * Starts a valid {@code request} later, so that the thousands which follow a failover delay no
   * write.
   */
  void submitSubscription(ClientSession session, Subscribe request) {
    Subscription subscription = session.getSubscriptions().addSubscription(feeds, request);
    LogName name = request.name();
    boolean acceptsBackup = request.source() == Subscribe.Source.ANY;
    if (subscription == null) {
      return;
    }
    Runnable start = () -> startSubscription(subscription, name, acceptsBackup);
    if (subscription.isConditional()
        || (subscription.isUnbound()
            && subscription.needsCurrentState(sealedLogs.getLogState(name)))) {
      confirmSubscription(subscription, () -> deferRequest(start));
    } else {
      deferRequest(start);
    }
  }

  /**
   * The test of a condition or the choice of a log is a read, which a deposed primary must not
   * answer.
   */
  private void confirmSubscription(Subscription subscription, Runnable start) {
    QueryScheduler queries = subscription.getSession().getQueries();
    if (!queries.admitQuery(CONFIRMATION_BYTES)) {
      subscription.endWithRefusal(
          RefusalCode.UNAVAILABLE, 0, queries.describeRefusal(CONFIRMATION_BYTES));
      return;
    }
    confirmRead(
        new ReadCallback() {
          @Override
          public void onConfirmed() {
            queries.releaseQuery(CONFIRMATION_BYTES);
            start.run();
          }

          @Override
          public void onAborted() {
            queries.releaseQuery(CONFIRMATION_BYTES);
            subscription.endWithRedirect();
          }
        });
  }

  private void startSubscription(Subscription subscription, LogName name, boolean acceptsBackup) {
    if (!isReadable()) {
      subscription.endWithRedirect();
      return;
    }
    if (!getStorage().tryLoadLogState(name)) {
      subscription.endAsUnreadable();
      return;
    }
    LogState state = sealedLogs.getLogState(name);
    String delay = findReadDelay(name, state, /* resetTtl= */ false);
    List<Member> members = primary.getConfiguration().members();
    int memberIndex = Math.floorMod(subscription.getSession().getClientId(), members.size());
    if (delay != null) {
      subscription.endWithRefusal(RefusalCode.UNAVAILABLE, 0, delay);
      return;
    }
    subscription.bindToLog(state);
    if (acceptsBackup
        && memberIndex > 0
        && feeds.countSubscriptions(name) >= MAX_UNSHARED_SUBSCRIPTIONS
        && !subscription.isTrimmedIn(state)) {
      backupsServe = true;
      primary.sendCommitPoint();
      subscription.endWithRefusal(
          RefusalCode.USE_BACKUP,
          members.get(memberIndex).serverId(),
          "the log has many subscribers");
    } else {
      subscription.start();
    }
  }

  /**
   * Runs {@code request} once the primary has started, so that a client's first attempt after a
   * failover succeeds.
   */
  private void deferRequest(Runnable request) {
    if (earlyRequests.size() + dueRequests.getStepCount() >= MAX_DEFERRED_REQUESTS) {
      request.run();
    } else if (isStarting()) {
      earlyRequests.add(request);
    } else {
      dueRequests.addStep(request);
    }
  }

  private void releaseEarlyRequests() {
    earlyRequests.forEach(dueRequests::addStep);
    earlyRequests.clear();
  }

  private boolean isStarting() {
    return primary.getState() == Primary.State.STARTING && tickCount < MAX_WAIT_TICKS;
  }

  /**
   * Notes a read of a log in the committed {@code state}, while {@link #isReadable}. Returns why
   * the read must be repeated later, or null.
   */
  @Nullable String findReadDelay(LogName name, LogState state, boolean resetTtl) {
    if (executor == null) {
      // No TTL runs until the primary serves.
      return primary.getUndecidedLogs().contains(name)
              || LogExpiry.getNanosUntilExpiryTime(state, services.clock) <= 0
              || (resetTtl
                  && !sealedLogs.isSealed(name)
                  && !TtlRecorder.coversRead(getStorage(), name, state))
          ? primary.findAppendDelay()
          : null;
    }
    return LifecycleProperties.needsTimer(state) && !sealedLogs.isSealed(name)
        ? executor.getTail().findReadDelay(name, resetTtl)
        : null;
  }

  /**
   * Passes true to {@code callback} once the pending records have committed, or false if the shard
   * stalls or this primary stops first, or if there are none.
   */
  void awaitCommits(Consumer<Boolean> callback) {
    if (executor == null || getStorage().getLastSequence() == getStorage().getCommitSequence()) {
      callback.accept(false);
    } else {
      commitWaiters.add(new CommitWaiter(getStorage().getLastSequence(), callback));
    }
  }

  private void failCommitWaiters() {
    while (!commitWaiters.isEmpty()) {
      commitWaiters.remove().callback().accept(false);
    }
  }

  /** Returns why a listing must be repeated later, or null. */
  @Nullable String findListingDelay() {
    return primary.getUndecidedLogs().isEmpty() ? null : primary.findAppendDelay();
  }

  @Override
  public void onStateChanged(Primary.State state) {
    if (state == Primary.State.SERVING) {
      executor = new WriteExecutor(services, primary, sealedLogs, writes::getCreditBytes);
    } else if (state == Primary.State.STOPPED) {
      stopRequests();
    }
    writes.resumeWrites();
    releaseEarlyRequests();
  }

  private void stopRequests() {
    services.removeService(primary.getConfiguration().shard());
    if (executor != null) {
      executor.interruptWrites();
      executor = null;
    }
    failCommitWaiters();
    writes.redirectWrites();
    feeds.onStopped();
    if (changeWatches != null) {
      changeWatches.onStopped();
    }
  }

  @Override
  public void onCommit(LogChange change) {
    feeds.onPrimaryCommit(change);
    if (changeWatches != null) {
      changeWatches.onCommit(change.name());
    }
  }

  @Override
  public void onCommitsFinished() {
    requireNonNull(executor).sendCommittedResponses();
    while (!commitWaiters.isEmpty()
        && commitWaiters.element().sequence() <= getStorage().getCommitSequence()) {
      commitWaiters.remove().callback().accept(true);
    }
    if (backupsServe) {
      primary.sendCommitPoint();
    }
    writes.resumeWrites();
  }

  @Override
  public void onTick(long nowNanos) {
    if (isStarting() && ++tickCount == MAX_WAIT_TICKS) {
      releaseEarlyRequests();
    }
    writes.onTick();
    if (!commitWaiters.isEmpty() && primary.isStalled()) {
      failCommitWaiters();
    }
    if (executor != null) {
      executor.getResponses().onTick();
      executor.expireHeldWrites(nowNanos);
    }
    if (executor != null && !primary.getConfiguration().isSealed()) {
      executor.getSessionLimits().expireSessions(nowNanos);
      executor.getTail().expireLogs(nowNanos);
    }
  }

  @Override
  public boolean hasTickWork() {
    return writes.hasWaitingWrites()
        || !commitWaiters.isEmpty()
        || getStorage().hasExpiringLogs()
        || (executor != null && executor.hasTickWork());
  }

  @Override
  public void onActivated() {
    if (executor != null) {
      executor.getSessionLimits().advanceClock(services.loop.getNanoTime());
      executor.getTail().resumeClock();
    }
  }
}
