package io.gemlog.client;

import io.gemlog.protocol.LogName;
import java.util.List;

/**
 * Consecutive names of one shard, with the identity of the cluster that listed them.
 *
 * @param names in {@link LogName} order
 * @param last whether no further name follows
 */
public record NamePage(String clusterId, int shardCount, List<LogName> names, boolean last) {}
