package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class DemoCommandTest {
  @Test
  @Timeout(240)
  void demoVerifiesEveryEditAndRemovesItsCluster(@TempDir Path directory) throws Exception {
    ProcessBuilder builder = CommandResult.createProcess("demo");
    builder.command().add(1, "-Djava.io.tmpdir=" + directory);

    assertThat(CommandResult.runProcess(builder).assertSuccess())
        .contains("has taken over", "during the failover", "Verified");

    assertThat(directory).isEmptyDirectory();
  }
}
