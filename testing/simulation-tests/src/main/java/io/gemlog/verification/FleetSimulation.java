package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.CONVERGENCE;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.cluster.Topology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Forms a large cluster with default timeouts, leaves it idle, and then cuts the power of one
 * server. Computation takes no simulated time, so this measures messages and timeouts only.
 */
final class FleetSimulation {
  private static final int SHARDS_PER_SERVER = 40;
  private static final int VICTIM_ID = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(1);
  private static final Duration IDLE_TIME = Duration.ofSeconds(2);

  /**
   * The figures of one run. Rates and sizes are means over the servers.
   *
   * @param formationMillis from the start until every server has been sent the first view
   * @param failoverMillis from the loss of power until no shard has the server as a member
   * @param failoverViewBytes the changes of the view that one server was sent for that
   */
  record Result(
      int serverCount,
      long formationMillis,
      long idleHeartbeatsPerSecond,
      long idleBytesPerSecond,
      long failoverMillis,
      long failoverViewBytes) {}

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster;
  private final int serverCount;
  private final Set<SimulatedMachine> machinesWithView = new HashSet<>();
  private long heartbeatCount;
  private long messageBytes;
  private long viewBytes;

  FleetSimulation(int serverCount) {
    this.serverCount = serverCount;
    this.cluster =
        new SimulatedCluster(
            simulation,
            new Topology(
                serverCount,
                /* controllerCount= */ 3,
                SHARDS_PER_SERVER * serverCount,
                /* networkDelay= */ Delay.ofMicros(200, 1_000),
                /* diskLatency= */ Delay.ofMicros(250, 550),
                /* socketBufferBytes= */ 256 << 10,
                Settings.DEFAULTS.with(StorageSettings.WAL_SEGMENT_SIZE, "64KiB"),
                Settings.DEFAULTS));
    simulation.getNetwork().addObserver((_, target, message) -> countMessage(target, message));
  }

  Result run() {
    cluster.start();
    waitUntil(
        () ->
            cluster.getServers().stream()
                .map(ClusterNode::getMachine)
                .allMatch(machinesWithView::contains));
    long formationMillis = getNowMillis();
    // A member is not removed until the first view has had twice the time to spread.
    simulation.runFor(SETTLING_TIME.plusMillis(2 * formationMillis));
    CONVERGENCE.check(
        cluster.getMonitor().getShards().stream().allMatch(shard -> shard.members().size() >= 3),
        "a member was removed while the cluster formed");

    heartbeatCount = 0;
    messageBytes = 0;
    simulation.runFor(IDLE_TIME);
    long serverSeconds = serverCount * IDLE_TIME.toSeconds();
    long heartbeatsPerSecond = heartbeatCount / serverSeconds;
    long bytesPerSecond = messageBytes / serverSeconds;

    viewBytes = 0;
    long failoverMillis = measureFailover();
    simulation.runFor(SETTLING_TIME);
    return new Result(
        serverCount,
        formationMillis,
        heartbeatsPerSecond,
        bytesPerSecond,
        failoverMillis,
        viewBytes / serverCount);
  }

  private long measureFailover() {
    List<Integer> shards =
        cluster.getMonitor().getShards().stream()
            .filter(FleetSimulation::includesVictim)
            .map(ShardConfiguration::shard)
            .toList();
    long startMillis = getNowMillis();
    cluster.getServer(VICTIM_ID).endSupervision();
    cluster.getServer(VICTIM_ID).getMachine().losePower();
    waitUntil(
        () ->
            shards.stream()
                .map(cluster.getMonitor().getView()::getShard)
                .noneMatch(FleetSimulation::includesVictim));
    return getNowMillis() - startMillis;
  }

  private static boolean includesVictim(ShardConfiguration shard) {
    return shard.findMember(VICTIM_ID) != null;
  }

  private void countMessage(SimulatedMachine target, Message message) {
    int bytes = ByteWriter.encode(writer -> MessageCodec.writeMessage(message, writer)).length;
    messageBytes += bytes;
    if (message instanceof Heartbeat) {
      heartbeatCount++;
    } else if (message instanceof ViewUpdate update) {
      viewBytes += bytes;
      if (update.delta().shardCount() > 0) {
        machinesWithView.add(target);
      }
    }
  }

  /** Polls, since the conditions are too slow to evaluate after every event. */
  private void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = getNowMillis() + TIMEOUT.toMillis();
    while (!condition.getAsBoolean()) {
      CONVERGENCE.check(getNowMillis() < deadlineMillis, "no progress within timeout=%s", TIMEOUT);
      simulation.runFor(POLL_INTERVAL);
    }
  }

  private long getNowMillis() {
    return Duration.ofNanos(simulation.getNowNanos()).toMillis();
  }
}
