package io.gemlog.server;

import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairExecutor.Priority;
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

  /** A confirmed query for names: a page of a listing or of the change feed. */
  interface Listing {
    /** Ends the query and returns true, unless it needs {@link #scanStorage}. */
    boolean tryFinishWithoutScan();

    void scanStorage(Runnable onFinished);

    void refuseQuery(RefusalCode code, String message);
  }

  private final Deque<Listing> newQueries = new ArrayDeque<>();
  private final Deque<Listing> waitingScans = new ArrayDeque<>();
  private boolean scanning;
  private int retainedNameCount;

  ListingQueue(EventLoop loop) {
    super(loop);
  }

  void addQuery(Listing query) {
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
  protected Priority getPriority() {
    return Priority.READ;
  }

  @Override
  protected boolean runStep() {
    if (hasDueQuery()) {
      Listing query = (isScanDue() ? waitingScans : newQueries).removeFirst();
      if (!query.tryFinishWithoutScan()) {
        submitScan(query);
      }
    }
    return hasDueQuery();
  }

  private void submitScan(Listing query) {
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
