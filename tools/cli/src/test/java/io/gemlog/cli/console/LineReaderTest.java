package io.gemlog.cli.console;

import static io.gemlog.protocol.Limits.MAX_ENTRY_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LineReaderTest {
  @Test
  void splitsAtLineFeedAndCrlf() throws IOException {
    assertThat(readLines("a\r\n\n\r\nb\rc\nd", false)).containsExactly("a", "", "", "b\rc", "d");
    assertThat(readLines("a\r\n", true)).containsExactly("a\r");
    assertThat(readLines("", false)).isEmpty();
  }

  @Test
  void acceptsLinesAtTheLimit() throws IOException {
    String line = "x".repeat(MAX_ENTRY_BYTES);

    assertThat(readLines("a\n" + line + "\r\n" + line + "\n" + line, false))
        .map(String::length)
        .containsExactly(1, MAX_ENTRY_BYTES, MAX_ENTRY_BYTES, MAX_ENTRY_BYTES);
  }

  @Test
  void refusesLinesAboveTheLimit() {
    assertThatThrownBy(() -> readLines("a\n" + "x".repeat(MAX_ENTRY_BYTES + 1), false))
        .hasMessageContainingAll("line 2 has 10485761 bytes", "10485760");
    assertThatThrownBy(() -> readLines("x".repeat(3 * MAX_ENTRY_BYTES), false))
        .hasMessageContaining("line 1 has at least");
  }

  /** Delivers 3 bytes per read, which splits lines and their terminators. */
  private static List<String> readLines(String text, boolean keepCarriageReturn)
      throws IOException {
    InputStream input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return super.read(buffer, offset, Math.min(length, 3));
          }
        };
    LineReader reader = new LineReader(input, keepCarriageReturn);
    List<String> lines = new ArrayList<>();
    for (byte[] line = reader.readLine(); line != null; line = reader.readLine()) {
      lines.add(new String(line, UTF_8));
    }
    return lines;
  }
}
