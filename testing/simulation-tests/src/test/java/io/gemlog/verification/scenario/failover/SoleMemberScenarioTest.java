package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that reaches only the controllers must not take shards from servers that run. */
final class SoleMemberScenarioTest {
  abstract static class Isolation extends ClusterScenario {
    private final ClusterNode isolated = cluster.getServer(3);
    private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

    Isolation(int serverCount) {
      super(serverCount, /* shardCount= */ 24, SERVER_SETTINGS, Settings.DEFAULTS);
      assertThat(appendToAllShards()).containsOnly(3);
    }

    @Test
    void allLinksFailAndThoseOfOneServerStayDown() {
      cutAllLinksTemporarily(ofSeconds(3));

      assertThreeCopies();
    }

    @Test
    void allLinksFailForLongAndThoseOfOneServerStayDown() {
      cutAllLinksTemporarily(ofSeconds(20));

      assertThreeCopies();
    }

    @Test
    void proposalsOfTheOtherServersAreDelayed() {
      var proposals =
          messages
              .select(Propose.class)
              .where(sent -> sent.proposer().serverId() != isolated.getId())
              .drop();
      cutPeerLinks(isolated);
      runFor(ofSeconds(4));
      proposals.stopDropping();

      assertThreeCopies();
    }

    @Test
    void serversRestartAndOneLacksHeartbeats() {
      ClusterNode[] servers = cluster.getServers().toArray(ClusterNode[]::new);
      powerOff(servers);
      messages.select(Heartbeat.class).from(isolated).drop();
      messages.select(Heartbeat.class).to(isolated).drop();
      restart(servers);

      assertThreeCopies();
    }

    @Test
    void shardsWaitWhileNoLinkWorksAndTheLastServerContinuesAlone() {
      cluster.getServers().forEach(this::cutPeerLinks);
      var append = client.append("log/0", encode("b"));
      runFor(ofSeconds(20));

      assertThat(append).isNotDone();
      assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards())
          .hasSize(24)
          .allMatch(blocked -> blocked.reason().contains("restore the network"));

      cluster.getServers().stream()
          .filter(server -> !server.equals(isolated))
          .forEach(this::powerOff);
      runFor(ofSeconds(5));

      assertThat(cluster.getMonitor().getShards())
          .filteredOn(shard -> shard.findMember(isolated.getId()) != null)
          .isNotEmpty()
          .allMatch(shard -> shard.getCopyCount() == 1);
      assertThat(IntStream.range(0, 200).mapToObj(index -> "log/" + index))
          .filteredOn(
              log -> cluster.getMonitor().getShardOf(log).findMember(isolated.getId()) != null)
          .isNotEmpty()
          .allMatch(log -> awaitResult(client.append(log, encode("c"))).copyCount() == 1);
    }

    @Test
    void shardsKeepThreeCopiesWithoutAnyHeartbeat() {
      messages.select(Heartbeat.class).drop();

      assertThreeCopies();
    }

    @Test
    void allConnectionsStallForLong() {
      for (ClusterNode source : cluster.getServers()) {
        for (ClusterNode target : cluster.getServers()) {
          network.stallStreams(source.getMachine(), target.getMachine(), ofSeconds(20));
        }
      }
      runFor(ofSeconds(20));

      assertThreeCopies();
    }

    @ParameterizedTest
    @ValueSource(ints = {12_000, 13_000, 14_000})
    void isolatedServerIsTheFirstToReachTheControllersAgain(int outageMillis) {
      cluster.getServers().forEach(server -> cutLinks(server, cluster.getControllers()));
      cutAllLinksTemporarily(ofMillis(outageMillis));
      var reports =
          messages
              .select(Report.class)
              .where(sent -> sent.sender().serverId() != isolated.getId())
              .drop();
      runFor(ofSeconds(3));
      reports.stopDropping();

      assertThreeCopies();
    }

    /** The links of {@link #isolated} stay cut after {@code duration}. */
    private void cutAllLinksTemporarily(Duration duration) {
      cluster.getServers().forEach(this::cutPeerLinks);
      runFor(duration);
      network.healAllLinks();
      cutPeerLinks(isolated);
    }

    private void cutPeerLinks(ClusterNode server) {
      cutLinks(
          server, cluster.getServers().stream().filter(other -> !other.equals(server)).toList());
    }

    private void assertThreeCopies() {
      runFor(ofSeconds(20));
      assertThat(appendToAllShards()).containsOnly(3);
    }

    /** Returns the copy counts. */
    private List<Integer> appendToAllShards() {
      return IntStream.range(0, 200)
          .mapToObj(index -> awaitResult(client.append("log/" + index, encode("a"))).copyCount())
          .distinct()
          .toList();
    }
  }

  @Nested
  final class WithFiveServers extends Isolation {
    WithFiveServers() {
      super(/* serverCount= */ 5);
    }
  }

  /** A server does not watch all others, so it keeps finding peers that have not yet failed. */
  @Nested
  final class WithTwelveServers extends Isolation {
    WithTwelveServers() {
      super(/* serverCount= */ 12);
    }
  }

  @Nested
  final class WithDrainingBackups extends ShardScenario {
    @Test
    void theyTakeOverFromAnIsolatedPrimary() {
      for (ClusterNode backup : List.of(backup1, backup2)) {
        awaitResult(cluster.getAdmin().drain(backup.getId()));
      }
      var proposals =
          messages
              .select(Propose.class)
              .where(sent -> sent.proposer().serverId() != primary.getId())
              .drop();
      cutLinks(primary, listOtherServers(primary));
      runFor(ofSeconds(5));
      proposals.stopDropping();
      runFor(ofSeconds(5));

      assertThat(getMembers()).containsExactlyInAnyOrder(backup1, backup2);
    }
  }

  @Nested
  final class WithUnfinishedDrains extends ShardScenario {
    WithUnfinishedDrains() {
      super(/* serverCount= */ 5, SERVER_SETTINGS);
    }

    @Test
    void shardRecoversBesideDrainingServersThatAreNoLongerTargets() {
      messages.select(RequestStream.class).drop();
      for (ClusterNode backup : List.of(backup1, backup2)) {
        awaitResult(cluster.getAdmin().drain(backup.getId()));
        waitUntil(() -> !getConfiguration().targets().contains(backup.getId()));
      }
      cluster.getServers().forEach(this::powerOff);
      restart(primary, backup1, backup2);

      assertEntryNumber(client.withTimeout(ofSeconds(8)).append(LOG, encode("b")), 2);
    }
  }

  @Nested
  final class WithTwoWitnesses extends ShardScenario {
    WithTwoWitnesses() {
      super(/* serverCount= */ 16, SERVER_SETTINGS);
    }

    @Test
    void theyRecoverTheShardOfAnIsolatedMember() {
      var joins = messages.select(RequestStream.class).drop();
      powerOff(backup1, backup2);
      waitForMembers(primary);
      restart(backup1, backup2);
      runFor(ofSeconds(3));
      assertThat(append("b").copyCount()).isEqualTo(3);

      var proposals =
          messages
              .select(Propose.class)
              .where(sent -> sent.proposer().serverId() != primary.getId())
              .drop();
      cutLinks(primary, listOtherServers(primary));
      runFor(ofSeconds(20));
      proposals.stopDropping();
      joins.stopDropping();
      runFor(ofSeconds(10));

      assertThat(append("c").copyCount()).isEqualTo(3);
    }
  }

  @Nested
  final class WithStalledBackups extends ShardScenario {
    @Test
    void primaryContinuesAloneAlthoughTheyReport() {
      backup1.getDisk().stall(ofHours(1));
      backup2.getDisk().stall(ofHours(1));
      var append = client.append(LOG, encode("b"));

      runFor(ofSeconds(7));

      assertThat(append).isCompleted();
    }
  }
}
