package io.gemlog.storage;

/** Measures for how long a worker has had tasks without making progress. Owned by the loop. */
final class StallTimer {
  private int pendingCount;
  private long progressNanos;

  void recordSubmission(long nowNanos) {
    if (pendingCount++ == 0) {
      progressNanos = nowNanos;
    }
  }

  void recordCompletion(long nowNanos) {
    pendingCount--;
    progressNanos = nowNanos;
  }

  void recordProgress(long nowNanos) {
    progressNanos = nowNanos;
  }

  long getStallNanos(long nowNanos) {
    return pendingCount == 0 ? 0 : nowNanos - progressNanos;
  }
}
