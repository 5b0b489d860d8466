package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocalDiskTest {
  @TempDir Path directory;

  @Test
  void keepsAFileUsableThroughRenameAndDelete() throws IOException {
    try (LocalDisk disk = LocalDisk.open(directory.resolve("new/data"));
        DiskFile file = disk.openFile("a")) {
      file.write(2, ByteBuffer.wrap(new byte[] {1, 2, 3}));
      file.truncate(4);
      file.sync();
      disk.openFile("b").close();
      assertThat(disk.listFiles()).containsExactly("a", "b");
      disk.renameFile("a", "b");
      assertThat(disk.listFiles()).containsExactly("b");
      disk.deleteFile("b");
      disk.deleteFile("b");
      disk.syncDirectory();
      assertThat(disk.listFiles()).isEmpty();

      ByteBuffer target = ByteBuffer.allocate(4).put((byte) 9);
      file.read(1, target);
      assertThat(target.array()).containsExactly(9, 0, 1, 2);
      assertThatThrownBy(() -> file.read(1, ByteBuffer.allocate(4)))
          .isInstanceOf(EOFException.class)
          .hasMessageContaining("offset=1 length=4 exceeds size=4");
    }
  }

  @Test
  void writesDurablyAtAnyOffsetAndLength() throws IOException {
    try (LocalDisk disk = LocalDisk.open(directory);
        DiskFile file = disk.openFile("a")) {
      long offset = 0;
      for (int length : new int[] {DiskFile.PAGE_BYTES, 1 << 20, 100, DiskFile.PAGE_BYTES}) {
        byte[] expected = new byte[length];
        new Random(length).nextBytes(expected);
        file.writeDurably(offset, ByteBuffer.wrap(expected));
        ByteBuffer actual = ByteBuffer.allocate(length);
        file.read(offset, actual);
        assertThat(actual.array()).isEqualTo(expected);
        offset += length;
      }
      assertThat(file.getSize()).isEqualTo(offset);
    }
  }

  @Test
  void locksTheDirectoryUntilItIsClosed() throws IOException {
    LocalDisk disk = LocalDisk.open(directory);
    assertThatThrownBy(() -> LocalDisk.open(directory.resolve(".")))
        .isInstanceOf(IOException.class)
        .hasMessageStartingWith("data directory in use");
    disk.close();
    LocalDisk.open(directory).close();
  }

  @Test
  void refusesAPathThatIsAFile() throws IOException {
    Path file = Files.createFile(directory.resolve("file"));
    assertThatThrownBy(() -> LocalDisk.open(file))
        .hasMessageStartingWith("cannot open data directory " + file);
  }

  @Test
  void aWorkerRunsTasksInOrderAndNoneAfterAFailure() throws IOException {
    List<Object> events = new ArrayList<>();
    RuntimeException failure = new IllegalStateException("invariant violated");
    try (LocalDisk disk = LocalDisk.open(directory, events::add)) {
      Executor worker = disk.createWorker("test-worker", 1);
      worker.execute(() -> events.add(1));
      worker.execute(() -> events.add(2));
      worker.execute(
          () -> {
            throw failure;
          });
      worker.execute(() -> events.add(3));
    }
    assertThat(events).containsExactly(1, 2, failure);
  }

  @Test
  void createsFilesAndDirectoriesForTheOwnerOnly() throws IOException {
    Path data = directory.resolve("data");
    try (LocalDisk disk = LocalDisk.open(data)) {
      disk.openFile("a").close();
    }

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data)))
        .isEqualTo("rwx------");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(data.resolve("a"))))
        .isEqualTo("rw-------");
  }
}
