package io.gemlog.cli.node;

import io.gemlog.bench.failure.FaultInjector;
import io.gemlog.check.fault.ShiftedClock;
import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.controller.Controller;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** The {@code server} and {@code controller} commands, with one flag for each setting. */
@Command(
    abbreviateSynopsis = true,
    footer = {
      "",
      "Each setting is also a key in the --config file, and an environment variable: --cluster-id",
      "is GEMLOG_CLUSTER_ID. Flags override the environment, which overrides the file."
    })
public sealed class NodeCommand extends Subcommand permits DumpCommand {
  static final List<Setting<?>> SERVER_SETTINGS =
      Stream.concat(DataServer.SETTINGS.stream(), HttpSettings.ALL.stream()).toList();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "Properties file of settings. Default: GEMLOG_CONFIG.")
  private @Nullable Path configurationFile;

  private final Role role;
  private final List<Setting<?>> settings;
  private final Node.Factory factory;

  NodeCommand(Role role, List<Setting<?>> nodeSettings, Node.Factory factory) {
    this.role = role;
    this.settings = Stream.concat(NodeProcess.SETTINGS.stream(), nodeSettings.stream()).toList();
    this.factory = factory;
  }

  public static CommandLine createServerCommand() {
    return createServer(DataServer::start)
        .createCommandLine("Run one data server in the foreground.");
  }

  public static CommandLine createBenchServerCommand() {
    Node.Factory factory =
        context ->
            DataServer.start(
                FaultInjector.wrapContext(
                    context, context.settings().get(NodeProcess.DATA_DIRECTORY)));
    return new NodeCommand(Role.SERVER, DataServer.SETTINGS, factory)
        .createHiddenCommandLine("Run one data server into which a benchmark injects faults.");
  }

  public static CommandLine createVerifyServerCommand() {
    Node.Factory factory =
        context ->
            DataServer.start(
                ShiftedClock.wrapContext(
                    context, context.settings().get(NodeProcess.DATA_DIRECTORY)));
    return createServer(factory)
        .createHiddenCommandLine("Run one data server whose wall clock verify can shift.");
  }

  public static CommandLine createDumpCommand() {
    NodeCommand command = new DumpCommand();
    return command.createCommandLine(
        "Print a shard's entries from the directory of a stopped server.");
  }

  public static CommandLine createControllerCommand() {
    return new NodeCommand(Role.CONTROLLER, Controller.SETTINGS, Controller::start)
        .createCommandLine("Run one controller in the foreground.");
  }

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    Settings values = loadSettings();
    NodeProcess.runNode(new NodeId(role, values.get(NodeSettings.ID)), values, factory);
  }

  private static NodeCommand createServer(Node.Factory factory) {
    return new NodeCommand(Role.SERVER, SERVER_SETTINGS, factory);
  }

  private CommandLine createHiddenCommandLine(String description) {
    CommandLine commandLine = createCommandLine(description);
    commandLine.getCommandSpec().usageMessage().hidden(true);
    return commandLine;
  }

  private CommandLine createCommandLine(String description) {
    CommandLine commandLine = new CommandLine(this);
    commandLine.getCommandSpec().usageMessage().description(description);
    for (Setting<?> setting : settings) {
      commandLine
          .getCommandSpec()
          .addOption(
              OptionSpec.builder("--" + setting.name())
                  .paramLabel("VALUE")
                  .type(String.class)
                  .arity("false".equals(setting.defaultValue()) ? "0..1" : "1")
                  .fallbackValue("true")
                  .description(describeSetting(setting).replace("%", "%%"))
                  .build());
    }
    return commandLine;
  }

  final Settings loadSettings() throws IOException {
    Map<String, String> flags = new TreeMap<>();
    for (Setting<?> setting : settings) {
      String value = getSpec().findOption("--" + setting.name()).getValue();
      if (value != null) {
        flags.put(setting.name(), value);
      }
    }
    try {
      Settings values =
          new SettingsLoader(settings).loadSettings(flags, System.getenv(), configurationFile);
      if (role == Role.SERVER) {
        ReplicationSettings.checkConsistency(values);
        values =
            PartitionLayout.resolveCount(
                values,
                Runtime.getRuntime().availableProcessors(),
                Runtime.getRuntime().maxMemory());
      }
      return MemoryShare.resolveBudget(values, Runtime.getRuntime().maxMemory());
    } catch (IllegalArgumentException e) {
      throw createUsageError(String.valueOf(e.getMessage()));
    }
  }

  private static String describeSetting(Setting<?> setting) {
    String defaultValue = setting.defaultValue();
    if (defaultValue == null) {
      return setting.description() + " Required.";
    }
    return setting.description()
        + (defaultValue.isEmpty() ? "" : " Default: " + defaultValue + ".");
  }
}
