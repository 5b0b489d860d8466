package io.gemlog.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogIndexTest {
  private final NameHasher hasher = new NameHasher(1, 2);

  @Test
  void noTrimOfARecreatedLogIsChargedToTheIndex() {
    LogIndex index = new LogIndex();
    NameHasher.Fingerprint fingerprint = computeFingerprint(1);
    LogState recreated = LogState.ofDeleted(5).withEntryRange(6, 9);
    List<Long> heapBytes = new ArrayList<>();
    for (LogState state :
        List.of(
            new LogState(true, 2, 5, LogProperties.EMPTY),
            LogState.ofDeleted(5),
            recreated,
            recreated.withEntryRange(8, 9),
            LogState.ofDeleted(9))) {
      index.putState(index.prepareSlot(fingerprint), fingerprint, heapBytes.size() + 1, state, 0);
      heapBytes.add(index.estimateHeapBytes());
      LogIndex loaded = new LogIndex();
      loaded.applyUpdates(new ByteReader(ByteWriter.encode(index::writeAllUpdates)), _ -> {});
      assertThat(loaded.getState(loaded.findSlot(fingerprint))).isEqualTo(state);
      assertThat(loaded.getSequence(loaded.findSlot(fingerprint))).isEqualTo(heapBytes.size());
    }
    assertThat(heapBytes).containsOnly(64L);
  }

  @Test
  void trimOfALogThatSharesItsSummaryIsNotCharged() {
    LogIndex index = new LogIndex();
    LogState state =
        new LogState(
            true, 1, 2, LogProperties.of(Map.of(LifecycleProperties.EXPIRES_AT_MILLIS, "7")));
    for (int number = 1; number <= 2; number++) {
      index.putState(
          index.prepareSlot(computeFingerprint(number)),
          computeFingerprint(number),
          number,
          state,
          0);
    }
    long heapBytes = index.estimateHeapBytes();

    index.putState(
        index.prepareSlot(computeFingerprint(1)),
        computeFingerprint(1),
        3,
        LogStart.TRIMMED.recordIn(state.withEntryRange(2, 2)),
        0);

    assertThat(index.estimateHeapBytes()).isEqualTo(heapBytes);
  }

  @Test
  void firstOtherPropertyOfALogThatSharesItsSummaryIsNotCharged() {
    LogIndex index = new LogIndex();
    var complete = LogProperties.of(Map.of(PropertySummary.MEDIA_TYPE, "text/plain"));
    var partial = PropertySummary.withPartialFlag(complete, true);
    BiConsumer<Integer, LogProperties> putSummary =
        (number, summary) -> {
          var fingerprint = computeFingerprint(number);
          index.putState(
              index.prepareSlot(fingerprint), fingerprint, 1, new LogState(true, 1, 2, summary), 0);
        };
    putSummary.accept(1, complete);
    putSummary.accept(2, complete);
    long heapBytes = index.estimateHeapBytes();

    putSummary.accept(1, partial);

    assertThat(index.estimateHeapBytes()).isEqualTo(heapBytes);
    assertThat(
            Stream.of(1, 2)
                .map(number -> index.getState(index.findSlot(computeFingerprint(number)))))
        .extracting(LogState::properties)
        .containsExactly(partial, complete);
    index.removeLog(computeFingerprint(2));
    index.removeLog(computeFingerprint(1));
    assertThat(index.estimateHeapBytes()).isZero();
  }

  @Test
  void keepsTheStartOfEachLogThroughChangesRemovalsAndAReload() {
    LogIndex index = new LogIndex();
    IntFunction<LogState> states =
        number -> {
          LogProperties properties =
              number % 3 == 0
                  ? LogProperties.EMPTY
                  : LogProperties.of(Map.of(PropertySummary.MEDIA_TYPE, "text/" + number % 3));
          LogState state =
              new LogState(
                  true, 5, 9, PropertySummary.withPartialFlag(properties, number % 5 == 0));
          return number % 4 == 3
              ? state
              : List.of(LogStart.values()).get(number % 4).recordIn(state);
        };
    for (int offset : new int[] {1, 0}) {
      for (int number = 1; number <= 600; number++) {
        NameHasher.Fingerprint fingerprint = computeFingerprint(number);
        index.putState(
            index.prepareSlot(fingerprint),
            fingerprint,
            Long.MAX_VALUE - number,
            states.apply(number + offset),
            0);
      }
    }
    for (int number = 1; number <= 400; number++) {
      index.removeLog(computeFingerprint(number));
    }

    LogIndex loaded = new LogIndex();
    loaded.applyUpdates(new ByteReader(ByteWriter.encode(index::writeAllUpdates)), _ -> {});

    for (int number = 401; number <= 600; number++) {
      int slot = loaded.findSlot(computeFingerprint(number));
      assertThat(loaded.getState(slot)).isEqualTo(states.apply(number));
      assertThat(loaded.getSequence(slot)).isEqualTo(Long.MAX_VALUE - number);
    }
  }

  @Test
  void trimmedRecreatedLogsStayWithinTheirChargeThroughResizesAndRemovals() {
    LogIndex index = new LogIndex();
    IntFunction<LogState> states = n -> LogState.ofDeleted(n).withEntryRange(n + 3, n + 9);
    for (int number = 1; number <= 20_000; number++) {
      NameHasher.Fingerprint fingerprint = computeFingerprint(number);
      index.putState(index.prepareSlot(fingerprint), fingerprint, 1, states.apply(number), 0);
    }
    assertThat(index.estimateHeapBytes()).isEqualTo(64L * 20_000);
    assertThat(index.getTableBytes()).isLessThan(index.estimateHeapBytes());

    for (int number = 1; number <= 15_000; number++) {
      index.removeLog(computeFingerprint(number));
    }

    for (int number = 15_001; number <= 20_000; number++) {
      assertThat(index.getState(index.findSlot(computeFingerprint(number))))
          .isEqualTo(states.apply(number));
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 52", "1000003, 63"})
  void boundsTheBytesPerLogAndSurvivesEncoding(long numberFactor, long maxBytesPerLog) {
    LogIndex index = new LogIndex();
    for (int number = 1; number <= 20_000; number++) {
      NameHasher.Fingerprint fingerprint = computeFingerprint(number);
      index.putState(
          index.prepareSlot(fingerprint),
          fingerprint,
          number,
          createState(number, numberFactor),
          0);
      if (number >= 100) {
        assertThat(index.getTableBytes()).isLessThanOrEqualTo(maxBytesPerLog * number);
      }
    }
    assertThat(index.estimateHeapBytes()).isLessThan(64L * 20_000 + 1_000);

    LogIndex loaded = new LogIndex();
    loaded.reserveCapacity(index.getLogCount());
    loaded.applyUpdates(new ByteReader(ByteWriter.encode(index::writeAllUpdates)), _ -> {});
    assertThat(loaded.getTableBytes()).isLessThanOrEqualTo(maxBytesPerLog * 20_000);
    for (int number = 1; number <= 20_000; number++) {
      assertThat(loaded.getState(loaded.findSlot(computeFingerprint(number))))
          .isEqualTo(createState(number, numberFactor));
    }
    assertThat(loaded.getState(loaded.findSlot(computeFingerprint(0))))
        .isEqualTo(LogState.NEVER_WRITTEN);
  }

  @Test
  void keepsTheLargestEntryNumbers() {
    LogIndex index = new LogIndex();
    NameHasher.Fingerprint fingerprint = computeFingerprint(1);
    for (long first :
        new long[] {
          (1L << 31) - 1, 1L << 31, (1L << 32) + 1, 5, (1L << 62) - 1, 1L << 62, Long.MAX_VALUE
        }) {
      for (boolean exists : new boolean[] {true, false}) {
        LogState state = new LogState(exists, first, first - 1, LogProperties.EMPTY);
        index.putState(index.prepareSlot(fingerprint), fingerprint, 1, state, 0);
        assertThat(index.getState(index.findSlot(fingerprint))).isEqualTo(state);
      }
    }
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

  private static LogState createState(int number, long numberFactor) {
    Map<String, String> properties =
        number % 2 == 0 ? Map.of("media-type", "text/v" + number % 3) : Map.of();
    return new LogState(
        number % 3 > 0,
        numberFactor * number,
        2 * numberFactor * number,
        LogProperties.of(properties));
  }
}
