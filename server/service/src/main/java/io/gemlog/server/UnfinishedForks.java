package io.gemlog.server;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ChangeSearch;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unfinished forks of some replicas for an erasure, since their sources may have been
 * deleted or trimmed. Owned by the loop. See journal/erasure-and-unfinished-forks.md.
 */
final class UnfinishedForks implements ShardStorage.Callback<ChangeSearch.Page> {
  /** A copy that has not grown for this long counts as abandoned. */
  private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int PAGE_NAMES = 1024;
  private static final int MAX_REPORTED_NAMES = 10;

  private record Copy(ShardStorage replica, LogName name, long sequence) {
    boolean isUnfinished() {
      return isUnfinishedFork(replica, name);
    }

    boolean isIdle() {
      return replica.getLogSequence(name) == sequence;
    }
  }

  private final EventLoop loop;
  private final Queue<ShardStorage> unscannedReplicas = new ArrayDeque<>();
  private final List<Copy> copies = new ArrayList<>();
  private ScanPoint position = ScanPoint.ofHash(HashRange.ALL.start());
  private boolean scanning;
  private long progressNanos;

  UnfinishedForks(EventLoop loop, Collection<ShardStorage> replicas) {
    this.loop = loop;
    replicas.stream().filter(ShardStorage::hasUnfinishedForks).forEach(unscannedReplicas::add);
  }

  /**
   * Returns some of the abandoned copies, or null until the others are published or discarded.
   *
   * @param replicas those that the server still has
   */
  @Nullable List<LogName> findAbandonedCopies(Collection<ShardStorage> replicas) {
    if (!scanning && !unscannedReplicas.isEmpty()) {
      if (!replicas.contains(unscannedReplicas.element())) {
        skipReplica();
      }
      scanNextPage();
    }
    if (!unscannedReplicas.isEmpty()) {
      return null;
    }
    copies.removeIf(copy -> !replicas.contains(copy.replica()) || !copy.isUnfinished());
    if (!copies.stream().allMatch(Copy::isIdle)) {
      copies.replaceAll(copy -> createCopy(copy.replica(), copy.name()));
      progressNanos = loop.getNanoTime();
    }
    return copies.isEmpty() || loop.getNanoTime() - progressNanos >= MAX_IDLE_NANOS
        ? copies.stream().limit(MAX_REPORTED_NAMES).map(Copy::name).toList()
        : null;
  }

  private static boolean isUnfinishedFork(ShardStorage replica, LogName name) {
    return replica.hasLog(name)
        && ForkProperties.identifiesCopy(replica.getLogState(name).properties());
  }

  private static Copy createCopy(ShardStorage replica, LogName name) {
    return new Copy(replica, name, replica.getLogSequence(name));
  }

  private void scanNextPage() {
    ShardStorage replica = unscannedReplicas.peek();
    scanning = replica != null;
    if (replica != null) {
      replica.scanChangedLogs(
          new ChangeSearch(new byte[0], position, HashRange.ALL.end(), 0, PAGE_NAMES), this);
    }
  }

  private void skipReplica() {
    unscannedReplicas.remove();
    position = ScanPoint.ofHash(HashRange.ALL.start());
  }

  @Override
  public void onResult(ChangeSearch.Page page) {
    ShardStorage replica = unscannedReplicas.element();
    page.names().stream()
        .filter(name -> isUnfinishedFork(replica, name))
        .forEach(name -> copies.add(createCopy(replica, name)));
    progressNanos = loop.getNanoTime();
    position = page.next();
    if (position.hash() >= HashRange.ALL.end()) {
      skipReplica();
    }
    scanNextPage();
  }

  /** The next call of {@link #findAbandonedCopies} repeats the page. */
  @Override
  public void onUnavailable(String reason) {
    scanning = false;
  }
}
