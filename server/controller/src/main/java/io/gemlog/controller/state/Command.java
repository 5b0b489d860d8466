package io.gemlog.controller.state;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.tenant.TenantRule;
import java.util.List;
import java.util.SortedMap;

/** One input of the {@link Rules}. */
public sealed interface Command {
  /** A message from a server or an operator. */
  record Request(Message message) implements Command {}

  /** A salvage that the shard's running member has advised, since its data is damaged. */
  record SalvageDamagedShard(Salvage request) implements Command {}

  /** The targets of one shard, preferred primary first. */
  record Assignment(int shard, List<Integer> targets) {}

  /** A decision of placement. The first one covers every shard, and makes the targets members. */
  record SetTargets(List<Assignment> assignments) implements Command {}

  /** A split of one shard, if it still has the version for which it was planned. */
  record Split(int shard, long expectedVersion, String reason) {}

  /** A decision of the split planner. */
  record SplitShards(List<Split> splits) implements Command {}

  /** Keeps the use of a server by old clients across restarts. */
  record SetOldClientUse(int serverId, ServerDetails.OldClientUse use) implements Command {}

  /** Publishes the addresses of the controllers. */
  record SetControllers(List<Address> addresses) implements Command {}

  /** Gives a state of release 0.1.0 its bootstrap id. It has no effect on any other. */
  record Migrate(ClusterMetadata metadata) implements Command {}

  /** Records the boot ids, by controller number, that differ from those in the state. */
  record RecordBoots(SortedMap<Integer, Long> bootIds, boolean mayHaveLostDecisions)
      implements Command {}

  /**
   * Ends the wait for a server's view, which has these changes after the awaited index.
   *
   * @param diskLost whether the view is not from the disk that the server had
   */
  record ShowView(
      int serverId,
      ShardMap shardMap,
      List<ServerInfo> servers,
      List<ShardConfiguration> shards,
      List<Proposal> undecidedProposals,
      boolean diskLost)
      implements Command {}

  /** Ends a finished prefix deletion, or a measurement that nobody asks for. */
  record RemoveTenantRule(TenantRule rule) implements Command {}

  /** Changes nothing. Its commit shows that the leader's state is current. */
  record Barrier() implements Command {}
}
