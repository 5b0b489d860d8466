package io.gemlog.controller.level1;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.codec.ByteWriter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Applies the same entries to this build's state machine and to that of release 0.1.0. */
@EnabledIfSystemProperty(
    named = "gemlog.releases",
    matches = ".+",
    disabledReason = "run .ci/test-upgrade")
class ReleaseReplayTest {
  private static final int SEED_COUNT = 1000;
  private static final int ENTRY_COUNT = 300;

  /** Enough for the history of reconfigurations to reach its limit. */
  private static final int LONG_ENTRY_COUNT = 5000;

  @Test
  void derivesTheSameStateAsTheRelease() throws Exception {
    List<URL> jars = new ArrayList<>();
    try (var files =
        Files.newDirectoryStream(
            Path.of(System.getProperty("gemlog.releases"), "0.1.0/gemlog-cli/target/lib"),
            "{gemlog,slf4j-api}-*.jar")) {
      for (Path file : files) {
        jars.add(file.toUri().toURL());
      }
    }
    try (var loader =
        new URLClassLoader(jars.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
      Class<?> releaseClass = loader.loadClass("io.gemlog.controller.state.ConfigurationLog");
      IntStream.range(0, SEED_COUNT)
          .parallel()
          .forEach(seed -> assertDoesNotThrow(() -> compareStates(releaseClass, seed)));
    }
  }

  private static void compareStates(Class<?> releaseClass, int seed) throws Exception {
    Runnable listener = () -> {};
    Object release = releaseClass.getConstructor(Runnable.class).newInstance(listener);

    ConfigurationLog log = new ConfigurationLog(listener);
    byte[] expected =
        FrozenEntries.createInitialSnapshot(RandomEntries.SHARD_COUNT, RandomEntries.SERVER_COUNT);
    releaseClass.getMethod("restoreSnapshot", byte[].class).invoke(release, expected);
    RandomEntries entries = new RandomEntries(log, new Random(seed));
    for (int index = 0; index < (seed == 0 ? LONG_ENTRY_COUNT : ENTRY_COUNT); index++) {
      if (index % 100 == 0) {
        log.restoreSnapshot(expected);
      }
      byte[] entry = entries.createEntry();
      log.applyEntry(entry);
      releaseClass.getMethod("applyEntry", byte[].class).invoke(release, entry);
      expected = (byte[]) releaseClass.getMethod("encodeSnapshot").invoke(release);
      byte[] snapshot = log.encodeSnapshot();
      assertThat(snapshot).as("seed=%d index=%d", seed, index).startsWith(expected);

      assertThat(ByteWriter.encode(log.getState()::writeTo))
          .as("the state that the migration would inherit at seed=%d index=%d", seed, index)
          .isEqualTo(reencodeSnapshot(expected));
    }
  }

  private static byte[] reencodeSnapshot(byte[] snapshot) {
    ConfigurationLog log = new ConfigurationLog(() -> {});
    log.restoreSnapshot(snapshot);
    return ByteWriter.encode(log.getState()::writeTo);
  }
}
