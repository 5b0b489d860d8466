package io.gemlog.storage.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.FileSearch;
import io.gemlog.storage.LocalStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One shard has many deleted logs with long names. */
class ResetTableTest {
  @Test
  void erasureRemovesExactlyTheDeletedLogsOfATableThatExceedsTheBuffers() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "4MiB"));
    ShardStorage shard = fixture.storage.openShard(0);
    byte[] secret = "secret!".getBytes(StandardCharsets.UTF_8);
    int logCount = 8_000;
    for (int index = 0; index < logCount; index++) {
      if (index % 100 == 0) {
        fixture.appendEntries(0, createName(index), 1);
      } else {
        shard.appendRecord(StorageFixture.createAppend(shard, createName(index), secret));
        shard.commitNextRecord();
      }
    }
    for (int index = 0; index < logCount; index++) {
      if (index % 100 != 0) {
        fixture.commitOperation(createName(index), new WriteOperation.Delete());
      }
    }
    assertThat(FileSearch.findFilesWith(fixture.machine, "secret!")).isNotEmpty();

    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);

    assertThat(FileSearch.findFilesWith(fixture.machine, "secret!")).isEmpty();
    fixture.restartAfterPowerLoss();
    for (int index = 0; index < logCount; index += 100) {
      fixture.assertEntries(0, createName(index), 1, 1);
    }
  }

  @Test
  void flushThatCannotReadItsBlocksBackLeavesTheTableToARewrite() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "8MiB"));
    fixture.appendEntries(0, LogName.of("removed"), 1);
    fixture.commitOperation(LogName.of("removed"), new WriteOperation.Delete());
    for (int index = 0; index < 3_000; index++) {
      fixture.commitReset(createName(index), LogState.NEVER_WRITTEN);
    }
    fixture.stop();
    fixture.diskWrapper =
        disk ->
            (Disk)
                Proxy.newProxyInstance(
                    Disk.class.getClassLoader(),
                    new Class<?>[] {Disk.class},
                    (_, method, arguments) -> {
                      Object result = method.invoke(disk, arguments);
                      if (result instanceof DiskFile
                          && fixture
                              .listFiles(DataDirectory.RUN_PREFIX)
                              .equals(List.of(arguments[0].toString()))) {
                        fixture.disk.failReads(arguments[0].toString());
                      }
                      return result;
                    });

    fixture.restartAfterPowerLoss();

    fixture.machine.losePower();
    // The copies of the files are readable.
    fixture.disk.restoreSnapshot(fixture.disk.takeSnapshot());
    fixture.diskWrapper = UnaryOperator.identity();
    fixture.start();
    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() == pass);
    assertThat(FileSearch.findFilesWith(fixture.machine, "removed/0")).isEmpty();
  }

  @Test
  void runOfSupersededDeletesIsRewritten() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "8MiB"));
    for (int index = 0; index < 3_000; index++) {
      fixture.commitReset(LogName.of("log/" + index % 3), LogState.NEVER_WRITTEN);
    }

    fixture.runBackgroundWork();

    assertThat(fixture.getRunBytes()).isBetween(1L, 2_000L);
  }

  @Test
  void deletedNamesMayExceedTheHeap(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx96m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseSerialGC",
                "--class-path",
                System.getProperty("java.class.path"),
                DeleteWorkload.class.getName(),
                Files.createDirectory(directory.resolve("data")).toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor(5, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  private static LogName createName(long index) {
    return LogName.of("x".repeat(500) + index);
  }

  /** Commits the deletes of 100 MB of names, and waits for an erasure. */
  static final class DeleteWorkload {
    private DeleteWorkload() {}

    static void main(String[] arguments) throws IOException, InterruptedException {
      Settings settings =
          LocalStorage.SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "2MiB")
              .with(StorageSettings.TAIL_CACHE_SIZE, "1MiB")
              .with(StorageSettings.WAL_SEGMENT_SIZE, "2MiB");
      try (LocalStorage local = new LocalStorage(Path.of(arguments[0]), settings)) {
        for (int batch = 0; batch < 200; batch++) {
          local.runOnLoop(onDone -> commitDeletes(local.storage, onDone));
        }
        local.runOnLoop(
            onDone -> {
              local.storage.requestErasure();
              onDone.run();
            });
        AtomicLong completedPass = new AtomicLong();
        while (completedPass.get() == 0) {
          Thread.sleep(100);
          local.runOnLoop(
              onDone -> {
                completedPass.set(local.storage.getErasureStatus().completedPass());
                onDone.run();
              });
        }
      }
    }

    private static void commitDeletes(Storage storage, Runnable onDurable) {
      ShardStorage shard = storage.openShard(0);
      for (int count = 0; count < 1_000; count++) {
        long sequence = shard.getLastSequence() + 1;
        LogChange reset = new LogChange.Reset(createName(sequence), LogState.NEVER_WRITTEN);
        shard.appendRecord(new ShardRecord(1, sequence, null, reset));
        shard.commitNextRecord();
      }
      storage.sync(onDurable);
    }
  }
}
