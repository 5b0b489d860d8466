package io.gemlog.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An integer is converted as one word, except near the end of its array and above 56 bits. */
final class VarLongTest {
  private static final int MAX_PADDING_BYTES = 10;

  static LongStream listValues() {
    SplittableRandom random = new SplittableRandom(1);
    return IntStream.range(0, Long.SIZE - 1)
        .mapToLong(bit -> 1L << bit)
        .flatMap(power -> LongStream.of(power - 1, power, power | random.nextLong(power)));
  }

  @ParameterizedTest
  @MethodSource("listValues")
  void matchesLeb128AtEveryDistanceFromTheEnd(long value) {
    byte[] expected = encodeLeb128(value);
    for (int paddingBytes = 0; paddingBytes <= MAX_PADDING_BYTES; paddingBytes++) {
      int capacity = expected.length + paddingBytes;
      ByteWriter writer = new ByteWriter(capacity).writeVarLong(value);
      assertThat(writer.getArray()).hasSize(capacity);
      assertThat(Arrays.copyOf(writer.getArray(), writer.getSize())).isEqualTo(expected);

      byte[] input = Arrays.copyOf(expected, capacity);
      Arrays.fill(input, expected.length, capacity, (byte) (paddingBytes * 0x55));
      ByteReader reader = new ByteReader(input);
      assertThat(reader.readVarLong()).isEqualTo(value);
      assertThat(reader.getRemainingBytes()).isEqualTo(paddingBytes);
      assertThatThrownBy(new ByteReader(input, 0, expected.length - 1)::readVarLong)
          .isInstanceOf(MalformedDataException.class);
    }
  }

  private static byte[] encodeLeb128(long value) {
    byte[] bytes = new byte[Math.max(1, (BigInteger.valueOf(value).bitLength() + 6) / 7)];
    for (int index = 0; index < bytes.length; index++) {
      bytes[index] =
          (byte) ((value >>> (7 * index) & 0x7f) | (index + 1 < bytes.length ? 0x80 : 0));
    }
    return bytes;
  }
}
