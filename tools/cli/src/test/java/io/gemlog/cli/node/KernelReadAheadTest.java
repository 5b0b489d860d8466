package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.gemlog.runtime.DiskFile;
import io.gemlog.runtime.LocalDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KernelReadAheadTest {
  private static final Path COUNTERS_FILE = Path.of("/proc/thread-self/io");
  private static final String COUNTER_PREFIX = "read_bytes: ";
  private static final int BLOCK_BYTES = 16 << 10;
  private static final int BLOCK_COUNT = 8;

  @TempDir Path directory;

  @Test
  void adjacentBlocksAreReadWithoutTheFollowingOnes() throws IOException {
    assumeTrue(Files.isReadable(COUNTERS_FILE));
    try (LocalDisk disk = LocalDisk.open(directory)) {
      disk.setFileInitializer(
          (name, channel) -> {
            if (name.equals("advised")) {
              KernelReadAhead.disableFor(channel);
            }
          });
      long requestedBytes = (long) BLOCK_COUNT * BLOCK_BYTES;

      assumeTrue(countDeviceBytes(disk, "plain") > requestedBytes, "the file system reads ahead");
      assertThat(countDeviceBytes(disk, "advised")).isLessThanOrEqualTo(requestedBytes);
    }
  }

  /** Returns what the device reads for the first blocks of a new file that is not cached. */
  private static long countDeviceBytes(LocalDisk disk, String name) throws IOException {
    try (DiskFile file = disk.openFile(name)) {
      file.writeDurably(0, ByteBuffer.allocate(4 * BLOCK_COUNT * BLOCK_BYTES));
      long startBytes = readCounter();
      for (long block = 0; block < BLOCK_COUNT; block++) {
        file.read(block * BLOCK_BYTES, ByteBuffer.allocate(BLOCK_BYTES));
      }
      return readCounter() - startBytes;
    }
  }

  private static long readCounter() throws IOException {
    return Files.readAllLines(COUNTERS_FILE).stream()
        .filter(line -> line.startsWith(COUNTER_PREFIX))
        .mapToLong(line -> Long.parseLong(line.substring(COUNTER_PREFIX.length())))
        .sum();
  }
}
