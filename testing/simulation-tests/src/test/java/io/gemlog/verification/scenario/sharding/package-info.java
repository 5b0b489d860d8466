/** Splits of shards, and servers with several partitions. */
package io.gemlog.verification.scenario.sharding;
