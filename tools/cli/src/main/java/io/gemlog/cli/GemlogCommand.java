package io.gemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.bench.BenchCommand;
import io.gemlog.bench.failure.FaultInjector;
import io.gemlog.check.VerifyCommand;
import io.gemlog.check.fault.ShiftedClock;
import io.gemlog.cli.admin.AdminCommand;
import io.gemlog.cli.admin.TokenCommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.log.AppendCommand;
import io.gemlog.cli.log.BackupCommand;
import io.gemlog.cli.log.ChangesCommand;
import io.gemlog.cli.log.DeleteCommand;
import io.gemlog.cli.log.FenceCommand;
import io.gemlog.cli.log.ForkCommand;
import io.gemlog.cli.log.ListCommand;
import io.gemlog.cli.log.ReadCommand;
import io.gemlog.cli.log.RetainCommand;
import io.gemlog.cli.log.SnapshotCommand;
import io.gemlog.cli.log.TrimCommand;
import io.gemlog.cli.node.NodeCommand;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code gemlog} command. */
@Command(
    name = "gemlog",
    description = "A replicated append-only log server.",
    scope = ScopeType.INHERIT,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100)
public final class GemlogCommand {
  private static final List<String> SUBCOMMAND_NAMES =
      List.of(
          "demo",
          "cluster",
          "server",
          "controller",
          "append",
          "read",
          "trim",
          "retain",
          "fence",
          "fork",
          "snapshot",
          "delete",
          "list",
          "changes",
          "admin",
          "backup",
          "dump",
          "token",
          "bench",
          "verify",
          FaultInjector.SERVER_COMMAND,
          ShiftedClock.SERVER_COMMAND);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Print this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Print the version.")
  boolean versionRequested;

  private final StandardStreams streams;

  private GemlogCommand(StandardStreams streams) {
    this.streams = streams;
  }

  public static void main(String[] arguments) {
    boolean node =
        arguments.length > 0
            && List.of(
                    "server",
                    "controller",
                    FaultInjector.SERVER_COMMAND,
                    ShiftedClock.SERVER_COMMAND)
                .contains(arguments[0]);
    System.setProperty(
        "org.slf4j.simpleLogger.defaultLogLevel",
        System.getenv().getOrDefault("GEMLOG_LOG_LEVEL", node ? "info" : "error"));
    System.exit(runCommand(StandardStreams.ofProcess(), arguments));
  }

  /** Runs one command and returns its exit status. */
  static int runCommand(StandardStreams streams, String... arguments) {
    // The JVM has replaced bytes that it could not decode, so the argument would be stored wrongly.
    if (Arrays.stream(arguments).anyMatch(argument -> argument.contains("\uFFFD"))) {
      streams.printDiagnostic(
          "an argument is not valid %s; use a UTF-8 locale, or pass the data on standard input"
              .formatted(System.getProperty("native.encoding")));
      return ExitCode.USAGE;
    }
    if (arguments.length > 0 && arguments[0].equals("help")) {
      Stream<String> names =
          Arrays.stream(arguments).skip(1).takeWhile(name -> !name.startsWith("-"));
      return runCommand(streams, Stream.concat(names, Stream.of("--help")).toArray(String[]::new));
    }
    CommandLine commandLine = new CommandLine(new GemlogCommand(streams));
    // Building only the subcommand that runs saves loading and inspecting the others.
    boolean known = arguments.length > 0 && SUBCOMMAND_NAMES.contains(arguments[0]);
    for (String name : known ? List.of(arguments[0]) : SUBCOMMAND_NAMES) {
      commandLine.addSubcommand(name, createSubcommand(name));
    }
    commandLine.getCommandSpec().version("gemlog " + getVersion());
    ErrorReporter errorReporter = new ErrorReporter(streams);
    return commandLine
        .setExpandAtFiles(false)
        .setPosixClusteredShortOptionsAllowed(false) // Or data such as -height would mean -h.
        .setOut(new PrintWriter(new OutputStreamWriter(streams.output(), UTF_8), true))
        .setErr(new PrintWriter(new OutputStreamWriter(streams.error(), UTF_8), true))
        .setParameterExceptionHandler(errorReporter)
        .setExecutionExceptionHandler(errorReporter)
        .execute(arguments);
  }

  StandardStreams getStreams() {
    return streams;
  }

  private static Object createSubcommand(String name) {
    return switch (name) {
      case "demo" -> new DemoCommand();
      case "cluster" -> new ClusterCommand();
      case "server" -> NodeCommand.createServerCommand();
      case "controller" -> NodeCommand.createControllerCommand();
      case "dump" -> NodeCommand.createDumpCommand();
      case "append" -> new AppendCommand();
      case "read" -> new ReadCommand();
      case "fence" -> new FenceCommand();
      case "fork" -> new ForkCommand();
      case "retain" -> new RetainCommand();
      case "snapshot" -> new SnapshotCommand();
      case "trim" -> new TrimCommand();
      case "delete" -> new DeleteCommand();
      case "list" -> new ListCommand();
      case "changes" -> new ChangesCommand();
      case "admin" -> new AdminCommand();
      case "backup" -> new BackupCommand();
      case "token" -> new TokenCommand();
      case "bench" -> new BenchCommand();
      case FaultInjector.SERVER_COMMAND -> NodeCommand.createBenchServerCommand();
      case ShiftedClock.SERVER_COMMAND -> NodeCommand.createVerifyServerCommand();
      case "verify" -> new VerifyCommand();
      default -> throw new IllegalArgumentException("unknown subcommand=" + name);
    };
  }

  private static String getVersion() {
    String version = GemlogCommand.class.getPackage().getImplementationVersion();
    return version == null ? "(not packaged)" : version;
  }
}
