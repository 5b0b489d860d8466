package io.gemlog.protocol.cluster;

/** What a data server measures. The order is part of the wire format: add constants at the end. */
public enum Metric {
  APPENDED_ENTRIES_TOTAL("Entries committed as primary."),
  APPENDED_BYTES_TOTAL("Bytes of the entries committed as primary."),
  CONFLICTS_TOTAL("Writes whose condition did not hold."),
  OVERLOAD_REFUSALS_TOTAL("Writes refused because too many were pending."),
  SINGLE_COPY_WRITES_TOTAL("Writes acknowledged with one copy."),
  READS_TOTAL("Reads and listings received as primary."),
  DELIVERED_ENTRIES_TOTAL("Entries sent to subscribers."),
  PROPOSALS_TOTAL("Changes of members proposed."),
  TRANSFERRED_BYTES_TOTAL("Bytes copied from other replicas for catch-up and repair."),
  CLUSTER_SHARDS("Shards in the whole cluster."),
  PRIMARY_SHARDS("Shards of which the server is the primary."),
  BACKUP_SHARDS("Shards of which the server is a backup."),
  CATCHING_UP_SHARDS("Shards that the server should hold, but is not a running member of."),
  DEGRADED_SHARDS("Shards led by the server that have fewer members than targets."),
  DAMAGED_SHARDS("Shards with stored data that failed its checksum and is not yet repaired."),
  CATCH_UP_REMAINING_SECONDS("Estimated time until catch-up ends; 0 if there is no estimate."),
  SUBSCRIPTIONS("Open subscriptions."),
  PENDING_WRITE_BYTES("Size of the uncommitted writes accepted as primary."),
  SYNC_LATENCY_MICROSECONDS("Moving average of the write-ahead log's sync time."),
  QUARANTINED("1 while the server finds its own disk too slow or too full to be a member."),
  CONTROLLER_CONNECTED("1 while the server follows a controller leader."),
  READY("1 once the server has an incarnation and may be a member."),
  UNREACHABLE_CONTROLLERS("Controllers that do not respond to the server, or are missing."),
  BACKLOGGED_MILLISECONDS_TOTAL("Time for which busy clients had to wait, in samples of a tick."),
  SEALED_SHARDS("Shards led by the server that a salvage has closed to writes."),
  WITNESS_SHARDS("Shards whose records the server stores in place of a removed member."),
  UNDER_REPLICATED_SHARDS(
      "Shards led by the server with fewer members and witnesses than targets."),
  DISK_HEADROOM_BYTES("Bytes that appends can add before the disk is full; 0 while it is."),
  ERASURE_LAG_SECONDS("Time since the start of the last completed erasure, or of the process."),
  LOG_INDEX_BYTES("Memory that the log replicas take while they are idle."),
  LOG_INDEX_LIMIT_BYTES("The setting log-index-size, at which the server creates no further log."),
  UNCONFIRMED_CLOCK_STEP_SECONDS("Step of the clocks that awaits `admin confirm-time`."),
  TENANT_REFUSALS_TOTAL("Writes refused for a quota, or because their prefix is being deleted."),
  READ_BYTES_TOTAL("Bytes in the answers to reads, with 32 more for each entry."),
  DELIVERED_BYTES_TOTAL("Bytes sent to subscribers, with 32 more for each entry."),
  CLUSTER_SERVERS("Servers of the whole cluster that are neither drained nor declared lost.");

  private final String description;

  Metric(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns the value of a server, given those of two of its partitions. */
  public long combineValues(long value, long otherValue) {
    return switch (this) {
      case CONTROLLER_CONNECTED, READY, DISK_HEADROOM_BYTES -> Math.min(value, otherValue);
      case CLUSTER_SHARDS,
          CLUSTER_SERVERS,
          CATCH_UP_REMAINING_SECONDS,
          SYNC_LATENCY_MICROSECONDS,
          QUARANTINED,
          UNREACHABLE_CONTROLLERS,
          BACKLOGGED_MILLISECONDS_TOTAL,
          ERASURE_LAG_SECONDS,
          UNCONFIRMED_CLOCK_STEP_SECONDS ->
          Math.max(value, otherValue);
      default -> value + otherValue;
    };
  }

  /** Returns whether the value only rises during the life of a process. */
  public boolean isCounter() {
    return name().endsWith("_TOTAL");
  }
}
