package io.gemlog.cli.admin;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConcurrentKeyChangeTest {
  @TempDir private Path directory;

  @Test
  void concurrentRemovalsAllTakeEffect() {
    String option = "--token-key-file=" + directory.resolve("keys");
    List<String> removedIds =
        Stream.generate(() -> runCommand("token", "add-key", option).assertSuccess().strip())
            .limit(7)
            .toList();
    String retainedId = runCommand("token", "add-key", option).assertSuccess();

    try (var executor = Executors.newCachedThreadPool()) {
      removedIds.stream()
          .map(
              id ->
                  CompletableFuture.supplyAsync(
                      () -> runCommand("token", "remove-key", option, "--", id), executor))
          .toList()
          .forEach(removal -> removal.join().assertSuccess());
    }

    assertThat(runCommand("token", "list-keys", option).assertSuccess()).isEqualTo(retainedId);
  }
}
