package io.gemlog.client;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import java.util.List;

/**
 * Consecutive names in the range of one initial shard, with the identity of the cluster that listed
 * them.
 *
 * @param names in {@link LogName} order
 * @param last whether no further name follows
 * @param lostEntryNumberBound if the client knows a listed shard to be sealed, the last entry
 *     number that its unused names get once the loss is accepted, and otherwise 0
 */
public record NamePage(
    String clusterId,
    ShardMap shardMap,
    List<LogName> names,
    boolean last,
    long lostEntryNumberBound) {}
