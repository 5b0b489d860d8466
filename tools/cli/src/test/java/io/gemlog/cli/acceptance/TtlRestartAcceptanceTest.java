package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
final class TtlRestartAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);
  private static final String LOG = "retained";
  private static final Duration TTL = Duration.ofSeconds(30);
  private static final int MAX_RESTART_COUNT = 20;

  @Test
  void logExpiresAlthoughItsPrimaryKeepsRestarting() throws IOException, InterruptedException {
    try (GemlogClient client = CLUSTER.createClientBuilder().build()) {
      var ttl = LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "" + TTL.toSeconds()));
      long startNanos = System.nanoTime();
      client.appendBatchIf(LOG, WriteCondition.NONE, List.of(new byte[1]), ttl).join();

      for (int count = 0; client.getState(LOG).join().exists(); count++) {
        assertThat(count).isLessThan(MAX_RESTART_COUNT);
        Thread.sleep(TTL.dividedBy(10));
        CLUSTER.getMembers(LOG).getFirst().stop();
        CLUSTER.getCluster().start();
        CLUSTER.getCluster().waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(TTL);
    }
  }
}
