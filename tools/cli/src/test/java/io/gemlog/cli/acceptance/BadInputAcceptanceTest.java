package io.gemlog.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.RawConnection;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.FreePorts;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.SessionMessage.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad input gets a clear error, harms no other client or node, and loses nothing. */
@Timeout(120)
final class BadInputAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  private final String log = UUID.randomUUID().toString();
  private GemlogClient otherClient;
  private List<Optional<ProcessHandle>> processes;

  @BeforeEach
  void connectOtherClient() {
    processes = findProcesses();
    otherClient = CLUSTER.createClientBuilder().build();
    otherClient.append(log, "before".getBytes(UTF_8)).join();
  }

  @AfterEach
  void verifyOtherClient() {
    try (GemlogClient client = otherClient) {
      client.appendIf(log, 1, "after".getBytes(UTF_8)).join();
    }
    assertThat(CLUSTER.runCommand("read", log).assertSuccess()).isEqualTo("before\nafter\n");
    assertThat(findProcesses()).isEqualTo(processes);
  }

  @Test
  void oversizedEntryAndBatchAreRejected() {
    CLUSTER
        .runCommand("append", log, "x".repeat(Limits.MAX_ENTRY_BYTES + 1))
        .assertFailure(1, "10485761", "10485760");
    assertThatThrownBy(
            otherClient.appendBatch(
                    log, Collections.nCopies(Limits.MAX_BATCH_ENTRIES + 1, new byte[1]))
                ::join)
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContainingAll("1048577", "1048576");
  }

  @Test
  void serverRefusesAnOversizedCondition() throws IOException {
    LogProperties expected =
        LogProperties.of(Map.of("key", "x".repeat(Limits.MAX_PROPERTIES_BYTES)));
    WriteCondition condition = new WriteCondition(1, WriteCondition.Existence.ANY, expected);
    LocalCluster cluster = CLUSTER.getCluster();
    try (RawConnection connection = RawConnection.open(cluster.getServer(1).getAddress())) {
      connection.send(RawConnection.createHello(cluster.getClusterId(), Role.CLIENT, 1, ""));
      connection.send(
          new Write(1, 0, 0, 1, 0, LogName.of(log), condition, new WriteOperation.Delete()));

      assertThat(connection.receive(Refusal.class).message()).contains("condition bytes=");
    }
  }

  @Test
  void badNameIsRejected() {
    CLUSTER.runCommand("append", "n".repeat(513), "a").assertFailure(1, "513", "512");
    CLUSTER.runCommand("append", "", "a").assertFailure(1, "empty");
    CLUSTER.runCommand("read", "a\nb").assertFailure(1, "control character");
    CLUSTER.runCommand("admin", "describe", "").assertFailure(1, "empty");
  }

  /** An excessive length, a wrong checksum, and the start of an HTTP request. */
  @ParameterizedTest
  @ValueSource(strings = {"7fffff7f00000000", "04000000ffffffffffffffff", "474554202f0d0a0d0a"})
  void malformedFrameClosesOnlyItsConnection(String frameHex) throws IOException {
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      Address address = node.getAddress();
      try (Socket socket = new Socket(InetAddress.ofLiteral(address.host()), address.port())) {
        socket.setSoTimeout((int) ClusterExtension.TIMEOUT.toMillis());
        socket.getOutputStream().write(HexFormat.of().parseHex(frameHex));

        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("malformed");
      }
    }
  }

  @Test
  void clientOfAnotherClusterIsRefused() {
    try (GemlogClient client = CLUSTER.createClientBuilder().clusterId("other").build()) {
      assertThatThrownBy(client.append(log, new byte[1])::join)
          .hasCauseInstanceOf(RejectedException.class)
          .hasMessageContainingAll("clusterId=other", CLUSTER.getCluster().getClusterId());
    }
  }

  @Test
  void serverOfAnotherClusterHalts(@TempDir Path directory) throws Exception {
    runServer("other", findFreeAddress(), directory)
        .assertFailure(1, "clusterId=other", CLUSTER.getCluster().getClusterId());
  }

  @Test
  void dataDirectoryInUseIsRefused() throws Exception {
    LocalCluster cluster = CLUSTER.getCluster();
    Path directory = cluster.getServer(1).getDataDirectory();

    runServer(cluster.getClusterId(), findFreeAddress(), directory)
        .assertFailure(1, "in use", directory.toString());
  }

  @Test
  void portInUseIsRefused(@TempDir Path directory) throws Exception {
    LocalCluster cluster = CLUSTER.getCluster();
    Address address = cluster.getServer(1).getAddress();

    runServer(cluster.getClusterId(), address, directory)
        .assertFailure(1, "in use", address.toString());
  }

  @Test
  void clusterStartReportsPortInUseAndThenAcceptsAnother(@TempDir Path directory)
      throws IOException {
    int basePort = CLUSTER.getCluster().getLayout().basePort();

    CommandResult.runCommand(
            "cluster",
            "start",
            "--servers=1",
            "--controllers=1",
            "--base-port=" + basePort,
            "--directory=" + directory)
        .assertFailure(1, "controller-1 failed to start", "in use", ":" + (basePort + 2));

    assertThat(LocalCluster.open(directory).getNodes()).noneMatch(LocalNode::isRunning);

    String freePort = "--base-port=" + FreePorts.findRange(3);
    try {
      CommandResult.runCommand("cluster", "start", freePort, "--directory=" + directory)
          .assertSuccess();
    } finally {
      LocalCluster.open(directory).kill();
    }
  }

  private static CommandResult runServer(String clusterId, Address address, Path directory)
      throws Exception {
    return CommandResult.runProcess(
        CommandResult.createProcess(
            "server",
            "--id=1",
            "--cluster-id=" + clusterId,
            "--address=" + address,
            "--controllers=" + CLUSTER.getCluster().getNode(NodeId.ofController(1)).getAddress(),
            "--data-directory=" + directory));
  }

  private static Address findFreeAddress() {
    return new Address(ClusterLayout.HOST, FreePorts.findRange(1));
  }

  private static List<Optional<ProcessHandle>> findProcesses() {
    return CLUSTER.getCluster().getNodes().stream().map(LocalNode::findProcess).toList();
  }
}
