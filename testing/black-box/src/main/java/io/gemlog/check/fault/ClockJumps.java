package io.gemlog.check.fault;

import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.random.RandomGenerator;

/** Makes the wall clocks of servers that run on a {@link ShiftedClock} jump. */
final class ClockJumps {
  /** Well beyond the default {@code deduplication-horizon}. */
  private static final Duration OFFSET_INCREMENT = Duration.ofMinutes(10);

  private final List<LocalNode> servers;

  /** Grows with each jump, since a shard's horizon stays where the highest clock has put it. */
  private Duration offset = Duration.ZERO;

  ClockJumps(List<LocalNode> servers) {
    this.servers = servers;
  }

  /** Moves the clock of {@code primary} ahead or back, and those of the other servers opposite. */
  void skewClocks(LocalNode primary, boolean primaryAhead) throws IOException {
    offset = offset.plus(OFFSET_INCREMENT);
    for (LocalNode server : servers) {
      shiftClock(server, server.getId().equals(primary.getId()) == primaryAhead);
    }
  }

  void shiftRandomClock(RandomGenerator random) throws IOException {
    offset = offset.plus(OFFSET_INCREMENT);
    shiftClock(servers.get(random.nextInt(servers.size())), random.nextBoolean());
  }

  /** Reports the times that the servers have last read, which shows that a jump reached them. */
  String describeClocks() throws IOException {
    LongSummaryStatistics offsetSeconds = new LongSummaryStatistics();
    for (LocalNode server : servers) {
      offsetSeconds.accept(ShiftedClock.getObservedOffset(server.getDataDirectory()).toSeconds());
    }
    return " (clocks from %+d s to %+d s)"
        .formatted(offsetSeconds.getMin(), offsetSeconds.getMax());
  }

  /** Returns every server to the machine's clock, which is another jump. */
  void resetClocks() throws IOException {
    for (LocalNode server : servers) {
      ShiftedClock.setOffset(server.getDataDirectory(), Duration.ZERO);
    }
  }

  private void shiftClock(LocalNode server, boolean ahead) throws IOException {
    ShiftedClock.setOffset(server.getDataDirectory(), ahead ? offset : offset.negated());
  }
}
