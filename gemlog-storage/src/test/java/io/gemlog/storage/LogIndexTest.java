package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LogIndexTest {
  private final NameHasher hasher = new NameHasher(1, 2);

  @Test
  void usesAtMost64BytesPerLogAndSurvivesEncoding() {
    LogIndex index = new LogIndex();
    for (int number = 1; number <= 20_000; number++) {
      NameHasher.Fingerprint fingerprint = computeFingerprint(number);
      index.putState(index.prepareSlot(fingerprint), fingerprint, number, createState(number), 0);
      if (number >= 100) {
        assertThat(index.getTableBytes()).isLessThanOrEqualTo(64L * number);
      }
    }
    LogIndex loaded = new LogIndex();
    loaded.reserveCapacity(index.getLogCount());
    loaded.applyUpdates(new ByteReader(ByteWriter.encode(index::writeAllUpdates)));
    assertThat(loaded.getTableBytes()).isLessThanOrEqualTo(64L * 20_000);
    for (int number = 1; number <= 20_000; number++) {
      assertThat(loaded.getState(loaded.findSlot(computeFingerprint(number))))
          .isEqualTo(createState(number));
    }
    assertThat(loaded.getState(loaded.findSlot(computeFingerprint(0))))
        .isEqualTo(LogState.NEVER_WRITTEN);
  }

  /** The expected value is from OpenSSL's SIPHASH with c-rounds:1 and d-rounds:3. */
  @Test
  void fingerprintIsSipHash13() {
    assertThat(
            new NameHasher(0x0706050403020100L, 0x0f0e0d0c0b0a0908L)
                .computeFingerprint(LogName.of("documents/42")))
        .isEqualTo(new NameHasher.Fingerprint(0x85985d833bdca713L, 0xac607681));
  }

  private NameHasher.Fingerprint computeFingerprint(int number) {
    return hasher.computeFingerprint(LogName.of("doc/" + number));
  }

  private static LogState createState(int number) {
    Map<String, String> properties = number % 100 == 0 ? Map.of("key", "v" + number) : Map.of();
    return new LogState(number % 3 > 0, number, 2L * number, LogProperties.of(properties));
  }
}
