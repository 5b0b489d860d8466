package io.gemlog.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Properties that hold for every registered message type. */
@ParameterizedClass
@MethodSource("getMessageTypes")
final class MessageCodecTest {
  private static final int SEED_COUNT = 50;
  private static final int MUTATIONS_PER_SEED = 40;

  private final Class<?> type;

  MessageCodecTest(Class<?> type) {
    this.type = type;
  }

  static Stream<Class<?>> getMessageTypes() {
    return MessageCodec.getRegisteredTypes().stream().sorted(Comparator.comparing(Class::getName));
  }

  private Message createMessage(Random random) throws ReflectiveOperationException {
    return (Message) new RandomValues(random).createValue(type);
  }

  private static byte[] encodeMessage(Message message) {
    return encodeMessage(message, SessionMessage.PROTOCOL_VERSION);
  }

  private static byte[] encodeMessage(Message message, int version) {
    return ByteWriter.encode(
        writer -> {
          MessageCodec.selectVersion(version, writer);
          MessageCodec.writeMessage(message, writer);
        });
  }

  @Test
  void decodesEveryFieldOfVersion2() throws ReflectiveOperationException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      byte[] expected = encodeMessage(createMessage(new Random(seed)), 2);
      assertThat(encodeMessage(MessageCodec.readMessage(new ByteReader(expected)), 2))
          .as("seed=%d", seed)
          .isEqualTo(expected);
    }
  }

  @Test
  void decodesWhatItEncodes() throws ReflectiveOperationException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Message expected = createMessage(new Random(seed));
      ByteReader reader = new ByteReader(encodeMessage(expected));
      assertThat(MessageCodec.readMessage(reader))
          .as("seed=%d", seed)
          .hasSameClassAs(expected)
          .usingRecursiveComparison()
          .isEqualTo(expected);
      reader.checkEnd();
    }
  }

  @Test
  void rejectsTruncatedInput() throws ReflectiveOperationException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encodeMessage(createMessage(random));
      ByteReader reader = new ByteReader(bytes, 0, random.nextInt(bytes.length));
      assertThat(catchThrowable(() -> MessageCodec.readMessage(reader)))
          .as("seed=%d", seed)
          .isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void throwsOnlyMalformedDataExceptionForMutatedInput() throws ReflectiveOperationException {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      byte[] bytes = encodeMessage(createMessage(random));
      for (int mutation = 0; mutation < MUTATIONS_PER_SEED; mutation++) {
        ByteReader reader = new ByteReader(mutateBytes(bytes, random));
        Throwable error = catchThrowable(() -> MessageCodec.readMessage(reader));
        if (error != null) {
          assertThat(error).as("seed=%d", seed).isInstanceOf(MalformedDataException.class);
        }
      }
    }
  }

  /** Overwrites one range. A run of 0xff makes a variable-length integer huge. */
  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = Arrays.copyOf(original, original.length + random.nextInt(16));
    int start = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, start + random.nextInt(1, 11));
    boolean saturate = random.nextBoolean();
    for (int index = start; index < end; index++) {
      bytes[index] = (byte) (saturate ? 0xff : random.nextInt());
    }
    return bytes;
  }
}
