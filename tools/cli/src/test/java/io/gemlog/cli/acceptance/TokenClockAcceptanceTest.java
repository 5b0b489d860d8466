package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.fault.ShiftedClock;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCredentials;
import io.gemlog.cluster.LocalNode;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tokens expire by the cluster's clock, and not by that of the server's machine. */
@Timeout(120)
final class TokenClockAcceptanceTest {
  /** Longer than the interval at which a server reads its clocks. */
  private static final Duration STEP_DELAY = Duration.ofSeconds(3);

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          1, 1, new LaunchOptions().enableSecurity().setServerCommand(ShiftedClock.SERVER_COMMAND));

  private final LocalCredentials credentials = CLUSTER.getCluster().getCredentials();
  private final LocalNode server = CLUSTER.getCluster().getServer(1);

  @Test
  void machineClockAheadRefusesNoValidToken() throws Exception {
    String validToken = issueToken(Duration.ofHours(1));
    String expiredToken = issueToken(Duration.ofHours(-1));
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .trustManager(credentials.getCaFile().toFile())
                .sslProvider(SslProvider.JDK)
                .build();
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls.context()).build();
        GemlogClient client = createClient(validToken)) {
      HttpApi api = new HttpApi(http, server.getHttpUrl());
      while (getReadStatus(api, validToken) != 404) {
        Thread.sleep(100);
      }

      // The server's clock is one of two, and steps past each token's expiry.
      for (int offsetHours : new int[] {-2, 0, 2}) {
        ShiftedClock.setOffset(server.getDataDirectory(), Duration.ofHours(offsetHours));
        Thread.sleep(STEP_DELAY);
        waitForStatus(api, validToken, 404);
        waitForStatus(api, expiredToken, 401);
        assertThat(client.getLastEntryNumber("log").join()).isZero();
      }

      CLUSTER.getCluster().kill();
      CLUSTER.getCluster().startNode(server.getId());

      assertRefusalsAreTemporary(api, issueToken(Duration.ofHours(1)));
    }
  }

  /** Until then, the server may only be unavailable. */
  private static void waitForStatus(HttpApi api, String token, int expectedStatus)
      throws InterruptedException {
    for (int status; (status = getReadStatus(api, token)) != expectedStatus; Thread.sleep(100)) {
      assertThat(status).isEqualTo(503);
    }
  }

  private void assertRefusalsAreTemporary(HttpApi api, String token) throws Exception {
    assertThat(getReadStatus(api, token)).isEqualTo(503);
    assertThat(getReadStatus(api, "malformed")).isEqualTo(401);
    try (GemlogClient client = createClient(token)) {
      var read = client.withTimeout(Duration.ofMinutes(1)).getLastEntryNumber("log");
      CLUSTER.getCluster().start();

      assertThat(read.join()).isZero();
    }
  }

  private GemlogClient createClient(String token) throws IOException {
    return CLUSTER
        .createClientBuilder()
        .tls(ClientTls.readFrom(credentials.getCaFile()))
        .token(token)
        .build();
  }

  private static int getReadStatus(HttpApi api, String token) {
    return api.send("GET", "/v1/stream/log", "", "Authorization", "Bearer " + token).statusCode();
  }

  private String issueToken(Duration lifetime) {
    return credentials.issueToken(
        new AccessToken(
            "editor", List.of(Operation.READ), List.of(""), Instant.now().plus(lifetime)));
  }
}
