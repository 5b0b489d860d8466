/**
 * The reopening of a fenced shard: inventories, the proof of completeness, and the salvage of a
 * shard without such a proof. {@link io.gemlog.replication.recovery.Recovering} is the role that
 * runs them.
 */
package io.gemlog.replication.recovery;
