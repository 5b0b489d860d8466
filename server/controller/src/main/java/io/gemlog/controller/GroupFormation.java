package io.gemlog.controller;

import static io.gemlog.protocol.cluster.ClusterView.GENERATION_STEP;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.AdoptionRules;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.AdminMessage.ForceRecovery;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.runtime.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Forms a Raft group on an operator's request: the first one at bootstrap, and a new generation in
 * a forced recovery. Every controller gets the request, and one acts on it. Its answer is to retry,
 * until the new group's leader confirms the result. Owned by the event loop.
 */
final class GroupFormation {
  /** A forced recovery starts only after this long without a leader. */
  private static final long MIN_LEADERLESS_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long VIEW_COLLECTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Without a leader the servers keep reconnecting, so a single request may reach none. */
  private static final long VIEW_REQUEST_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long FENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long FENCE_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps generations apart that two controllers form at the same time. */
  private static final int MAX_DISTINCT_COORDINATORS = 256;

  private final EventLoop loop;
  private final RaftGroup group;

  private final Consumer<Message> serverBroadcast;
  private @Nullable ViewCollection collection;

  /** Whether the servers are storing the next generation, before its group may exist. */
  private boolean fencing;

  /** Why the latest attempt at a forced recovery formed no group, or null. */
  private @Nullable String blockingReason;

  GroupFormation(EventLoop loop, RaftGroup group, Consumer<Message> serverBroadcast) {
    this.loop = loop;
    this.group = group;

    this.serverBroadcast = serverBroadcast;
  }

  /** Handles a bootstrap request on a controller that is not the leader. */
  AdminResult handleBootstrap(Bootstrap request) {
    if (request.shardCount() < 1 || request.shardCount() > Limits.MAX_SHARD_COUNT) {
      return AdminResult.ofRefusal(
          "shardCount=%d is outside the range 1 to %d"
              .formatted(request.shardCount(), Limits.MAX_SHARD_COUNT));
    }
    List<ProbeResult> controllers = group.getRespondingControllers();
    if (controllers.stream().anyMatch(ProbeResult::hasLog)) {
      return AdminResult.ofRetry(group.describeRole());
    }
    if (!group.getSilentAddresses().isEmpty()) {
      return AdminResult.ofRetry(
          "bootstrap needs all controllers, and is missing " + group.getSilentAddresses());
    }
    if (controllers.stream().map(result -> result.sender().id()).distinct().count()
        < controllers.size()) {
      return AdminResult.ofRefusal(
          "two controllers have the same id: "
              + controllers.stream().map(ProbeResult::sender).toList());
    }
    if (isCoordinator(controllers)) {
      ClusterMetadata metadata = ClusterMetadata.ofNewCluster(loop.getRandom());
      group.formGroup(
          0,
          ByteWriter.encode(
              ClusterState.createInitial(request, metadata, getAddresses(controllers))::writeTo));
    }
    return AdminResult.ofRetry("forming the group");
  }

  /**
   * Handles a request to force recovery on a controller that is not a working leader.
   *
   * @param rolledBack whether this is the leader of a log that is behind the servers
   */
  AdminResult handleForceRecovery(ForceRecovery request, boolean rolledBack) {
    boolean responsible =
        rolledBack
            || (group.getLeaderlessNanos() >= MIN_LEADERLESS_NANOS
                && isCoordinator(group.getRespondingControllers()));
    if (responsible && collection == null && !fencing) {
      collection = new ViewCollection(replayLog().getState().getView(), request.lostServerIds());
      requestViews();
      loop.schedule(VIEW_COLLECTION_NANOS, () -> finishCollection(rolledBack));
    }
    return AdminResult.ofRetry(
        responsible
            ? requireNonNullElse(blockingReason, "collecting the servers' views")
            : group.describeRole());
  }

  private ConfigurationLog replayLog() {
    ConfigurationLog log = new ConfigurationLog(() -> {});
    group.replayLog(log);
    return log;
  }

  private void requestViews() {
    if (collection != null) {
      serverBroadcast.accept(new FetchView(collection.getCollectedIndex(), false));
      loop.schedule(VIEW_REQUEST_INTERVAL_NANOS, this::requestViews);
    }
  }

  /** Takes the part of its view that a server sent; see {@link ViewCollection#addView}. */
  void handleView(int serverId, ClusterDelta view, long diskIncarnation) {
    if (collection != null) {
      collection.addView(serverId, view, diskIncarnation);
    }
  }

  private boolean isRecoveryNeeded(boolean rolledBack) {
    return rolledBack || group.getLeaderlessNanos() >= MIN_LEADERLESS_NANOS;
  }

  private void finishCollection(boolean rolledBack) {
    ViewCollection views = requireNonNull(collection);
    collection = null;
    ClusterView adopted = views.selectLatestView();
    blockingReason =
        Math.max(adopted.getShardCount(), replayLog().getState().getInitialShardCount()) == 0
            ? "no controller and no connected server has a view: start the servers"
            : views.findBlockingReason();
    if (!isRecoveryNeeded(rolledBack) || blockingReason != null) {
      return;
    }
    long highestUsed = Math.max(adopted.getIndex(), group.getArbiterDirectory().getHighestTerm());
    long generation =
        (highestUsed / GENERATION_STEP + 1) * GENERATION_STEP
            + group.getRespondingControllers().getFirst().sender().id()
                % MAX_DISTINCT_COORDINATORS
                * (GENERATION_STEP / MAX_DISTINCT_COORDINATORS);
    fenceEarlierGenerations(
        generation,
        views.selectServerIdsToFence(),
        loop.getNanoTime() + FENCE_TIMEOUT_NANOS,
        () -> {
          if (isRecoveryNeeded(rolledBack)) {
            formNextGeneration(views, generation);
          }
        });
  }

  /**
   * Runs {@code onFenced} once {@code generation} is durable on all of {@code pendingServerIds}.
   * Otherwise the missing controllers could continue after a power cut, and this one would replace
   * their decisions when it returns.
   */
  private void fenceEarlierGenerations(
      long generation, Set<Integer> pendingServerIds, long deadlineNanos, Runnable onFenced) {
    pendingServerIds.removeIf(
        serverId -> group.getArbiterDirectory().tryRecordGeneration(serverId, generation));
    fencing = !pendingServerIds.isEmpty() && loop.getNanoTime() < deadlineNanos;
    if (fencing) {
      loop.schedule(
          FENCE_POLL_INTERVAL_NANOS,
          () -> fenceEarlierGenerations(generation, pendingServerIds, deadlineNanos, onFenced));
    } else if (pendingServerIds.isEmpty()) {
      onFenced.run();
    } else {
      blockingReason =
          "%s did not store the new generation: check their processes and disks"
              .formatted(ViewCollection.formatIds(pendingServerIds.stream()));
    }
  }

  private void formNextGeneration(ViewCollection views, long generation) {
    ClusterView adopted = views.selectLatestView();
    ClusterState logState = replayLog().getState();
    ClusterState state =
        logState.adoptView(
            adopted.getDeltaAfter(0),
            generation,
            getAddresses(group.getRespondingControllers()),
            loop.getClockMillis());
    Set<Integer> runningServerIds = new HashSet<>(views.getRunningServerIds());
    runningServerIds.removeAll(
        AdoptionRules.repeatRegistrations(state, logState.getView(), runningServerIds));
    AdoptionRules.fenceUncertainShards(state, logState, runningServerIds, views.getLostServerIds());
    group.formGroup(generation, ByteWriter.encode(state::writeTo));
  }

  /** Returns whether this controller has the highest log, and the lowest id among equals. */
  private static boolean isCoordinator(List<ProbeResult> controllers) {
    Comparator<ProbeResult> order =
        Comparator.comparing(ProbeResult::logEnd).thenComparingInt(result -> -result.sender().id());
    return Collections.max(controllers, order).sender().equals(controllers.getFirst().sender());
  }

  private static List<Address> getAddresses(List<ProbeResult> controllers) {
    return controllers.stream()
        .sorted(Comparator.comparingInt(result -> result.sender().id()))
        .map(ProbeResult::address)
        .toList();
  }
}
