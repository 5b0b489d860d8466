package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.LostViewRules;
import io.gemlog.controller.state.OperatorRules;
import io.gemlog.controller.state.RebootRules;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the shards that need an operator. The loop copies its inputs, and a worker runs it. */
final class BlockedShardSearch {
  private final ClusterView view;
  private final Set<Member> runningMembers;

  /** The servers that have not reported for {@code repair-delay}. */
  private final Set<Integer> longAbsentIds;

  /** The servers that have not shown their view since several controllers rebooted. */
  private final Set<Integer> awaitedViewIds;

  /** By shard. */
  private final List<List<Integer>> possibleSuccessorIds;

  /** By shard. */
  private final List<String> incompleteReasons;

  /** {@code view} is a copy of that of {@code state}. */
  BlockedShardSearch(
      ClusterView view, Set<Member> runningMembers, ClusterState state, Liveness liveness) {
    this.view = view;
    this.runningMembers = runningMembers;
    longAbsentIds =
        view.getServers().stream()
            .map(ServerInfo::id)
            .filter(liveness::isAbsentForRepairDelay)
            .collect(Collectors.toSet());
    awaitedViewIds =
        view.getServers().stream()
            .map(ServerInfo::id)
            .filter(serverId -> state.getAwaitedViewIndex(serverId) > 0)
            .collect(Collectors.toSet());
    List<Integer> awaitedHolderIds =
        awaitedViewIds.stream()
            .filter(serverId -> LostViewRules.mayHoldShards(view.getServer(serverId)))
            .toList();
    possibleSuccessorIds =
        IntStream.range(0, view.getShardCount())
            .mapToObj(
                shard ->
                    LostViewRules.awaitsAllViews(state, shard)
                        ? awaitedHolderIds
                        : RebootRules.getPossibleSuccessorIds(state, shard))
            .toList();
    incompleteReasons =
        IntStream.range(0, view.getShardCount()).mapToObj(state::getIncompleteReason).toList();
  }

  List<BlockedShard> findBlockedShards(ShardCounts counts) {
    return counts.degraded.stream().map(this::findBlockedShard).filter(Objects::nonNull).toList();
  }

  private @Nullable BlockedShard findBlockedShard(DegradedShard degraded) {
    ShardConfiguration shard = view.getShard(degraded.shard());
    BlockedShard frozen =
        describeWait(
            shard,
            RebootRules.getDecidingServerIds(shard, possibleSuccessorIds.get(shard.shard()))
                .stream()
                .filter(awaitedViewIds::contains));
    return frozen != null || degraded.runningMemberCount() > 0
        ? frozen
        : findBlockedRecovery(shard);
  }

  /** Returns null if {@code shard} has a running member, or its recovery can proceed. */
  private @Nullable BlockedShard findBlockedRecovery(ShardConfiguration shard) {
    String salvageReason =
        OperatorRules.findSalvageReason(view, shard, incompleteReasons.get(shard.shard()));
    if (salvageReason != null) {
      return BlockedShard.ofSalvage(shard.shard(), salvageReason);
    }
    if (shard.hasFenceState(Fence.State.UNCONFIRMED)) {
      return new BlockedShard(
          shard.shard(),
          (shard.mayBeSuperseded()
                  ? "the controllers may lack decisions, and servers whose disks are lost or restored may have continued the shard: confirm that the surviving disks missed no append and were not restored to an earlier state"
                  : incompleteReasons.get(shard.shard())
                      + ": confirm that it was not restored to an earlier state")
              + ", or else salvage the shard",
          "gemlog admin reopen " + shard.shard());
    }
    if (!shard.isFenced() && shard.members().stream().anyMatch(runningMembers::contains)) {
      return null;
    }
    long restartedCount =
        shard.members().stream()
            .filter(
                member ->
                    hasDiskOf(member)
                        && runningMembers.contains(view.getServer(member.serverId()).toMember()))
            .count();
    boolean needsAllHolders =
        restartedCount < 2 || (shard.fence() != null && !shard.fence().floorExact());
    return describeWait(
        shard,
        needsAllHolders
            ? shard.getHolders().stream()
            : shard.getCopySet().stream().filter(this::hasDiskOf).map(Member::serverId));
  }

  /** Returns null if each of {@code awaitedIds} runs, or is declared lost. */
  private @Nullable BlockedShard describeWait(
      ShardConfiguration shard, Stream<Integer> awaitedIds) {
    List<Integer> absent =
        awaitedIds
            .map(serverId -> view.getServer(serverId).toMember())
            .filter(latest -> hasDiskOf(latest) && !runningMembers.contains(latest))
            .map(Member::serverId)
            .toList();
    if (absent.isEmpty()) {
      return null;
    }
    String reason =
        "waiting for the disk of %s: start it"
            .formatted(
                String.join(" or ", absent.stream().map(ServerInfo::formatId).distinct().toList()));
    // After a power cut, the servers return by themselves, and the shard then reopens.
    return absent.stream().allMatch(longAbsentIds::contains)
        ? new BlockedShard(
            shard.shard(),
            reason + ", unless that disk is destroyed",
            "gemlog admin declare-lost " + ServerInfo.formatId(absent.getFirst()))
        : new BlockedShard(shard.shard(), reason, BlockedShard.WAIT_COMMAND);
  }

  private boolean hasDiskOf(Member member) {
    return view.getServer(member.serverId()).hasDiskOf(member);
  }
}
