package io.gemlog.server.producer;

import static io.gemlog.server.producer.ProducerEviction.MAX_IDLE_REGISTRATIONS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.OrderVerdict.Cause;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.protocol.shard.LogChange;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

final class OrderRulesTest {
  private LogState state = new LogState(true, 1, 20, LogProperties.EMPTY);
  private int registrationCount;

  @Test
  void duplicateGetsItsRangeWithinThePipelineDepth() {
    for (int sequence = 0; sequence < 7; sequence++) {
      assertThat(append("own", 0, sequence, 2)).isNull();
      assertThat(append("rival", 0, sequence, 1)).isNull();
    }

    assertThat(getVerdict("own", 0, 6).storedRange()).isEqualTo(new EntryRange(39, 40));
    assertThat(getVerdict("own", 0, 2).storedRange()).isEqualTo(new EntryRange(27, 28));
    assertThat(getVerdict("own", 0, 1).storedRange()).isNull();
    assertThat(getVerdict("own", 0, 1).cause()).isEqualTo(Cause.DUPLICATE);
  }

  @Test
  void activeProducerIsNotEvicted() {
    append("owner", 5, 0, 0);
    for (int sequence = 1; sequence <= 4; sequence++) {
      registerProducers(MAX_IDLE_REGISTRATIONS - 1);
      assertThat(append("owner", 5, sequence, 1)).isNull();
    }
  }

  @Test
  void fenceOutlivesEviction() {
    append("owner", 5, 0, 0);
    append("owner", 5, 1, 1);
    registerProducers(MAX_IDLE_REGISTRATIONS + 30_000);

    assertThat(getVerdict("owner", 5, 1).cause()).isEqualTo(Cause.SEQUENCE_GAP);
    assertThat(getVerdict("owner", 5, 1).nextSequence()).isZero();
    assertThat(getVerdict("owner", 4, 0).cause()).isEqualTo(Cause.STALE_EPOCH);
    assertThat(getVerdict("owner", 4, 0).epoch()).isEqualTo(5);
    assertThat(append("owner", 6, 0, 0)).isNull();
  }

  @Test
  void fenceOutlivesEvictionsFromItsOwnBucket() {
    List<String> ids =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "chosen" + index)
            .filter(id -> computeBucket(id) == 0)
            .limit(200)
            .toList();
    ids.forEach(id -> append(id, 5, 0, 0));
    registerProducers(MAX_IDLE_REGISTRATIONS + 29_800);

    for (String id : ids) {
      assertThat(getVerdict(id, 4, 0).cause()).isEqualTo(Cause.STALE_EPOCH);
    }
  }

  @Test
  void fenceOfRelease030KeepsItsMeaning() {
    String element = computeDigest("old").substring(0, 10) + "5";
    setProperties(Map.of("fences/" + computeBucket("old"), element));
    registerProducers(MAX_IDLE_REGISTRATIONS + 5_000);

    assertThat(getVerdict("old", 4, 0).epoch()).isEqualTo(5);
  }

  private static String computeDigest(String id) {
    return Producer.computeDigest("", Producer.of("ann", id, 0, 0).key());
  }

  private static int computeBucket(String id) {
    return Math.floorMod(computeDigest(id).hashCode(), 1024);
  }

  @Test
  void registrationsTakeBoundedSpace() {
    registerProducers(150_000);
    assertThat(state.properties().estimateBytes()).isLessThan(1300 << 10);
  }

  @Test
  void producerWhoseEpochStartsWithAnEntryIsNeverEvicted() {
    append("stock", 1, 0, 0);
    append("stock", 2, 0, 1);
    registerProducers(2 * MAX_IDLE_REGISTRATIONS);
    assertThat(getVerdict("stock", 2, 0).cause()).isEqualTo(Cause.DUPLICATE);
  }

  @Test
  void stateOfRelease020KeepsItsMeaning() {
    // The key that release 0.2.0 derives from the subject "ann" and the id "old".
    String key = "producer:H5AdpJinYntSDiOhepRPPA";
    String idleKey = Producer.of("ann", "idle", 0, 0).key();
    setProperties(
        Map.of(
            key,
            "3:7",
            "range/" + key,
            "3:7:10:12",
            "registered/" + key,
            "4",
            idleKey,
            "2:1",
            "registered/" + idleKey,
            "9"));

    assertThat(getVerdict("old", 3, 7).storedRange()).isEqualTo(new EntryRange(11, 12));
    assertThat(getVerdict("old", 2, 8).cause()).isEqualTo(Cause.STALE_EPOCH);
    registerProducers(MAX_IDLE_REGISTRATIONS - 1);
    assertThat(getVerdict("idle", 2, 1).cause()).isEqualTo(Cause.DUPLICATE);
    assertThat(append("old", 3, 8, 1)).isNull();
    registerProducers(10);

    assertThat(getVerdict("old", 3, 8).cause()).isEqualTo(Cause.DUPLICATE);
    assertThat(getVerdict("idle", 2, 1).cause()).isEqualTo(Cause.SEQUENCE_GAP);
    assertThat(getVerdict("idle", 1, 0).cause()).isEqualTo(Cause.STALE_EPOCH);
    assertThat(state.properties().values().keySet())
        .noneMatch(name -> name.matches("(range|registered)/.*"));
  }

  @Test
  void sharedPositionContinuesButProvesNoDuplicate() {
    setProperties(Map.of("producer/old", "3:7"));

    assertThat(getVerdict("old", 3, 7).cause()).isEqualTo(Cause.AMBIGUOUS_DUPLICATE);
    assertThat(getVerdict("old", 2, 0).cause()).isEqualTo(Cause.STALE_EPOCH);
    assertThat(append("old", 3, 8, 1)).isNull();
    assertThat(getVerdict("old", 3, 8).cause()).isEqualTo(Cause.DUPLICATE);
    assertThat(getVerdict("old", 3, 7).cause()).isEqualTo(Cause.AMBIGUOUS_DUPLICATE);
  }

  @Test
  void highSequenceOfANewEpochIsAGapOnlyAfterALowOne() {
    append("own", 0, 0, 1);

    assertThat(getVerdict("own", 1, 5).cause()).isEqualTo(Cause.EPOCH_NOT_STARTED);
    assertThat(getVerdict("own", 1, 4).cause()).isEqualTo(Cause.SEQUENCE_GAP);
    assertThat(getVerdict("own", 1, 5).cause()).isEqualTo(Cause.SEQUENCE_GAP);
    assertThat(append("own", 0, 1, 1)).isNull();
  }

  private void setProperties(Map<String, String> values) {
    state = state.withProperties(LogProperties.of(values));
  }

  private void registerProducers(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(append("tab" + registrationCount++, 1, 0, 0)).isNull();
    }
  }

  private OrderVerdict getVerdict(String id, int epoch, int sequence) {
    return requireNonNull(append(id, epoch, sequence, 1), "the append was applied");
  }

  private @Nullable OrderVerdict append(String id, int epoch, int sequence, int entryCount) {
    var rules =
        new OrderRules(new AppendOrder(Producer.of("ann", id, epoch, sequence), null), state);
    OrderVerdict verdict = rules.findVerdict(WriteCondition.NONE, /* applicable= */ true);
    var entries = EntryBatch.of(Collections.nCopies(entryCount, new byte[1]));
    WriteOperation operation =
        verdict == null
            ? rules.addUpdates(new WriteOperation.Append(entries, LogProperties.EMPTY))
            : rules.findSideEffect(verdict);
    if (operation != null) {
      state = ((LogChange) operation.toChange(LogName.of("log"), state, 0)).applyTo(state);
    }
    return verdict;
  }
}
