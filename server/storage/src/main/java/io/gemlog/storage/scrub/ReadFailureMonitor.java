package io.gemlog.storage.scrub;

import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.checkpoint.ReadTracker;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that no repair helps, because the runs written after each damage are unreadable
 * too. Damage of existing runs counts once, however many it affects. Owned by the loop.
 */
public final class ReadFailureMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ReadFailureMonitor.class);

  private static final int MIN_RECURRENCE_COUNT = 2;
  private static final long MAX_RECURRENCE_GAP_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The failure ends after this many successful reads in sequence. */
  private static final int PROBE_COUNT = 100;

  private final EventLoop loop;
  private final Store store;

  /** The files that existed at {@link #damageNanos}. */
  private Set<String> earlierFileNames = Set.of();

  private long damageNanos = Long.MIN_VALUE;
  private int recurrenceCount;
  private int remainingProbeCount;

  public ReadFailureMonitor(EventLoop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  public boolean isFailing() {
    return remainingProbeCount > 0;
  }

  public void recordDamage(Run run) {
    if (earlierFileNames.contains(run.name())) {
      return;
    }
    long nowNanos = loop.getNanoTime();
    recurrenceCount = damageNanos > nowNanos - MAX_RECURRENCE_GAP_NANOS ? recurrenceCount + 1 : 0;
    damageNanos = nowNanos;
    earlierFileNames = store.getCheckpoint().getFileNames();
    if (recurrenceCount >= MIN_RECURRENCE_COUNT) {
      startProbes("New data keeps being unreadable, now in file={}: replace the disk", run.name());
    }
  }

  /** No repair supplies the states of deleted names, so other servers must serve them. */
  public void recordUnreadableNames(String fileName) {
    startProbes("Can read neither copy of a page of deleted names in file={}", fileName);
  }

  private void startProbes(String messageFormat, String fileName) {
    if (!isFailing()) {
      LOG.error(messageFormat, fileName);
      loop.schedule(PROBE_INTERVAL_NANOS, this::probeDisk);
    }
    remainingProbeCount = PROBE_COUNT;
  }

  private void probeDisk() {
    List<Run> runs = store.getCheckpoint().runs();
    if (runs.isEmpty() || store.workers.isStopping()) {
      remainingProbeCount = 0;
      return;
    }
    Run run = runs.get(remainingProbeCount % runs.size());
    ReadTracker.Generation generation = store.reads.beginRead();
    store.workers.submitTask(
        store.workers.read,
        "probing the disk",
        () -> isReadable(run),
        readable -> {
          store.reads.endRead(generation);
          remainingProbeCount = readable ? remainingProbeCount - 1 : PROBE_COUNT;
          if (isFailing()) {
            loop.schedule(PROBE_INTERVAL_NANOS, this::probeDisk);
          }
        });
  }

  private static boolean isReadable(Run run) {
    try {
      run.file().readUncached(/* offset= */ 0, ByteBuffer.allocate(1));
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
