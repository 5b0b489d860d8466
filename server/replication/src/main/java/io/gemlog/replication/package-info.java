/**
 * The replicas of one server and their roles. {@link io.gemlog.replication.Replicator} routes
 * events to each {@link io.gemlog.replication.Replica}, which derives its role from the
 * configuration of its shard.
 */
package io.gemlog.replication;
