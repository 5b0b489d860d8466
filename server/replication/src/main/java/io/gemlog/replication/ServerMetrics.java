package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.LatencyHistogram;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The measurements of one data server, in memory that does not grow with the logs. Owned by the
 * loop.
 */
@SuppressWarnings("EnumOrdinal")
public final class ServerMetrics {
  /** What {@link #startRead} returns for a read that is not timed. */
  public static final long UNTIMED = -1;

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int TIMED_READS_PER_INTERVAL = 1024;

  private final EventLoop loop;
  private final long[] values = new long[Metric.values().length];
  private final LatencyHistogram commitLatency = new LatencyHistogram();
  private final LatencyHistogram readLatency = new LatencyHistogram();
  private ActivityInterval current;
  private ActivityInterval previous;
  private long startedReadCount;

  /** One less than the power of two at whose multiples a read is timed. */
  private long timedReadMask;

  private long commitCount;

  public ServerMetrics(EventLoop loop) {
    this.loop = loop;
    this.previous = new ActivityInterval(loop.getNanoTime());
    this.current = new ActivityInterval(loop.getNanoTime());
    loop.scheduleRepeatedly(INTERVAL_NANOS, this::endInterval);
  }

  public void add(Metric metric, long amount) {
    values[metric.ordinal()] += amount;
  }

  long get(Metric metric) {
    return values[metric.ordinal()];
  }

  public void set(Metric metric, long value) {
    values[metric.ordinal()] = value;
  }

  /** Returns the sampled times from accepting a write to committing it, since the start. */
  public LatencyHistogram getCommitLatency() {
    return commitLatency.copy();
  }

  /** Returns the sampled times from receiving a read to answering it, since the start. */
  public LatencyHistogram getReadLatency() {
    return readLatency.copy();
  }

  public ServerStatistics toStatistics(int serverId) {
    return new ServerStatistics(
        serverId, Arrays.stream(values).boxed().toList(), previous.getSummary());
  }

  void recordCommitLatency(long nanos) {
    commitLatency.recordMicros(TimeUnit.NANOSECONDS.toMicros(nanos));
    current.commitLatency.recordMicros(TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  /** Returns the number of changes that this server has committed as a primary. */
  long getCommitCount() {
    return commitCount;
  }

  void recordCommit(LogChange change) {
    commitCount++;
    if (change instanceof LogChange.Append append) {
      add(Metric.APPENDED_ENTRIES_TOTAL, append.entries().count());
      add(Metric.APPENDED_BYTES_TOTAL, append.entries().encoded().length);
      current.writtenBytes.record(change.name(), append.entries().encoded().length);
    }
    current.writes.record(change.name(), 1);
  }

  /** Returns the argument of {@link #finishRead}. Only a sample of the reads reads the clock. */
  public long startRead() {
    return (++startedReadCount & timedReadMask) == 0 ? loop.getNanoTime() : UNTIMED;
  }

  public void finishRead(LogName name, long bytes, long startNanos) {
    add(Metric.READ_BYTES_TOTAL, bytes);
    current.reads.record(name, 1);
    current.readBytes.record(name, bytes);
    if (startNanos != UNTIMED) {
      long micros = TimeUnit.NANOSECONDS.toMicros(loop.getNanoTime() - startNanos);
      readLatency.recordMicros(micros);
      current.readLatency.recordMicros(micros);
    }
  }

  /** Counts one delivery of {@code bytes} to each of {@code receiverCount} subscriptions. */
  public void recordDelivery(LogName name, long bytes, int receiverCount) {
    add(Metric.DELIVERED_BYTES_TOTAL, bytes * receiverCount);
    current.reads.record(name, receiverCount);
    current.readBytes.record(name, bytes * receiverCount);
  }

  private void endInterval() {
    previous = current;
    previous.end(loop.getNanoTime());
    current = new ActivityInterval(loop.getNanoTime());
    timedReadMask = Long.highestOneBit(1 + startedReadCount / TIMED_READS_PER_INTERVAL) - 1;
    startedReadCount = 0;
  }
}
