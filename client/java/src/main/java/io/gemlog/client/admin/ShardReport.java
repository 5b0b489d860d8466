package io.gemlog.client.admin;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;

/** The servers of one shard, in {@code admin describe} and on the dashboard. */
public record ShardReport(
    int shard,
    long version,
    long epoch,
    String primary,
    List<String> backups,
    List<String> witnesses,
    List<String> learners,
    boolean recovering,
    boolean sealed) {
  public static ShardReport of(ShardConfiguration shard) {
    return new ShardReport(
        shard.shard(),
        shard.version(),
        shard.epoch(),
        ServerInfo.formatId(shard.getPrimary().serverId()),
        shard.getBackups().stream().map(Member::serverId).map(ServerInfo::formatId).toList(),
        shard.witnesses().stream()
            .map(witness -> ServerInfo.formatId(witness.member().serverId()))
            .toList(),
        shard.getLearners().stream().map(ServerInfo::formatId).toList(),
        shard.isFenced(),
        shard.isSealed());
  }
}
