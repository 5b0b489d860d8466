package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A third of a large cluster stops at once. See journal/zone-loss.md. */
final class ZoneLossScenarioTest extends ClusterScenario {
  private static final int SERVER_COUNT = 45;
  private static final int ZONE_COUNT = 3;
  private static final int SHARD_COUNT = 180;

  /** As if 400 servers sent messages of 28 microseconds each. */
  private static final Duration LEADER_MESSAGE_COST = ofNanos(250_000);

  private final Caller caller = createCaller(List.of(cluster.getServer(1).getAddress()));
  private final List<ClusterNode> lostZone =
      cluster.getServers().stream().filter(server -> server.getId() % ZONE_COUNT == 0).toList();

  ZoneLossScenarioTest() {
    super(SERVER_COUNT, SHARD_COUNT, Settings.DEFAULTS, Settings.DEFAULTS);
    awaitResult(appendToAllServers());
  }

  @Override
  public void prepareMachines() {
    for (ClusterNode server : cluster.getServers()) {
      server.setSettings(
          server.getSettings().with(ReplicationSettings.ZONE, "z" + server.getId() % ZONE_COUNT));
    }
  }

  @Test
  void reportsOfSilenceCauseNoElection() {
    runFor(ofSeconds(10));
    Set<Long> terms = new HashSet<>();
    network.addObserver(
        (_, _, message) -> {
          if (message instanceof Leadership leadership) {
            terms.add(leadership.term());
          }
        });
    runFor(ofSeconds(1));
    cluster.getControllers().forEach(node -> node.getMachine().setMessageCost(LEADER_MESSAGE_COST));

    pauseNodes(lostZone);

    awaitResult(appendToAllServers());
    runFor(ofSeconds(2));
    assertThat(terms).hasSize(1);
  }

  @Test
  void clientOpensFewRelaysToServersThatAreDown() {
    List<Relay> relays = new ArrayList<>();
    network.addObserver(
        (source, _, message) -> {
          if (message instanceof Relay relay && source.equals(caller.machine())) {
            relays.add(relay);
          }
        });
    pauseNodes(cluster.getControllers());
    pauseNodes(lostZone);

    var _ = appendToAllServers();
    runFor(ofMillis(2_500));

    assertThat(relays).hasSizeBetween(1, 8);
  }

  @Test
  void clientReachesAWholeZoneThroughRelays() {
    lostZone.forEach(server -> network.cutLink(caller.machine(), server.getMachine()));
    long startNanos = simulation.getNowNanos();

    awaitResult(appendToAllServers());

    assertThat(ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void delaysOfSingleHostsDoNotExtendTheTimeoutOfAZone(boolean suspends) {
    if (!suspends) {
      disableSuspensions();
    }
    for (ClusterNode server : cluster.getServers()) {
      server.getMachine().stallCpu(ofMillis(380));
    }
    awaitResult(appendToAllServers());
    runFor(ofMillis(300));
    pauseNodes(lostZone);
    long startNanos = simulation.getNowNanos();

    awaitResult(appendToAllServers());

    assertThat(ofNanos(simulation.getNowNanos() - startNanos)).isLessThan(ofMillis(700));
  }

  @Test
  void searchForWitnessesSkipsTheSilentZone() {
    pauseNodes(lostZone);
    awaitResult(appendToAllServers());
    runFor(ofSeconds(3));
    Set<List<SimulatedMachine>> paths = new HashSet<>();
    List<SimulatedMachine> lostMachines = lostZone.stream().map(ClusterNode::getMachine).toList();
    network.addObserver(
        (source, target, message) -> {
          if (message instanceof Heartbeat && lostMachines.contains(target)) {
            paths.add(List.of(source, target));
          }
        });

    runFor(ofSeconds(1));

    assertThat(paths).isNotEmpty();
    for (ShardConfiguration shard : cluster.getMonitor().getShards()) {
      List<SimulatedMachine> machines =
          shard.getServerIds().stream().map(id -> cluster.getServer(id).getMachine()).toList();
      paths.removeIf(machines::containsAll);
    }
    assertThat(paths).isEmpty();
  }

  @Test
  void clientThatIsBehindFetchesTheViewFromFewServers() {
    messages.select(ViewUpdate.class).toMachine(caller.machine()).drop();
    pauseNodes(lostZone);
    runFor(ofSeconds(3));
    Set<SimulatedMachine> sources = new HashSet<>();
    network.addObserver(
        (source, target, message) -> {
          if (message instanceof FetchView && source.equals(caller.machine())) {
            sources.add(target);
          }
        });
    // While its writes wait, the client pings every server, and each pong shows a newer view.
    cluster.getServers().forEach(server -> server.getDisk().stall(ofSeconds(1)));

    var _ = appendToAllServers();
    runFor(ofMillis(900));

    assertThat(sources).hasSizeBetween(1, 12);
  }

  private static void pauseNodes(List<ClusterNode> nodes) {
    nodes.forEach(node -> node.getMachine().getProcess().pause());
  }

  private CompletableFuture<Void> appendToAllServers() {
    GemlogClient client = caller.client();
    return CompletableFuture.allOf(
        IntStream.range(0, 2 * SHARD_COUNT)
            .mapToObj(index -> client.append("log/" + index, new byte[1]))
            .toArray(CompletableFuture<?>[]::new));
  }
}
