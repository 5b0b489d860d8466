package io.gemlog.controller;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.PeerDelay;
import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A matrix has one word for each observer, and in it one character for each server: {@code .} is
 * punctual, {@code b}, {@code r} and {@code L} are the levels of {@link Lateness}, and {@code U} is
 * unreachable.
 */
class SlownessPolicyTest {
  private final SlownessPolicy policy = new SlownessPolicy();
  private long nowSeconds;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "most peers suffice,            .... r... r... ....,                 true,  0",
    "two suffice among clean links, ..... r.... r.... b.... .....,       true,  0",
    "a brief delay does not,        .... b... b... b...,                 true,  ''",
    "one bad path does not,         .L.. L... .... ....,                 true,  ''",
    "half of the peers do not,      ..... r.... r.... ..... .....,       true,  ''",
    "a slow observer blames nobody, .LLL L... L... L...,                 true,  0",
    "a copy needs lasting delay,    ... r.. r..,                         false, ''",
    "lasting delay costs a copy,    ... L.. L..,                         false, 0",
    "all are late,                  .LLL L.LL LL.L LLL.,                 true,  ''",
    "half are late,                 .L.. L... LL.. LL..,                 true,  ''",
    "the others are late too,       .bbb r.bb rb.b rbb.,                 true,  ''",
    "one early verdict at a time,   .r... r.... rr... rr... rr...,       true,  1",
    "two lasting verdicts,          .L... L.... LL... LL... LL...,       true,  01",
    "cut off from its peers,        .UUU U... U... U...,                 true,  0",
    "the minority of a partition,   ..UUU ..UUU UU... UU... UU...,       true,  01",
    "an even partition,             ..UU ..UU UU.. UU..,                 true,  ''",
    "all are isolated,              .UU U.U UU.,                         true,  ''",
  })
  void selectsServers(String name, String matrix, boolean mayDecideEarly, String expectedIds) {
    assertThat(updateVerdicts(matrix, mayDecideEarly)).isEqualTo(expectedIds);
  }

  @Test
  void verdictLastsUntilMostPeersNoLongerReportDelays() {
    assertThat(updateVerdicts(".... r... r... r...", true)).isEqualTo("0");
    assertThat(updateVerdicts(".... b... b... ....", false)).isEqualTo("0");
    assertThat(updateVerdicts(".... b... .... ....", true)).isEmpty();
  }

  @Test
  void verdictEndsWhenTheOthersAreAsLate() {
    assertThat(updateVerdicts(".... r... r... r...", true)).isEqualTo("0");
    assertThat(updateVerdicts(".bbb b.bb bb.b bbb.", true)).isEmpty();
  }

  @Test
  void isolatedServersAreAtFaultOnceTwoOthersHaveStayedConnected() {
    assertThat(updateVerdicts(".UUU U.UU UU.. UU..", true)).isEmpty();
    nowSeconds += 5;
    assertThat(updateVerdicts(".UUU U.UU UU.. UU..", true)).isEqualTo("01");
    assertThat(policy.getSlowServers()).isEmpty();
  }

  /** Returns the ids of the servers that are slow or unreachable. */
  private String updateVerdicts(String matrix, boolean mayDecideEarly) {
    List<PeerObservation> observations = new ArrayList<>();
    for (String row : matrix.split(" ", -1)) {
      int observerId = observations.size();
      List<PeerDelay> delays =
          IntStream.range(0, row.length())
              .filter(serverId -> serverId != observerId)
              .mapToObj(serverId -> createDelay(serverId, row.charAt(serverId)))
              .toList();
      observations.add(
          new PeerObservation(new Member(observerId, 1), List.of(), List.of(), delays));
    }
    policy.updateVerdicts(observations, _ -> mayDecideEarly, SECONDS.toNanos(nowSeconds));
    return observations.stream()
        .map(PeerObservation::sender)
        .filter(server -> policy.findCause(server) != null)
        .map(server -> Integer.toString(server.serverId()))
        .collect(Collectors.joining());
  }

  private static PeerDelay createDelay(int serverId, char symbol) {
    int level = Math.max(0, ".brL".indexOf(symbol));
    return new PeerDelay(
        new Member(serverId, 1),
        List.of(Lateness.values()).get(level),
        100 * level,
        Cause.CPU,
        symbol == 'U');
  }
}
