package io.gemlog.check.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.ObservedEntry;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

final class PayloadsTest {
  @Test
  void decodesOnlyTheExactBytes() {
    byte[] data = Payloads.encodeValue(42);
    assertThat(Payloads.decodeValue(data)).isEqualTo(42);
    for (int index = 0; index < data.length; index++) {
      byte[] flipped = data.clone();
      flipped[index] ^= 1;
      assertThat(Payloads.decodeValue(flipped)).isEqualTo(ObservedEntry.CORRUPT);
      assertThat(Payloads.decodeValue(Arrays.copyOf(data, index))).isEqualTo(ObservedEntry.CORRUPT);
    }
  }
}
