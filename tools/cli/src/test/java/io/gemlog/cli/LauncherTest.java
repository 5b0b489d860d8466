package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the launch script with a JVM that prints its arguments. */
@EnabledOnOs(OS.LINUX)
final class LauncherTest {
  @TempDir private Path directory;

  @Test
  void onlyAServerOfOneCoreGetsItsCompilerOptions() throws Exception {
    Path launcher = CommandResult.installLauncher(directory);
    Files.writeString(directory.resolve("release"), "JAVA_VERSION=\"25\"");
    writeProgram("java", "echo \"$@\"");

    assertThat(runLauncher(launcher, "server", /* coreCount= */ 1))
        .containsSubsequence("/server.jvm-options", "/single-core-server.jvm-options");
    assertThat(runLauncher(launcher, "controller", /* coreCount= */ 1))
        .doesNotContain("single-core");
    assertThat(runLauncher(launcher, "server", /* coreCount= */ 2)).doesNotContain("single-core");
  }

  @Test
  void commandWithoutHeapDoesNotExitLikeAConflict() throws Exception {
    Path input = Files.write(directory.resolve("input"), new byte[9 << 20]);
    String launcher = CommandResult.installLauncher(directory).toString();
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      String bootstrap = "--bootstrap=localhost:" + server.getLocalPort();
      var builder = new ProcessBuilder("bash", launcher, "append", "log", bootstrap);
      builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
      builder.environment().put("GEMLOG_JAVA_OPTIONS", "-Xmx16m");

      CommandResult result = CommandResult.runProcess(builder.redirectInput(input.toFile()));

      assertThat(result.exitStatus()).isEqualTo(137);
      assertThat(result.error()).contains("OutOfMemoryError");
    }
  }

  private void writeProgram(String name, String command) throws IOException {
    Path program = Files.writeString(directory.resolve("bin/" + name), "#!/bin/sh\n" + command);
    assertThat(program.toFile().setExecutable(true)).isTrue();
  }

  private String runLauncher(Path launcher, String role, int coreCount) throws Exception {
    writeProgram("nproc", "echo " + coreCount);
    ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), role);
    builder.environment().put("JAVA_HOME", directory.toString());
    builder.environment().put("PATH", directory.resolve("bin") + ":" + System.getenv("PATH"));
    return CommandResult.runProcess(builder).assertSuccess();
  }
}
