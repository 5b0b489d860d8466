package io.gemlog.client;

import io.gemlog.protocol.LogName;
import java.util.List;

/**
 * Consecutive names of one shard, with the identity of the cluster that listed them.
 *
 * @param names in {@link LogName} order
 * @param last whether no further name follows
 * @param lostEntryNumberBound if the client knows the shard to be sealed, the last entry number
 *     that its unused names get once the loss is accepted, and otherwise 0
 */
public record NamePage(
    String clusterId,
    int shardCount,
    List<LogName> names,
    boolean last,
    long lostEntryNumberBound) {}
