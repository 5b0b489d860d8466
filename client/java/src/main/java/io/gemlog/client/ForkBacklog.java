package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The forks of one client that have lost a page to overload while others stored theirs. Each waits
 * until one of those has ended, so fewer compete. Any thread may call it. See
 * journal/competing-forks.md.
 *
 * @param <F> a fork
 */
final class ForkBacklog<F> {
  private record Waiter(Runnable resumption, Runnable failure) {}

  /** The forks that have stored a page or were resumed, and do not wait. */
  private final Set<F> copyingForks = new HashSet<>();

  private final Map<F, Waiter> waitersByFork = new LinkedHashMap<>();

  /** A resumed fork can end at once and resume the next, so only the outermost call runs these. */
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  private boolean runningTasks;

  synchronized void markCopying(F fork) {
    copyingForks.add(fork);
  }

  /** Returns false if no other fork is copying. Otherwise one of the two tasks runs later. */
  synchronized boolean tryDefer(F fork, Runnable resumption, Runnable failure) {
    if (copyingForks.size() == (copyingForks.contains(fork) ? 1 : 0)) {
      return false;
    }
    copyingForks.remove(fork);
    waitersByFork.put(fork, new Waiter(resumption, failure));
    return true;
  }

  /**
   * Resumes the oldest waiter in place of {@code fork}. If that was the last to copy and was itself
   * refused for overload, no progress is left to wait for, and all waiters fail.
   */
  void removeFork(F fork, boolean overloaded) {
    synchronized (this) {
      waitersByFork.remove(fork);
      if (!copyingForks.remove(fork) || waitersByFork.isEmpty()) {
        return;
      }
      if (!overloaded) {
        F oldest = waitersByFork.keySet().iterator().next();
        tasks.add(requireNonNull(waitersByFork.remove(oldest)).resumption());
        copyingForks.add(oldest);
      } else if (copyingForks.isEmpty()) {
        waitersByFork.values().forEach(waiter -> tasks.add(waiter.failure()));
        waitersByFork.clear();
      }
      if (runningTasks) {
        return;
      }
      runningTasks = true;
    }
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    runningTasks = !tasks.isEmpty();
    return tasks.poll();
  }
}
