package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.runtime.Disk;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page of the write-ahead log that holds no batch cannot be read. */
class UnreadableSegmentTest {
  private static final LogName NAME = LogName.of("doc/1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverStartsAndIsTrustedOnlyAfterACleanShutdown(boolean cleanShutdown) {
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

    assertThat(recovered.damaged()).isEqualTo(!cleanShutdown);
    assertThat(fixture.listFiles(DataDirectory.QUARANTINE_PREFIX))
        .containsExactly(DataDirectory.QUARANTINE_PREFIX + segment);
    fixture.appendEntries(0, NAME, 10);
    fixture.assertEntries(0, NAME, 1, 20);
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
