package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
final class DescriptorLimitAcceptanceTest {
  private static final int DESCRIPTOR_LIMIT = 1024;

  @Nested
  final class DefaultTimeouts {
    @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

    @Test
    void idleConnectionsLeaveDescriptorsForNewSegments() throws IOException, InterruptedException {
      appendBesideIdleConnections(CLUSTER, /* maxRepeatCount= */ 2);
    }
  }

  /** No stall removes the server here, so the lack of descriptors must not cost one copy. */
  @Nested
  final class LongTimeouts {
    @RegisterExtension
    static final ClusterExtension CLUSTER =
        new ClusterExtension(3, 1, ClusterExtension.createStallTolerantOptions());

    @Test
    void idleConnectionsCostNoCopy() throws IOException, InterruptedException {
      appendBesideIdleConnections(CLUSTER, /* maxRepeatCount= */ 0);
    }
  }

  private static void appendBesideIdleConnections(ClusterExtension cluster, int maxRepeatCount)
      throws IOException, InterruptedException {
    LocalNode server = cluster.getCluster().getServer(1);
    restartWithLimit(cluster, server);
    List<RawConnection> connections = new ArrayList<>();
    try (GemlogClient client = cluster.createClientBuilder().build()) {
      client.list("").join(); // Connects to every server.
      Message response = null;
      while (connections.size() < DESCRIPTOR_LIMIT) {
        connections.add(
            RawConnection.open(server.getAddress())
                .send(RawConnection.createHello("", Role.CLIENT, connections.size(), "")));
        response = connections.getLast().receive(Message.class);
      }
      assertThat(response).isInstanceOf(Refusal.class);
      while (connections.size() < 2 * DESCRIPTOR_LIMIT) {
        connections.add(RawConnection.open(server.getAddress()));
      }

      long lastNumber = 0;
      for (int index = 0; index < 20; index++) {
        lastNumber =
            cluster
                .appendWithThreeCopies("log", () -> client.append("log", new byte[1 << 20]))
                .lastEntryNumber();
      }
      assertThat(lastNumber - 20)
          .as("appends repeated after a stall")
          .isLessThanOrEqualTo(maxRepeatCount);
    } finally {
      for (RawConnection connection : connections) {
        connection.close();
      }
    }
    assertThat(server.isRunning()).isTrue();
  }

  private static void restartWithLimit(ClusterExtension cluster, LocalNode server)
      throws IOException, InterruptedException {
    Path commandFile = Path.of("/proc/" + server.findProcess().orElseThrow().pid() + "/cmdline");
    List<String> command =
        new ArrayList<>(
            List.of("sh", "-c", "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"", "sh"));
    command.addAll(List.of(Files.readString(commandFile).split("\0", 0)));
    server.stop();
    new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(server.getLogFile().toFile())
        .start();
    while (!server.isRunning()) {
      Thread.sleep(50);
    }
    cluster.getCluster().waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
  }
}
