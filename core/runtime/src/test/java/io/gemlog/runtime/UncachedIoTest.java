package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UncachedIoTest {
  private static final int FILE_BYTES = (1 << 20) + 1234;

  @Test
  void cachedAndUncachedAccessesAgreeAtAnyAlignment(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    byte[] expected = new byte[FILE_BYTES];
    try (LocalDisk disk = LocalDisk.open(directory);
        DiskFile file = disk.openFile("data")) {
      file.writeUncached(0, ByteBuffer.wrap(expected));
      for (int round = 0; round < 40; round++) {
        int offset = random.nextInt(FILE_BYTES) & (round % 2 == 0 ? -DiskFile.PAGE_BYTES : -1);
        byte[] update = new byte[random.nextInt(FILE_BYTES - offset + 1)];
        random.nextBytes(update);
        System.arraycopy(update, 0, expected, offset, update.length);
        file.writeUncached(offset, ByteBuffer.wrap(update));

        int start = random.nextInt(FILE_BYTES);
        ByteBuffer uncached = ByteBuffer.allocate(FILE_BYTES - start);
        file.readUncached(start, uncached);
        assertThat(uncached.array()).isEqualTo(Arrays.copyOfRange(expected, start, FILE_BYTES));
        ByteBuffer cached = ByteBuffer.allocate(FILE_BYTES);
        file.read(0, cached);
        assertThat(cached.array()).isEqualTo(expected);
      }
      assertThat(file.getSize()).isEqualTo(FILE_BYTES);
      assertThatThrownBy(() -> file.readUncached(FILE_BYTES - 1, ByteBuffer.allocate(2)))
          .isInstanceOf(EOFException.class);
    }
  }
}
