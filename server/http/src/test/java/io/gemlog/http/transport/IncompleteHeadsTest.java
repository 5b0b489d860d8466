package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class IncompleteHeadsTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final int CONNECTION_COUNT = 400;
  private static final String LARGE_HEAD =
      "GET / HTTP/1.1\r\nAuthorization: Bearer " + "t".repeat(7_000);

  private final HeadBudget budget = new HeadBudget(4L * LIMIT_BYTES);
  private final IncompleteHeads anonymousInput = new IncompleteHeads(budget.anonymousInput);
  private final IncompleteHeads authorizedInput = new IncompleteHeads(budget.authorizedInput);
  private final List<EmbeddedChannel> channels = new ArrayList<>();

  @AfterEach
  void closeChannels() {
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void oldestLargeHeadsAreClosedBeyondTheLimit() {
    EmbeddedChannel small = connect("GET / HTTP/1.1\r\nHo");

    for (int count = 0; count < CONNECTION_COUNT; count++) {
      connect(LARGE_HEAD);
    }

    assertThat(channels.stream().filter(EmbeddedChannel::isOpen).count())
        .isBetween(2L, 1L + LIMIT_BYTES / 7_000);
    assertThat(small.isOpen()).isTrue();
    assertThat(channels.getLast().isOpen()).isTrue();
  }

  @Test
  void completedAndClosedHeadsAreReleased() {
    EmbeddedChannel oldest = connect(LARGE_HEAD);

    for (int count = 0; count < CONNECTION_COUNT; count++) {
      sendText(connect(LARGE_HEAD), "\r\n\r\n");
      connect(LARGE_HEAD).close();
    }

    assertThat(oldest.isOpen()).isTrue();
  }

  private EmbeddedChannel connect(String text) {
    var decoder = new RequestDecoder(() -> {});
    var meter =
        new PartialInputMeter(
            anonymousInput, authorizedInput, /* usesTls= */ false, decoder::getPartialInputBytes);
    var channel = new EmbeddedChannel(meter, decoder);
    channels.add(channel);
    sendText(channel, text);
    return channel;
  }

  private static void sendText(EmbeddedChannel channel, String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
  }
}
