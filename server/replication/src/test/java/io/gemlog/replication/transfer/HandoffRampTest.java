package io.gemlog.replication.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gemlog.protocol.cluster.Member;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HandoffRampTest {
  private static final int SHARD_COUNT = 1000;
  private static final Member RECEIVER = new Member(1, 1);

  private final HandoffRamp ramp = new HandoffRamp();

  @Test
  void serverWithoutWritesHandsOffAtOnce() {
    assertThat(countAdmittedShards(RECEIVER, 0)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void lengthFollowsTheLoadUpToALimit() {
    commitRecords(5_000);
    assertThat(countAdmittedShards(RECEIVER, 0)).isLessThan(5);
    assertThat(countAdmittedShards(RECEIVER, 5)).isCloseTo(SHARD_COUNT / 2, within(50L));
    assertThat(countAdmittedShards(RECEIVER, 10)).isEqualTo(SHARD_COUNT);

    commitRecords(500_000);
    assertThat(countAdmittedShards(RECEIVER, 15)).isCloseTo(SHARD_COUNT / 2, within(50L));
    assertThat(countAdmittedShards(RECEIVER, 30)).isEqualTo(SHARD_COUNT);
  }

  @Test
  void onlyANewProcessStartsAgain() {
    commitRecords(5_000);
    ramp.startRamp(RECEIVER, 0);

    assertThat(countAdmittedShards(RECEIVER, 60)).isEqualTo(SHARD_COUNT);
    assertThat(countAdmittedShards(new Member(1, 2), 60)).isLessThan(5);
  }

  private void commitRecords(int recordsPerSecond) {
    for (int tick = 0; tick < 200; tick++) {
      ramp.recordCommits(recordsPerSecond / 10);
      ramp.onTick();
    }
  }

  private long countAdmittedShards(Member receiver, int seconds) {
    return IntStream.range(0, SHARD_COUNT)
        .filter(shard -> ramp.admitsHandoff(shard, receiver, TimeUnit.SECONDS.toNanos(seconds)))
        .count();
  }
}
