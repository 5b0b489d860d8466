package io.gemlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.placement.ArbiterPlacement.Candidate;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ServerLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArbiterPlacementTest {
  /** A server is its zone and host, then {@code -} if unavailable and {@code *} if an arbiter. */
  @ParameterizedTest
  @CsvSource({
    "a1 a2, ''",
    "a1 a1 a1 a1 a1 a1, 0 1 2 3 4",
    "a1 a2 a3 a4, 0 1 2",
    "a1 a2 a3 b4 b5 b6 c7 c8 c9, 0 1 3 4 6",
    "a1 a2 a3 a4 b5 c6, 0 4 5",
    "a1 a1 a1 a2 a3, 0 3 4",
    "a1-* a2* a3*, 0 1 2",
    "a1-* a2* a3* a4, 1 2 3",
    "a1-* a2* a3* a4* a5*, 1 2 3",
    "a1 a2* a3* a4*, 1 2 3"
  })
  void prefersAvailableThenSpreadThenCurrentServers(String servers, String expectedIds) {
    List<Candidate> candidates = new ArrayList<>();
    for (String server : servers.split(" ", -1)) {
      String host = server.substring(0, 2);
      ServerLocation location =
          new ServerLocation(new Address(host, 1), server.substring(0, 1), host);
      candidates.add(
          new Candidate(
              new ArbiterId(candidates.size(), 0),
              location,
              !server.contains("-"),
              server.contains("*")));
    }
    assertThat(
            ArbiterPlacement.selectArbiters(candidates).stream()
                .map(arbiter -> String.valueOf(arbiter.serverId()))
                .sorted()
                .collect(Collectors.joining(" ")))
        .isEqualTo(expectedIds);
  }
}
