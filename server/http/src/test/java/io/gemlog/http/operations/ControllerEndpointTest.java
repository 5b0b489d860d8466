package io.gemlog.http.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ControllerEndpointTest {
  /** As on a loop without TLS, every read fills the same buffer. */
  private final ByteBuf receiveBuffer = Unpooled.wrappedBuffer(new byte[256]);

  private final StringBuilder frameInput = new StringBuilder();
  private boolean ready;
  private final ControllerEndpoint endpoint =
      new ControllerEndpoint(null, () -> ready, () -> _ -> {});

  @Test
  void answersARequestThatIsSplitAtAnyIndex() {
    String request = formatRequest("/health");
    for (int index = 1; index < request.length(); index++) {
      assertThat(sendParts(request.substring(0, index), request.substring(index)))
          .as("index=%d", index)
          .startsWith("HTTP/1.1 200");
    }
    assertThat(frameInput).isEmpty();
    assertThat(receiveBuffer.refCnt()).isOne();
  }

  @Test
  void passesOnASplitFrameUnchanged() {
    assertThat(sendParts("01", "2", "345", "6789")).isEmpty();

    assertThat(frameInput).hasToString("0123456789");
    assertThat(receiveBuffer.refCnt()).isOne();
  }

  @Test
  void unreadyControllerIsHealthy() {
    assertThat(sendParts(formatRequest("/health"))).startsWith("HTTP/1.1 200");
    assertThat(sendParts(formatRequest("/ready"))).startsWith("HTTP/1.1 503");

    ready = true;

    assertThat(sendParts(formatRequest("/ready"))).startsWith("HTTP/1.1 200");
  }

  private static String formatRequest(String path) {
    return "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
  }

  /** Passes each part as one read of a new connection, and returns the response. */
  private String sendParts(String... parts) {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            endpoint.createDetector(),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
                frameInput.append(input.toString(US_ASCII));
              }
            });
    for (String part : parts) {
      channel.writeInbound(receiveBuffer.clear().writeBytes(part.getBytes(US_ASCII)).retain());
    }
    StringBuilder response = new StringBuilder();
    for (ByteBuf output; (output = channel.readOutbound()) != null; output.release()) {
      response.append(output.toString(US_ASCII));
    }
    channel.finishAndReleaseAll();
    return response.toString();
  }
}
