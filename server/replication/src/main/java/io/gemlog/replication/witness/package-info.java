/** The segments in which a witness stores the records of a shard. */
package io.gemlog.replication.witness;
