package io.gemlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A start cannot read a page of the write-ahead log. */
class UnreadableSegmentTest {
  private static final LogName NAME = LogName.of("doc/1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unusedPageLeavesTheDiskTrusted(boolean cleanShutdown) {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.WAL_SEGMENT_SIZE, "128KiB"));
    fixture.storage.writeIncarnation(1);
    fixture.appendEntries(0, NAME, 10);
    if (cleanShutdown) {
      fixture.stop();
    }
    String segment = fixture.listFiles(DataDirectory.WAL_PREFIX).getFirst();
    long lastByte = fixture.disk.getFileSize(segment) - 1;
    fixture.diskWrapper = disk -> failReads(disk, segment, lastByte);

    DiskState recovered = fixture.restartAfterPowerLoss();

    assertThat(recovered.damaged()).isFalse();
    assertThat(recovered.cleanShutdown()).isEqualTo(cleanShutdown);
    assertThat(fixture.listFiles(DataDirectory.QUARANTINE_PREFIX))
        .containsExactly(DataDirectory.QUARANTINE_PREFIX + segment);
    fixture.appendEntries(0, NAME, 10);
    fixture.assertEntries(0, NAME, 1, 20);
  }

  /** The log ends at several offsets, in its first segment and after rollovers and checkpoints. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 8, 13, 21})
  void temporaryErrorInAnyPageLosesNothing(int batchCount) {
    StorageFixture fixture = new StorageFixture();
    fixture.storage.writeIncarnation(1);
    fixture.stop();
    fixture.restartAfterPowerLoss();
    fixture.storage.writeIncarnation(2);
    ShardStorage shard = fixture.storage.openShard(0);
    for (int index = 0; index < batchCount; index++) {
      shard.appendRecord(StorageFixture.createAppend(shard, NAME, new byte[index % 3 * 3_000]));
      shard.commitNextRecord();
      fixture.sync();
    }
    fixture.machine.losePower();
    SimulatedDisk.Snapshot intact = fixture.disk.takeSnapshot();

    for (String segment : fixture.listFiles(DataDirectory.WAL_PREFIX)) {
      for (long page = 0;
          page < fixture.disk.getFileSize(segment) / BatchHeader.PAGE_BYTES;
          page++) {
        long offset = page * BatchHeader.PAGE_BYTES;
        fixture.diskWrapper = disk -> failReads(disk, segment, offset);
        fixture.start();
        fixture.diskWrapper = UnaryOperator.identity();

        DiskState recovered = fixture.restartAfterPowerLoss();
        assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(batchCount);
        assertThat(recovered.damaged()).isFalse();
        fixture.machine.losePower();
        fixture.disk.restoreSnapshot(intact);
      }
    }
  }

  @Test
  void permanentErrorInABatchFailsEachStartUntilTheOperatorSkipsThePage() throws IOException {
    StorageFixture fixture = new StorageFixture();
    fixture.appendEntries(0, NAME, 1);
    fixture.appendEntries(0, NAME, 1);
    String segment = fixture.listFiles(DataDirectory.WAL_PREFIX).getFirst();
    fixture.diskWrapper = disk -> failReads(disk, segment, BatchHeader.PAGE_BYTES);
    fixture.machine.losePower();
    for (int attempt = 0; attempt < 3; attempt++) {
      fixture.start();
      assertThat(fixture.machine.getProcess().getFailure())
          .hasStackTraceContaining("cannot read file=" + segment + " at offset=4096")
          .hasStackTraceContaining("skip-unreadable-pages");
    }

    Disk disk = fixture.machine.startProcess().getDisk();
    disk.openFile("skip-unreadable-pages").close();
    disk.syncDirectory();

    assertThat(fixture.restartAfterPowerLoss().damaged()).isTrue();
    assertThat(fixture.storage.openShard(0).getLastSequence()).isEqualTo(1);
    assertThat(fixture.listFiles(""))
        .contains(DataDirectory.QUARANTINE_PREFIX + segment)
        .doesNotContain("skip-unreadable-pages");
  }

  private static Disk failReads(Disk disk, String name, long failingOffset) {
    return createProxy(
        Disk.class,
        (_, method, arguments) -> {
          Object result = method.invoke(disk, arguments);
          return result instanceof DiskFile file && arguments[0].equals(name)
              ? failReads(file, failingOffset)
              : result;
        });
  }

  private static DiskFile failReads(DiskFile file, long failingOffset) {
    return createProxy(
        DiskFile.class,
        (_, method, arguments) -> {
          if (method.getName().startsWith("read")
              && (long) arguments[0] <= failingOffset
              && (long) arguments[0] + ((ByteBuffer) arguments[1]).remaining() > failingOffset) {
            throw new IOException("Input/output error");
          }
          return method.invoke(file, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
