package io.gemlog.runtime;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Partitions;
import java.util.List;

/** The settings that data servers and controllers share. */
public final class NodeSettings {
  public static final Setting<String> CLUSTER_ID =
      Setting.ofText(
          "cluster-id", null, "Name of the cluster. Every connection and disk must match it.");
  public static final Setting<Integer> ID =
      Setting.ofCount("id", null, "Number of this node, unique among the nodes of its role.");
  public static final Setting<Address> ADDRESS =
      new Setting<>(
          "address", null, "HOST:PORT at which other processes reach this node.", Address::parse);
  public static final Setting<String> BIND_HOST =
      Setting.ofText("bind-host", "127.0.0.1", "Interface to listen on, such as 0.0.0.0 for all.");
  public static final Setting<List<Address>> CONTROLLERS =
      new Setting<>(
          "controllers",
          null,
          "Addresses of all controllers, separated by commas.",
          Address::parseList);

  public static final Setting<Long> COLD_RECOVERY_WAIT =
      Setting.ofUnlimitedNanos(
          "cold-recovery-wait",
          "Time for which a shard waits for an absent copy after its other servers, or several controllers, have rebooted. With a limit, two disks that have lost synced writes can lose entries.");

  /** Only a data server takes it. Its process replaces the value with the count that it runs. */
  public static final Setting<Integer> PARTITIONS =
      Setting.ofCount(
              "partitions",
              Setting.AUTOMATIC,
              "Event loops, each with its own part of the data directory. A new directory gets one for every 1.5 cores and 768 MiB of heap, up to 16. The count never falls.")
          .withAutomaticValue(settings -> "1");

  /** The index of the partition that these settings are for. An operator cannot set it. */
  public static final Setting<Integer> PARTITION =
      new Setting<>("partition", "0", "Index of this partition.", Integer::parseInt);

  public static final List<Setting<?>> ALL =
      List.of(
          CLUSTER_ID, ID, ADDRESS, BIND_HOST, CONTROLLERS, COLD_RECOVERY_WAIT, MemoryShare.BUDGET);

  private NodeSettings() {}

  /** Returns the id of this partition of a data server. */
  public static int getPartitionId(Settings settings) {
    return Partitions.getId(settings.get(ID), settings.get(PARTITION));
  }

  /** Returns the address at which other processes reach this node or partition. */
  public static Address getAddress(Settings settings) {
    return settings.get(ADDRESS).withPartition(settings.get(PARTITION));
  }

  /** Returns the address to listen on. */
  public static Address getBindAddress(Settings settings) {
    return new Address(
        settings.get(BIND_HOST), settings.get(ADDRESS).port(), settings.get(PARTITION));
  }
}
