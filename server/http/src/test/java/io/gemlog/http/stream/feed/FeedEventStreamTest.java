package io.gemlog.http.stream.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.feed.FeedPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedEventStreamTest {
  @Test
  void eventIdContinuesAtItsCursor() {
    String cursor = "c".repeat(6000);

    assertThat(FeedEventStream.parseEventId(encodeEventId(cursor))).isEqualTo(cursor);
  }

  /** An empty or absent id would let an EventSource start again from the cursor of its URL. */
  @Test
  void eventIdOfALongerCursorIsRefused() {
    String id = encodeEventId("c".repeat(6001));

    assertThat(id).isNotEmpty();
    assertThatThrownBy(() -> FeedEventStream.parseEventId(id))
        .isInstanceOf(HttpError.class)
        .hasMessageContaining("more than 6000 characters");
  }

  private static String encodeEventId(String cursor) {
    return new String(FeedEventStream.encodeEvent(new FeedPage(List.of(), cursor, true)), UTF_8)
        .lines()
        .filter(line -> line.startsWith("id:"))
        .map(line -> line.substring("id:".length()))
        .findFirst()
        .orElse("");
  }
}
