package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogIdentity;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EventEncoderTest {
  @ParameterizedTest
  @CsvSource({"2097152, 2097152, 1", "100000, 1001, 1", "3145728, 3145728, 128"})
  void onlyVeryLongBase64HasSeveralLines(int pageBytes, int entryBytes, int expectedLineCount) {
    byte[] data = new byte[pageBytes];
    new Random(1).nextBytes(data);

    List<String> lines = receiveLines(EventEncoding.BASE64, data, entryBytes);

    assertThat(lines).hasSize(expectedLineCount);
    assertThat(Base64.getDecoder().decode(String.join("", lines))).isEqualTo(data);
  }

  /** The pattern has 13 bytes, so the parts end at each of its offsets. */
  @ParameterizedTest
  @ValueSource(ints = {7, 1 << 20})
  void textSurvivesTheBoundariesOfParts(int entryBytes) {
    String text = " a 🎨\r\n\n \rb".repeat(30_000);

    List<String> lines = receiveLines(EventEncoding.TEXT, text.getBytes(UTF_8), entryBytes);

    assertThat(String.join("\n", lines)).isEqualTo(text.replaceAll("\r\n?", "\n"));
  }

  @ParameterizedTest
  @EnumSource(names = {"JSON_MESSAGES", "ENTRIES"})
  void longBinaryEntryIsOneJsonObject(EventEncoding encoding) {
    byte[] data = new byte[100_000];
    new Random(1).nextBytes(data);

    assertThat(receiveLines(encoding, data, data.length))
        .containsExactly(
            "[{\"number\":1,\"timestampMillis\":5,\"base64\":\""
                + Base64.getEncoder().encodeToString(data)
                + "\"}]");
  }

  @Test
  void base64OmitsTheCarryThatTheClientHas() {
    Page page =
        new Page(
            ContentType.DEFAULT,
            new LogIdentity(0, 0),
            List.of(new Entry(2, 5, new byte[3])),
            2,
            true,
            false);

    byte[] event =
        new EventEncoder(page, EventEncoding.BASE64, new byte[] {(byte) 0xf0}, "2").next();

    assertThat(new String(event, UTF_8)).contains("data:AAAA\n");
  }

  /** Returns the data lines of a page of {@code data}, as a client decodes them. */
  private static List<String> receiveLines(EventEncoding encoding, byte[] data, int entryBytes) {
    List<Entry> entries = new ArrayList<>();
    for (int start = 0; start < data.length; start += entryBytes) {
      int end = Math.min(data.length, start + entryBytes);
      entries.add(new Entry(entries.size() + 1, 5, Arrays.copyOfRange(data, start, end)));
    }
    Page page =
        new Page(ContentType.DEFAULT, new LogIdentity(0, 0), entries, entries.size(), true, false);
    ByteArrayOutputStream event = new ByteArrayOutputStream();
    new EventEncoder(page, encoding, SplitText.NO_CARRY, "1").forEachRemaining(event::writeBytes);
    return event
        .toString(UTF_8)
        .lines()
        .filter(line -> line.startsWith("data:"))
        .map(line -> line.replaceFirst("data: ?", ""))
        .toList();
  }
}
