package io.gemlog.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  @TempDir Path directory;
  private final LaunchOptions options = new LaunchOptions();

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

  private List<String> listCacheOptions(NodeId id) {
    Map<String, String> settings =
        Map.of("data-directory", directory.resolve("node/data").toString());
    return options.createCommand(id, "-Dmarker", settings).command().stream()
        .filter(option -> option.startsWith("-XX:AOT"))
        .toList();
  }
}
