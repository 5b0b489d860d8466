package io.gemlog.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import org.junit.jupiter.api.Test;

final class NameHasherTest {
  private static final String NAME = "documents/quarterly-report";

  @Test
  void cachedFingerprintAppliesOnlyToItsKey() {
    NameHasher first = new NameHasher(1, 2);
    NameHasher second = new NameHasher(3, 4);
    LogName cached = LogName.of(NAME);

    first.cacheFingerprint(cached);

    assertThat(first.computeFingerprint(cached))
        .isEqualTo(first.computeFingerprint(LogName.of(NAME)));
    assertThat(second.computeFingerprint(cached))
        .isEqualTo(second.computeFingerprint(LogName.of(NAME)))
        .isNotEqualTo(first.computeFingerprint(cached));
  }
}
