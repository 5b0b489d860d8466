package io.gemlog.check.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.ObservedEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

  @Test
  void largeEntriesReachTheLimitExactly() {
    long firstValue = EntrySizes.LARGE.firstValue;
    List<Integer> sizes = new ArrayList<>();
    for (long value = firstValue; value < firstValue + 20; value++) {
      byte[] data = Payloads.encodeValue(value);
      assertThat(Payloads.decodeValue(data)).isEqualTo(value);
      sizes.add(data.length);
    }
    assertThat(sizes).contains(1 << 20).allMatch(size -> size > 100_000 && size <= 1 << 20);
  }
}
