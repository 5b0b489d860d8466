package io.gemlog.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ConnectException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SocketsTest {
  @ParameterizedTest
  @CsvSource({
    "'Connection refused: /127.0.0.1:7400', true",
    "'finishConnect(..) failed with error(-111): Verbindungsaufbau abgelehnt', true",
    "'finishConnect(..) failed with error(-110): Connection timed out', false",
  })
  void recognizesARefusalInAnyLanguage(String message, boolean expected) {
    assertThat(Sockets.isRefusal(new ConnectException(message))).isEqualTo(expected);
  }
}
