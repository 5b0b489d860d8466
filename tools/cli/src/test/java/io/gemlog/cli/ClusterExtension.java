package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.admin.AdminDescribeCommand;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/**
 * A cluster of real processes for one test class. Each test begins with every shard on its targets.
 */
public final class ClusterExtension
    implements BeforeAllCallback, BeforeEachCallback, TestWatcher, AfterAllCallback {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int PRINTED_LOG_LINES = 30;
  private static final int MAX_ATTEMPTS = 3;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final int serverCount;
  private final int controllerCount;
  private final LaunchOptions options;
  private TemporaryCluster temporary;

  public ClusterExtension(int serverCount, int controllerCount) {
    this(serverCount, controllerCount, new LaunchOptions());
  }

  public ClusterExtension(int serverCount, int controllerCount, LaunchOptions options) {
    this.options = options;
    this.serverCount = serverCount;
    this.controllerCount = controllerCount;
  }

  /**
   * Returns options under which neither a drill nor a stall of a busy machine removes a member, for
   * a test that needs a placement to last. Another test must cover its subject under the default
   * settings. A killed server is still removed at once.
   */
  public static LaunchOptions createStallTolerantOptions() {
    LaunchOptions options = new LaunchOptions();
    for (String name :
        List.of(
            "min-suspension-timeout",
            "failure-timeout",
            "sole-failure-timeout",
            "stall-timeout",
            "sole-stall-timeout",
            "slow-peer-timeout")) {
      options.putSetting(NodeId.Role.SERVER, name, "30s");
    }
    return options.putSetting(NodeId.Role.SERVER, "drill-rate", "1000000");
  }

  public LocalCluster getCluster() {
    return temporary.getCluster();
  }

  public ClientBuilder createClientBuilder() {
    return GemlogClient.builder(getCluster().getBootstrapAddresses()).timeout(TIMEOUT);
  }

  public ShardConfiguration getConfiguration(String log) throws IOException {
    try (AdminClient admin = getCluster().connectAdmin(TIMEOUT)) {
      return AdminDescribeCommand.getConfiguration(admin, LogName.of(log));
    }
  }

  /** Returns the members of the log's shard, primary first. */
  public List<LocalNode> getMembers(String log) throws IOException {
    return findServers(getConfiguration(log));
  }

  /**
   * Like {@link #getMembers}, once the shard has three. A stall of a busy machine can remove one
   * for a moment.
   */
  public List<LocalNode> waitForThreeMembers(String log) throws IOException, InterruptedException {
    return findServers(waitForFullConfiguration(log));
  }

  /**
   * Checks that {@code append} gets three copies in a configuration of three members. It is
   * repeated only if a stall has changed the configuration meanwhile.
   */
  public Acknowledgment appendWithThreeCopies(
      String log, Supplier<CompletableFuture<Acknowledgment>> append)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      long version = waitForFullConfiguration(log).version();
      Acknowledgment acknowledgment = append.get().join();
      if (acknowledgment.copyCount() == 3
          || attempt == MAX_ATTEMPTS
          || getConfiguration(log).version() == version) {
        assertThat(acknowledgment.copyCount()).isEqualTo(3);
        return acknowledgment;
      }
    }
  }

  /** Waits until every shard is on its targets. */
  public void waitUntilSettled() throws IOException {
    getCluster().waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
  }

  private ShardConfiguration waitForFullConfiguration(String log)
      throws IOException, InterruptedException {
    while (true) {
      ShardConfiguration configuration = getConfiguration(log);
      if (configuration.members().size() == 3 && configuration.witnesses().isEmpty()) {
        return configuration;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private List<LocalNode> findServers(ShardConfiguration configuration) {
    return configuration.members().stream()
        .map(member -> getCluster().getServer(Partitions.getServerId(member.serverId())))
        .toList();
  }

  /** Returns {@code arguments} with the option that selects this cluster. */
  public String[] addDirectoryOption(String... arguments) {
    return Stream.concat(
            Stream.of(arguments), Stream.of("--directory=" + getCluster().getDirectory()))
        .toArray(String[]::new);
  }

  public CommandResult runCommand(String... arguments) {
    return runCommand(new byte[0], arguments);
  }

  public CommandResult runCommand(byte[] input, String... arguments) {
    return CommandResult.runCommand(input, addDirectoryOption(arguments));
  }

  /** Polls {@code admin status} until its output contains a match of {@code regex}. */
  public void waitForStatus(String regex) throws InterruptedException {
    Pattern pattern = Pattern.compile(regex);
    while (!pattern.matcher(runCommand("admin", "status").assertSuccess()).find()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    temporary =
        TemporaryCluster.start(
            Path.of(System.getProperty("java.io.tmpdir")),
            ClusterLayout.onFreePorts(serverCount, controllerCount),
            options);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    for (LocalNode node : getCluster().getNodes()) {
      node.resume();
    }
    getCluster().start();
    waitUntilSettled();
  }

  @Override
  public void testFailed(ExtensionContext context, Throwable cause) {
    printLogs(getCluster());
  }

  /** Prints the last lines of each node's log. */
  public static void printLogs(LocalCluster cluster) {
    for (LocalNode node : cluster.getNodes()) {
      try {
        List<String> lines = Files.readAllLines(node.getLogFile());
        lines.stream()
            .skip(Math.max(0, lines.size() - PRINTED_LOG_LINES))
            .forEach(line -> System.err.println(node + ": " + line));
      } catch (IOException e) {
        System.err.println(node + ": cannot read the log: " + e);
      }
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (temporary != null) {
      temporary.close();
    }
  }
}
