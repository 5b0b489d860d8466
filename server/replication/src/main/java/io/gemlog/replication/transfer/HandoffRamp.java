package io.gemlog.replication.transfer;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.replication.ReplicationSettings;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Spreads the first planned handoffs to each process over a time that grows with the load, because
 * its code is several times slower until it has been compiled. Each shard has a fixed position on
 * the ramp, so any number of primaries raise the receiver's load gradually without coordination.
 * Owned by the loop. See journal/handoff-ramp.md.
 */
public final class HandoffRamp {
  /** The ramp's length for each record per second that this server commits as a primary. */
  static final long NANOS_PER_RECORD_RATE = TimeUnit.MILLISECONDS.toNanos(2);

  /** By then the compilers have finished. */
  static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final double TICKS_PER_SECOND = 1e9 / ReplicationSettings.TICK_NANOS;
  private static final double RATE_WEIGHT = 1.0 / 16;

  private record Start(Member member, long nanos) {}

  private final Int2ObjectHashMap<Start> startsByServerId = new Int2ObjectHashMap<>();
  private long tickRecordCount;
  private double recordsPerSecond;

  public void recordCommits(long recordCount) {
    tickRecordCount += recordCount;
  }

  void onTick() {
    recordsPerSecond += RATE_WEIGHT * (tickRecordCount * TICKS_PER_SECOND - recordsPerSecond);
    tickRecordCount = 0;
  }

  /** Starts the ramp of {@code primary}, which is or should be one, unless that has started. */
  public void startRamp(Member primary, long nowNanos) {
    Start start = startsByServerId.get(primary.serverId());
    if (start == null || !start.member().equals(primary)) {
      startsByServerId.put(primary.serverId(), new Start(primary, nowNanos));
    }
  }

  /** Returns whether the ramp of {@code receiver} has reached {@code shard}, after starting it. */
  public boolean admitsHandoff(int shard, Member receiver, long nowNanos) {
    startRamp(receiver, nowNanos);
    double position = Integer.toUnsignedLong(Hashing.hash(shard)) / 0x1p32;
    double rampNanos = Math.min(recordsPerSecond * NANOS_PER_RECORD_RATE, (double) MAX_NANOS);
    return nowNanos - requireNonNull(startsByServerId.get(receiver.serverId())).nanos()
        >= (long) (position * rampNanos);
  }
}
