package io.gemlog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.junit.jupiter.api.Test;

final class ChannelOutputTest {
  private final StringBuilder written = new StringBuilder();

  @Test
  void waitsWhileTheDescriptorIsFull() throws IOException {
    createOutput(/* failingCall= */ 0).write("abc".getBytes(UTF_8));

    assertThat(written).hasToString("abc");
  }

  @Test
  void doesNotRepeatAPartialWrite() {
    OutputStream output = createOutput(/* failingCall= */ 3);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatIOException()
          .isThrownBy(() -> output.write("abc".getBytes(UTF_8)))
          .withMessage("No space left on device");
    }
    assertThat(written).hasToString("a");
  }

  /** The channel accepts one byte at every second call. */
  private OutputStream createOutput(int failingCall) {
    return new ChannelOutput(
        new WritableByteChannel() {
          private int callCount;

          @Override
          public int write(ByteBuffer source) throws IOException {
            if (++callCount == failingCall) {
              throw new IOException("No space left on device");
            }
            if (callCount % 2 == 1) {
              return 0;
            }
            written.append((char) source.get());
            return 1;
          }

          @Override
          public boolean isOpen() {
            return true;
          }

          @Override
          public void close() {}
        });
  }
}
