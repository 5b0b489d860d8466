package io.gemlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  @TempDir Path directory;
  private LaunchOptions options = new LaunchOptions();

  @BeforeEach
  void createServerCache() throws IOException {
    Files.createFile(directory.resolve("server.aot"));
    options.setClassPath(directory.resolve("first.jar") + File.pathSeparator + "second.jar");
  }

  @Test
  void nodeUsesOnlyTheCacheOfItsRole() {
    assertThat(listCacheOptions(NodeId.ofServer(1)))
        .containsExactly("-XX:AOTCache=" + directory.resolve("server.aot"));
    assertThat(listCacheOptions(NodeId.ofController(1))).isEmpty();
  }

  @Test
  void recordingNodeIgnoresTheExistingCache() {
    options.recordAotCaches();

    assertThat(listCacheOptions(NodeId.ofServer(1)))
        .containsExactly("-XX:AOTCacheOutput=" + directory.resolve("node/recording.aot"));
  }

  /** The machine code of another processor would end the node with SIGILL. */
  @Test
  void nodeLoadsNoMachineCodeFromItsCache() throws Exception {
    NodeId id = NodeId.ofController(1);
    options.recordAotCaches();
    Files.createDirectory(directory.resolve("node"));
    runJvm(id, "-XX:+UnlockDiagnosticVMOptions", "-XX:+AOTAdapterCaching");
    Files.move(directory.resolve("node/recording.aot"), directory.resolve("controller.aot"));
    options = new LaunchOptions();
    options.setClassPath(directory.resolve("first.jar").toString());

    assertThat(runJvm(id, "-XX:AOTMode=on", "-Xlog:aot+codecache+init"))
        .doesNotContain("AOT code entries");
  }

  /** Runs {@code java -version} with the JVM options of the node, and returns its output. */
  private String runJvm(NodeId id, String... additionalOptions) throws Exception {
    List<String> nodeCommand = createCommand(id);
    List<String> command = new ArrayList<>(nodeCommand.subList(0, nodeCommand.indexOf("-cp")));
    command.addAll(List.of(additionalOptions));
    command.add("-version");
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  private List<String> listCacheOptions(NodeId id) {
    return createCommand(id).stream().filter(option -> option.startsWith("-XX:AOT")).toList();
  }

  private List<String> createCommand(NodeId id) {
    Map<String, String> settings =
        Map.of("data-directory", directory.resolve("node/data").toString());
    return options.createCommand(id, "-Dmarker", settings).command();
  }
}
