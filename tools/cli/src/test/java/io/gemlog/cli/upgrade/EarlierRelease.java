package io.gemlog.cli.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.GemlogCommand;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.NodeId.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A build of an earlier release, which {@code .ci/test-upgrade} has made from the git history. */
enum EarlierRelease {
  VERSION_0_1_0("0.1.0", "gemlog-cli"),
  VERSION_0_2_0("0.2.0", "tools/cli"),
  VERSION_0_3_0("0.3.0", "tools/cli");

  /** Names the directory that has one checkout for each release. */
  static final String DIRECTORY_PROPERTY = "gemlog.releases";

  private final String version;
  private final String commandModule;

  EarlierRelease(String version, String commandModule) {
    this.version = version;
    this.commandModule = commandModule;
  }

  Path getSourceDirectory() {
    return Path.of(System.getProperty(DIRECTORY_PROPERTY), version);
  }

  /** Returns a handle that launches the nodes in {@code directory} with this release. */
  LocalCluster openCluster(Path directory) throws IOException {
    return LocalCluster.open(
        directory, createLaunchOptions().setClassPath(getLibraryDirectory() + "/*"));
  }

  static LaunchOptions createLaunchOptions() {
    return new LaunchOptions().setServerMemory(512).putSetting(Role.SERVER, "cors-origins", "*");
  }

  /** Starts and bootstraps the new cluster in {@code directory}, and waits for full strength. */
  LocalCluster startCluster(Path directory) throws IOException, InterruptedException {
    LocalCluster cluster = openCluster(directory);
    cluster.startNodes(cluster.getNodes());
    runCommand(
        cluster,
        "admin",
        "bootstrap",
        "--servers=" + cluster.getLayout().serverCount(),
        "--shards=" + cluster.getLayout().shardCount());
    runCommand(cluster, "admin", "wait");
    return cluster;
  }

  /** Runs this release's command on {@code cluster}, and returns its output. It must succeed. */
  String runCommand(LocalCluster cluster, String... arguments)
      throws IOException, InterruptedException {
    return readOutput(createCommand(cluster, arguments).start());
  }

  ProcessBuilder createCommand(LocalCluster cluster, String... arguments) {
    ProcessBuilder builder = createProgram(GemlogCommand.class.getName(), arguments);
    builder.command().addAll(List.of("--directory=" + cluster.getDirectory(), "--timeout=60"));
    return builder;
  }

  /** Returns a process that runs a class or a source file on this release's class path. */
  ProcessBuilder createProgram(String program, String... arguments) {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "@" + getLibraryDirectory().resolve("common.jvm-options"),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                getLibraryDirectory() + "/*",
                program));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  /** Ends the input of {@code process}, and returns its remaining output once it has succeeded. */
  static String readOutput(Process process) throws IOException, InterruptedException {
    process.getOutputStream().close();
    String output = process.inputReader(UTF_8).readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private Path getLibraryDirectory() {
    return getSourceDirectory().resolve(commandModule).resolve("target/lib");
  }

  @Override
  public String toString() {
    return version;
  }
}
