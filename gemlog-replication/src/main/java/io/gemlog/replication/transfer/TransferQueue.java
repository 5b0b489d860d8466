package io.gemlog.replication.transfer;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/** Bounds the number of shards that a server copies at once. */
public final class TransferQueue {
  private static final int MAX_ACTIVE_JOBS = 8;

  /** Work that occupies a slot until it runs {@code onFinished}, exactly once. */
  public interface Job {
    void start(Runnable onFinished);
  }

  private final Deque<Job> waitingJobs = new ArrayDeque<>();
  private final DeferredTask startTask;
  private int activeCount;

  public TransferQueue(EventLoop loop) {
    this.startTask = new DeferredTask(loop, this::startJobs);
  }

  public void addJob(Job job, boolean urgent) {
    if (urgent) {
      waitingJobs.addFirst(job);
    } else {
      waitingJobs.addLast(job);
    }
    startTask.request();
  }

  private void startJobs() {
    while (activeCount < MAX_ACTIVE_JOBS && !waitingJobs.isEmpty()) {
      activeCount++;
      waitingJobs.removeFirst().start(this::onJobFinished);
    }
  }

  private void onJobFinished() {
    activeCount--;
    startTask.request();
  }
}
