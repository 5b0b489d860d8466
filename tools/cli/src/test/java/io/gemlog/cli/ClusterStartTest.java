package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class ClusterStartTest {
  @Test
  void startReportsWhyAClusterWithEmptyDisksDoesNotServe(@TempDir Path directory)
      throws IOException {
    try (TemporaryCluster temporary =
        TemporaryCluster.start(directory, ClusterLayout.onFreePorts(1, 1), new LaunchOptions())) {
      LocalCluster cluster = temporary.getCluster();
      cluster.kill();
      for (LocalNode node : cluster.getNodes()) {
        Directories.deleteTree(node.getDataDirectory());
      }

      assertThatThrownBy(() -> cluster.start(ClusterStartTest::cancelIfNotBootstrapped))
          .isInstanceOf(CancellationException.class);
    }
  }

  @Test
  void stopEndsANodeThatHasNoPidFileYet(@TempDir Path directory) throws IOException {
    LocalCluster cluster =
        LocalCluster.create(directory, ClusterLayout.onFreePorts(1, 1), new LaunchOptions());
    LocalNode server = cluster.getServer(1);
    cluster.startNode(server.getId());
    ProcessHandle process = server.findProcess().orElseThrow();
    try {
      Files.delete(server.getDataDirectory().resolveSibling("pid"));

      cluster.stop();

      assertThat(process.info().commandLine()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void nodesScriptStopsANodeThatDoesNotListenYet(@TempDir Path directory) throws Exception {
    Path pidFile = directory.resolve("program.pid");
    Path program =
        Files.writeString(
            directory.resolve("program"),
            "#!/bin/sh\necho $$ >'%s'\nwhile sleep 0.1; do :; done\n".formatted(pidFile));
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    runNodesScript("start", directory, "--program", program.toString(), "--timeout", "1")
        .assertFailure(1, "--timeout=1");
    while (!Files.exists(pidFile) || Files.size(pidFile) == 0) {
      Thread.sleep(10);
    }
    ProcessHandle process =
        ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip())).orElseThrow();
    try {
      runNodesScript("stop", directory).assertSuccess();

      assertThat(process.info().commandLine()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  /**
   * Like a process that is releasing a large heap, this one loses its command line before it exits.
   */
  @Test
  void nodesScriptWaitsForAProcessThatHasLostItsCommandLine(@TempDir Path directory)
      throws Exception {
    Path program =
        Files.writeString(
            directory.resolve("program"),
            "#!/bin/sh\ntrap 'exec sleep 2' TERM\necho $$ >'%s'\nwhile sleep 0.1; do :; done\n"
                .formatted(directory.toRealPath().resolve("server-1/pid")));
    Files.setPosixFilePermissions(program, PosixFilePermissions.fromString("rwx------"));
    runNodesScript("start", directory, "--program", program.toString()).assertSuccess();
    ProcessHandle process =
        ProcessHandle.of(
                Long.parseLong(Files.readString(directory.resolve("server-1/pid")).strip()))
            .orElseThrow();
    try {
      runNodesScript("stop", directory).assertSuccess();

      assertThat(process.info().commandLine()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }

  private static CommandResult runNodesScript(String action, Path directory, String... options)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            "../../deploy/gemlog-nodes", action, "--directory", directory.toString());
    builder.command().addAll(List.of(options));
    return CommandResult.runProcess(builder);
  }

  private static void cancelIfNotBootstrapped(String reason) {
    if (reason.contains("gemlog admin bootstrap")) {
      throw new CancellationException(reason);
    }
  }
}
