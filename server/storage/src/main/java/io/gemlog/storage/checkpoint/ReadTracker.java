package io.gemlog.storage.checkpoint;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Delays the release of slabs and files until the reads that may use them end. Owned by the loop.
 */
public final class ReadTracker {
  /** The reads that began between two releases, and the release that follows them. */
  public static final class Generation {
    private int readCount;
    private Runnable release = () -> {};
  }

  private final Deque<Generation> ended = new ArrayDeque<>();
  private Generation current = new Generation();
  private long releaseCount;

  /** While this is unchanged, a new read may use whatever an earlier one could. */
  public long getReleaseCount() {
    return releaseCount;
  }

  public Generation beginRead() {
    current.readCount++;
    return current;
  }

  public void endRead(Generation generation) {
    generation.readCount--;
    runReleases();
  }

  /** Runs {@code release} once all reads that are now in progress have ended. */
  void runAfterReads(Runnable release) {
    releaseCount++;
    current.release = release;
    ended.addLast(current);
    current = new Generation();
    runReleases();
  }

  private void runReleases() {
    while (!ended.isEmpty() && ended.getFirst().readCount == 0) {
      ended.removeFirst().release.run();
    }
  }
}
