package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class FrameParserTest {
  private static final int SEED_COUNT = 1000;
  private static final int MAX_PAYLOAD_BYTES = 256;

  private record Stream(List<String> payloads, byte[] bytes) {}

  private static Stream generateStream(Random random) {
    List<String> payloads = new ArrayList<>();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    for (int index = 0; index < 8; index++) {
      byte[] data = new byte[random.nextInt(MAX_PAYLOAD_BYTES)];
      random.nextBytes(data);
      payloads.add(HexFormat.of().formatHex(data));
      bytes.writeBytes(TestFrames.encodeFrame(ByteWriter.encode(out -> out.writeBytes(data))));
    }
    return new Stream(payloads, bytes.toByteArray());
  }

  /** Returns the payloads before the first error, with the input split at random offsets. */
  private static List<String> parseInChunks(byte[] bytes, Random random) {
    FrameParser parser = new FrameParser(new FrameBuffers());
    List<String> payloads = new ArrayList<>();
    ByteBuf input = Unpooled.wrappedBuffer(bytes);
    while (input.isReadable()) {
      int chunkBytes = 1 + random.nextInt(1 << random.nextInt(10));
      ByteBuf chunk = input.readSlice(Math.min(chunkBytes, input.readableBytes()));
      while (chunk.isReadable()) {
        ByteReader payload;
        try {
          payload = parser.readPayload(chunk);
        } catch (MalformedDataException e) {
          return payloads;
        }
        if (payload != null) {
          payloads.add(HexFormat.of().formatHex(payload.readBytes()));
        }
      }
    }
    return payloads;
  }

  @Test
  void returnsEveryPayloadHoweverTheStreamIsSplit() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Stream stream = generateStream(random);
      assertThat(parseInChunks(stream.bytes(), random))
          .as("seed=%d", seed)
          .isEqualTo(stream.payloads());
    }
  }

  @Test
  void returnsOnlyThePayloadsBeforeACorruptByte() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      Stream stream = generateStream(random);
      stream.bytes()[random.nextInt(stream.bytes().length)] ^= (byte) (1 + random.nextInt(255));
      List<String> payloads = parseInChunks(stream.bytes(), random);
      assertThat(payloads)
          .as("seed=%d", seed)
          .hasSizeLessThan(stream.payloads().size())
          .isEqualTo(stream.payloads().subList(0, payloads.size()));
    }
  }
}
