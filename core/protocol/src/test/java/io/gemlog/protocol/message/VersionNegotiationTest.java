package io.gemlog.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class VersionNegotiationTest {
  private static Hello createHello(int version) {
    return new Hello(version, "cluster", Role.CLIENT, 1, 0, 0, "");
  }

  @ParameterizedTest
  @CsvSource({"2, 3, 2", "3, 2, 2", "3, 3, 3", "3, 4, 3"})
  void selectsTheLowerVersionOnceTheOtherHelloHasArrived(
      int sentVersion, int receivedVersion, int expectedVersion) {
    VersionNegotiation negotiation = new VersionNegotiation();
    assertThat(negotiation.recordSent(createHello(sentVersion))).isEqualTo(1);
    assertThat(negotiation.recordSent(new SessionMessage.Ping())).isEqualTo(sentVersion);

    byte[] received = ByteWriter.encode(createHello(receivedVersion)::writeTo);
    negotiation.recordReceived(Hello.readFrom(new ByteReader(received)));
    assertThat(negotiation.getVersion()).isEqualTo(expectedVersion);
  }

  @Test
  void decoderOfVersion1ReadsItsOwnVersion() {
    ByteReader reader = new ByteReader(ByteWriter.encode(createHello(2)::writeTo));
    assertThat(reader.readVarInt()).isEqualTo(1);
    assertThat(reader.readString()).isEqualTo("cluster");
  }

  @Test
  void refusesAFrameOfAnUnknownVersion() {
    ByteReader frame =
        new ByteReader(ByteWriter.encode(writer -> MessageCodec.selectVersion(100, writer)));
    assertThatThrownBy(() -> MessageCodec.readMessage(frame))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("protocolVersion=100 is not supported");
  }
}
