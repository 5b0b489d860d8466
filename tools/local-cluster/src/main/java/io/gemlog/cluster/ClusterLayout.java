package io.gemlog.cluster;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The size and the ports of a local cluster.
 *
 * <p>Each node number owns three consecutive ports: the server's, that of the server's HTTP
 * listener, and the controller's. Adding servers therefore moves no port.
 */
public record ClusterLayout(int serverCount, int controllerCount, int shardCount, int basePort) {
  public static final String HOST = "127.0.0.1";
  public static final int SHARDS_PER_SERVER = 40;
  public static final ClusterLayout DEFAULT = of(3, 3, 7400);

  private static final int MAX_SERVER_COUNT = 1000;
  private static final int MAX_CONTROLLER_COUNT = 7;
  private static final int PORTS_PER_NUMBER = 3;
  private static final int CONTROLLER_PORT_OFFSET = 2;

  /** Ports are reserved for this many servers that may be added later. */
  private static final int SPARE_SERVER_COUNT = 3;

  public ClusterLayout {
    checkRange("servers", serverCount, MAX_SERVER_COUNT);
    checkRange("controllers", controllerCount, MAX_CONTROLLER_COUNT);
    checkRange("shards", shardCount, Limits.MAX_SHARD_COUNT);
    checkRange("base-port", basePort, 0x10000 - countPorts(serverCount, controllerCount));
  }

  /** Returns a layout with the default number of shards. */
  public static ClusterLayout of(int serverCount, int controllerCount, int basePort) {
    return new ClusterLayout(
        serverCount, controllerCount, serverCount * SHARDS_PER_SERVER, basePort);
  }

  /**
   * Returns a layout with the default number of shards, on ports that {@link FreePorts} reserves.
   */
  public static ClusterLayout onFreePorts(int serverCount, int controllerCount) {
    checkRange("servers", serverCount, MAX_SERVER_COUNT);
    checkRange("controllers", controllerCount, MAX_CONTROLLER_COUNT);
    int basePort =
        FreePorts.findRange(countPorts(serverCount + SPARE_SERVER_COUNT, controllerCount));
    return of(serverCount, controllerCount, basePort);
  }

  public ClusterLayout withShardCount(int count) {
    return new ClusterLayout(serverCount, controllerCount, count, basePort);
  }

  public ClusterLayout withServerCount(int count) {
    return new ClusterLayout(count, controllerCount, shardCount, basePort);
  }

  public List<NodeId> getNodeIds(Role role) {
    return IntStream.rangeClosed(1, role == Role.SERVER ? serverCount : controllerCount)
        .mapToObj(number -> new NodeId(role, number))
        .toList();
  }

  public Address getAddress(NodeId id) {
    int offset = id.role() == Role.SERVER ? 0 : CONTROLLER_PORT_OFFSET;
    return new Address(HOST, basePort + (id.number() - 1) * PORTS_PER_NUMBER + offset);
  }

  public List<Address> getAddresses(Role role) {
    return getNodeIds(role).stream().map(this::getAddress).toList();
  }

  private static int countPorts(int serverCount, int controllerCount) {
    return Math.max(serverCount, controllerCount) * PORTS_PER_NUMBER;
  }

  private static void checkRange(String parameter, int value, int maximum) {
    checkArgument(
        value >= 1 && value <= maximum, "%s=%d is not between 1 and %d", parameter, value, maximum);
  }
}
