package io.gemlog.cli;

import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.ProgressPrinter;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    description = "Run a cluster of separate processes on this machine.",
    subcommands = {
      ClusterCommand.StartCommand.class,
      ClusterCommand.StatusCommand.class,
      ClusterCommand.StopCommand.class,
      ClusterTrainCommand.class
    })
final class ClusterCommand {
  abstract static class DirectoryCommand extends Subcommand {
    @Option(
        names = "--directory",
        paramLabel = "DIR",
        description = "Directory of the cluster. Default: ~/.gemlog/cluster.")
    Path directory = LocalCluster.getDefaultDirectory();
  }

  @Command(
      name = "start",
      description = "Start whichever nodes are down, and wait until every shard serves.")
  static final class StartCommand extends DirectoryCommand {
    @Option(
        names = "--servers",
        paramLabel = "N",
        description = "Number of data servers. It may grow later. Default: 3.")
    private @Nullable Integer serverCount;

    @Option(
        names = "--controllers",
        paramLabel = "N",
        description = "Number of controllers. Default: 3.")
    private @Nullable Integer controllerCount;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description =
            "Number of shards at first. Default: " + ClusterLayout.SHARDS_PER_SERVER + " a server.")
    private @Nullable Integer shardCount;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description = "First port, or 0 for any free range; each server takes 3. Default: 7400.")
    private @Nullable Integer basePort;

    @Option(
        names = "--node",
        paramLabel = "ID",
        description = "Start only this node, such as server-2, and wait until it listens.")
    private @Nullable String nodeId;

    @Option(
        names = "--secure",
        description = "Give a new cluster TLS and tokens, in DIR/credentials. It needs openssl 3.")
    private boolean secure;

    @Override
    protected void run(StandardStreams streams) throws IOException {
      LaunchOptions options = new LaunchOptions().detachProcesses();
      if (secure) {
        options.enableSecurity();
      }
      try {
        if (nodeId != null) {
          NodeId id = NodeId.parse(nodeId);
          openCluster(options).startNode(id);
        } else if (LocalCluster.existsIn(directory)) {
          startCluster(openCluster(options), streams);
        } else {
          startCluster(
              LocalCluster.create(directory, createLayout(ClusterLayout.DEFAULT), options),
              streams);
        }
      } catch (IllegalArgumentException e) {
        throw createUsageError(String.valueOf(e.getMessage()));
      }
    }

    private ClusterLayout createLayout(ClusterLayout defaults) {
      int servers = Objects.requireNonNullElse(serverCount, defaults.serverCount());
      int controllers = Objects.requireNonNullElse(controllerCount, defaults.controllerCount());
      ClusterLayout layout =
          requestsFreePorts()
              ? ClusterLayout.onFreePorts(servers, controllers)
              : ClusterLayout.of(
                  servers, controllers, Objects.requireNonNullElse(basePort, defaults.basePort()));
      int defaultShardCount = (serverCount == null ? defaults : layout).shardCount();
      return layout.withShardCount(Objects.requireNonNullElse(shardCount, defaultShardCount));
    }

    private boolean requestsFreePorts() {
      return basePort != null && basePort == 0;
    }

    private LocalCluster openCluster(LaunchOptions options) throws IOException {
      LocalCluster cluster = LocalCluster.open(directory, options);
      if (secure && !cluster.isSecure()) {
        throw createUsageError("--secure cannot change the existing cluster in " + directory);
      }
      ClusterLayout layout = cluster.getLayout();
      if (cluster.isUnused()) {
        cluster.replaceLayout(createLayout(layout));
        return cluster;
      }
      checkUnchanged("--controllers", controllerCount, layout.controllerCount());
      checkUnchanged("--shards", shardCount, layout.shardCount());
      checkUnchanged("--base-port", requestsFreePorts() ? null : basePort, layout.basePort());
      if (serverCount != null && serverCount > layout.serverCount()) {
        cluster.addServers(serverCount - layout.serverCount());
      } else {
        checkUnchanged("--servers", serverCount, layout.serverCount());
      }
      return cluster;
    }

    private void checkUnchanged(String option, @Nullable Integer value, int storedValue) {
      if (value != null && value != storedValue) {
        throw createUsageError(
            "%s=%d differs from %d, the value of the existing cluster in %s"
                .formatted(option, value, storedValue, directory));
      }
    }

    private static String describeStart(LocalCluster cluster, String waitDescription) {
      List<LocalNode> nodes = cluster.getNodes();
      long runningCount = nodes.stream().filter(LocalNode::isRunning).count();
      return runningCount < nodes.size()
          ? "started %d of %d nodes".formatted(runningCount, nodes.size())
          : waitDescription;
    }

    private static void startCluster(LocalCluster cluster, StandardStreams streams)
        throws IOException {
      var waitDescription = new AtomicReference<>("waiting until every shard serves");
      try (var _ =
          new ProgressPrinter(
              streams,
              () -> describeStart(cluster, Objects.requireNonNull(waitDescription.get())))) {
        cluster.start(reason -> waitDescription.set("waiting: " + reason));
      }
      ClusterLayout layout = cluster.getLayout();
      streams.printDiagnostic(
          "%d servers and %d controllers serve %d shards from %s"
              .formatted(
                  layout.serverCount(),
                  layout.controllerCount(),
                  layout.shardCount(),
                  cluster.getDirectory()));
      streams.printDiagnostic(
          "the dashboard is at %s/dashboard".formatted(cluster.getServer(1).getHttpUrl()));
      streams.printLine(
          cluster.getBootstrapAddresses().stream()
              .map(Address::toString)
              .collect(Collectors.joining(",", "GEMLOG_BOOTSTRAP=", "")));
    }
  }

  @Command(name = "status", description = "Print each node with its pid and address.")
  static final class StatusCommand extends DirectoryCommand {
    record NodeStatus(
        String id,
        String role,
        @Nullable Long pid,
        String address,
        @Nullable String httpUrl,
        String dataDirectory) {}

    record ClusterStatus(List<NodeStatus> nodes) {}

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run(StandardStreams streams) throws IOException {
      List<NodeStatus> nodes =
          LocalCluster.open(directory).getNodes().stream().map(StatusCommand::getStatus).toList();
      if (json) {
        streams.printLine(Json.formatValue(new ClusterStatus(nodes)));
        return;
      }
      Table table = new Table("NODE", "PID", "ADDRESS", "DATA DIRECTORY");
      for (NodeStatus node : nodes) {
        String pid = node.pid() == null ? "down" : node.pid().toString();
        table.addRow(node.id(), pid, node.address(), node.dataDirectory());
      }
      table.printTo(streams);
    }

    private static NodeStatus getStatus(LocalNode node) {
      return new NodeStatus(
          node.getId().toString(),
          node.getId().role().toString(),
          node.findProcess().map(ProcessHandle::pid).orElse(null),
          node.getAddress().toString(),
          node.getId().role() == NodeId.Role.SERVER ? node.getHttpUrl() : null,
          node.getDataDirectory().toString());
    }
  }

  @Command(name = "stop", description = "Shut every node down cleanly, and keep the data.")
  static final class StopCommand extends DirectoryCommand {
    @Override
    protected void run(StandardStreams streams) throws IOException {
      LocalCluster.open(directory).stop();
    }
  }
}
