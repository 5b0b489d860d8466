package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FailureDomainsTest {
  /** Each character names the zone or the host of one server. */
  private static List<Integer> getDomainIds(String zones, String hosts) {
    FailureDomains domains = new FailureDomains();
    for (int id = 1; id <= zones.length(); id++) {
      ServerLocation location =
          new ServerLocation(
              Address.parse("server:" + id),
              zones.substring(id - 1, id),
              hosts.substring(id - 1, id));
      domains.putServer(new ServerInfo(id, location, 1, 1, /* ready= */ true, 1));
    }
    return IntStream.rangeClosed(1, zones.length()).mapToObj(domains::getDomainId).toList();
  }

  @Test
  void groupsByTheWidestDomainThatSeparatesServers() {
    assertThat(getDomainIds("aabb", "wxyz")).containsExactly(1, 1, 3, 3);
    assertThat(getDomainIds("aaaa", "xyxy")).containsExactly(1, 2, 1, 2);
    assertThat(getDomainIds("aaaa", "xxxx")).containsExactly(1, 2, 3, 4);
  }
}
