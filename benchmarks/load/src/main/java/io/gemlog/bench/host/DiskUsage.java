package io.gemlog.bench.host;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Samples the size of the servers' files each second, on a thread of its own. */
public final class DiskUsage implements AutoCloseable {
  /** The mean size of a server's files, at its highest and at the end. */
  public record Result(long peakDataMib, long finalDataMib) {}

  private final DataFiles files;
  private final AtomicLong peakMib = new AtomicLong();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("bench-disk-usage").factory());

  public DiskUsage(DataFiles files) {
    this.files = files;
    sampler.scheduleWithFixedDelay(this::takeSample, 0, 1, TimeUnit.SECONDS);
  }

  public Result takeSample() {
    long sizeMib = files.getMibPerServer();
    return new Result(peakMib.accumulateAndGet(sizeMib, Math::max), sizeMib);
  }

  @Override
  public void close() {
    sampler.close();
  }
}
