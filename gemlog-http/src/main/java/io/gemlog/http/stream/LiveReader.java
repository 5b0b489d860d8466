package io.gemlog.http.stream;

import io.gemlog.client.LogSlice;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.WriteCondition;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A long-poll or SSE request. It catches up with reads of its own, and at the end of the log waits
 * in a shared {@link LogTail}. Owned by the loop.
 */
abstract sealed class LiveReader permits LongPoll, EventStream {
  final ReadCursor cursor;
  final Exchange exchange;
  private final LiveReaders readers;
  private final long minimumCursor;
  private @Nullable LogTail tail;
  private @Nullable Future<?> timer;
  private boolean ended;

  /** The condition under which the entries of a tail continue the last read. */
  private WriteCondition tailCondition = WriteCondition.NONE;

  LiveReader(LiveReaders readers, ReadCursor cursor) {
    this.readers = readers;
    this.cursor = cursor;
    this.exchange = cursor.exchange;
    this.minimumCursor =
        Cursors.computeMinimumCursor(readers.loop, exchange.findParameter("cursor"));
  }

  /** Receives the page that continues the cursor, which has already advanced past it. */
  abstract void handlePage(Page page);

  /** Completes the response. It is called after the first page, and only if not ended. */
  abstract void handleTimeout();

  /** Responds to a failed read. */
  void handleFailure(Throwable failure) {
    end();
    exchange.fail(failure);
  }

  abstract long getTimeoutNanos();

  final void start() {
    readers.limit.admitReader();
    exchange.discardBody();
    exchange.setDisconnectHandler(this::end);
    readPage();
  }

  final void readPage() {
    exchange.await(cursor.readSlice(), this::handleSlice, this::handleReadFailure);
  }

  private void handleReadFailure(Throwable failure) {
    if (!ended) {
      handleFailure(failure);
    }
  }

  private void handleSlice(LogSlice slice) {
    if (ended) {
      return;
    }
    Page page;
    try {
      page = cursor.createPage(slice);
    } catch (HttpError error) {
      handleFailure(error);
      return;
    }
    if (timer == null) {
      long tokenNanos =
          exchange.getAuthorization().getRemainingNanos(readers.loop.getClockMillis());
      timer = exchange.schedule(Math.min(getTimeoutNanos(), tokenNanos), this::handleTimeout);
    }
    tailCondition = LogTail.createCondition(slice.state());
    cursor.advancePast(page);
    handlePage(page);
  }

  /** Receives new entries of the tail, which may start at or before the cursor. */
  final void handleTailPage(Page page) {
    if (page.endEntryNumber > cursor.getPosition()) {
      Page unseen = page.skipThrough(cursor.getPosition());
      cursor.advancePast(unseen);
      exchange.runGuarded(() -> handlePage(unseen));
    }
  }

  final boolean isInTail() {
    return tail != null;
  }

  final void joinTail(ContentType contentType) {
    if (tail == null && !ended) {
      moveToTail(readers.getTail(cursor.log, tailCondition, contentType, cursor.getPosition()));
    }
  }

  final void moveToTail(LogTail next) {
    leaveTail();
    tail = next;
    next.addReader(this);
  }

  final void leaveTail() {
    if (tail != null) {
      tail.removeReader(this);
      tail = null;
    }
  }

  final long getStreamCursor() {
    return Math.max(minimumCursor, Cursors.getCurrentCursor(readers.loop));
  }

  final boolean hasEnded() {
    return ended;
  }

  /** Releases everything that the reader holds. It precedes the end of the response. */
  final void end() {
    if (!ended) {
      ended = true;
      leaveTail();
      readers.limit.releaseReader();
      if (timer != null) {
        timer.cancel(false);
      }
    }
  }
}
