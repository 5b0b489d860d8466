package io.gemlog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ChannelInputTest {
  @Test
  void waitsWhileTheDescriptorIsEmpty() throws IOException {
    Iterator<String> parts = List.of("", "a", "", "", "b").iterator();
    var input =
        new ChannelInput(
            new ReadableByteChannel() {
              @Override
              public int read(ByteBuffer target) {
                return parts.hasNext() ? target.put(parts.next().getBytes(UTF_8)).position() : -1;
              }

              @Override
              public boolean isOpen() {
                return true;
              }

              @Override
              public void close() {}
            });

    assertThat(new int[] {input.read(), input.read(), input.read()}).containsExactly('a', 'b', -1);
  }
}
