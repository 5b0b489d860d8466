package io.gemlog.verification.scenario;

import static java.time.Duration.ofHours;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail(
        value = "after 10 s any server continues alone, and only it has the later commits",
        withExceptions = AssertionError.class)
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
    void shardsContinueAloneIfNoLinkRecovers() {
      cluster.getServers().forEach(this::cutPeerLinks);
      runFor(ofSeconds(20));

      assertThat(appendToAllShards()).containsOnly(1);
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
