package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class OffsetCarryTest {
  @Test
  void offsetHasNoCarryWhileAServerOfVersion1MayRun() {
    Offsets offsets = new Offsets("cluster");
    byte[] carry = {'\r'};

    offsets.setFeatureLevel(1);
    assertThat(offsets.formatOffset(7, carry)).isEqualTo(offsets.formatOffset(7));

    offsets.setFeatureLevel(2);
    assertThat(offsets.formatOffset(7, carry)).isEqualTo(offsets.formatOffset(7) + "_0d");
  }
}
