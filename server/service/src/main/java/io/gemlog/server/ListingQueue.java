package io.gemlog.server;

import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs the listings of all connections as one task of the loop, so that they can delay only each
 * other. One scan of the disk runs at a time, which the listings that memory answers pass. Owned by
 * the loop.
 */
final class ListingQueue extends FairTask {
  private static final int MAX_QUERIES = 4096;
  private static final int MAX_RETAINED_NAMES = 8 * ListQuery.MAX_PAGE_NAMES;

  private final Deque<ListQuery> newQueries = new ArrayDeque<>();
  private final Deque<ListQuery> waitingScans = new ArrayDeque<>();
  private boolean scanning;
  private int retainedNameCount;

  ListingQueue(EventLoop loop) {
    super(loop);
  }

  void addQuery(ListQuery query) {
    if (newQueries.size() + waitingScans.size() == MAX_QUERIES) {
      query.refuseQuery(
          RefusalCode.OVERLOADED,
          "the server has reached the limit of " + MAX_QUERIES + " pending listings");
      return;
    }
    newQueries.add(query);
    requestSteps();
  }

  /** Returns whether a page of {@code nameCount} may wait for a commit, and counts it if so. */
  boolean tryRetainNames(int nameCount) {
    boolean fits = retainedNameCount + nameCount <= MAX_RETAINED_NAMES;
    retainedNameCount += fits ? nameCount : 0;
    return fits;
  }

  void releaseNames(int nameCount) {
    retainedNameCount -= nameCount;
  }

  private boolean hasDueQuery() {
    return !newQueries.isEmpty() || isScanDue();
  }

  private boolean isScanDue() {
    return !scanning && !waitingScans.isEmpty();
  }

  @Override
  protected boolean runStep() {
    if (hasDueQuery()) {
      ListQuery query = (isScanDue() ? waitingScans : newQueries).removeFirst();
      if (!query.tryFinishWithoutScan()) {
        submitScan(query);
      }
    }
    return hasDueQuery();
  }

  private void submitScan(ListQuery query) {
    if (scanning) {
      waitingScans.add(query);
      return;
    }
    scanning = true;
    query.scanStorage(
        () -> {
          scanning = false;
          requestSteps();
        });
  }
}
