package io.gemlog.http.stream.read;

import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A long-poll or SSE request. It catches up with reads of its own, and at the end of the log waits
 * in a shared {@link LogTail}. Owned by the loop.
 */
public abstract sealed class LiveReader permits LongPoll, EventStream {
  private static final int RENEWALS_PER_TTL = 3;

  /** A response that ends this soon after its last page needs no further restart of the TTL. */
  private static final long MAX_RESPONSE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  final ReadCursor cursor;
  final Exchange exchange;
  private final LiveReaders readers;
  private final long minimumCursor;
  private @Nullable LogTail tail;
  private @Nullable Future<?> timer;
  private @Nullable Future<?> renewalTimer;
  private long renewalIntervalNanos;
  private boolean ended;

  /** When the reader last got a result or a write, each of which has restarted the TTL. */
  private long accessNanos;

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

  /** Returns whether a page is being sent, after which the reader continues by itself. */
  boolean isSending() {
    return false;
  }

  public final void start() {
    readers.limit.admitReader();
    exchange.discardBody();
    exchange.setDisconnectHandler(this::end);
    readPage();
  }

  final void readPage() {
    awaitRead(cursor.startRead(), this::handleResult);
  }

  /** Passes the result of {@code read} to {@code action}, unless the reader has ended by then. */
  final <T> void awaitRead(CompletableFuture<T> read, Consumer<T> action) {
    exchange.await(
        read,
        result -> {
          if (!ended) {
            action.accept(result);
          }
        },
        failure -> {
          if (!ended) {
            handleFailure(failure);
          }
        });
  }

  private void handleResult(ReadPacer.Result result) {
    Page page;
    try {
      page = cursor.getPage(result);
    } catch (HttpError error) {
      handleFailure(error);
      return;
    }
    if (timer == null) {
      long tokenNanos = exchange.getAuthorization().getRemainingNanos();
      timer = exchange.schedule(Math.min(getTimeoutNanos(), tokenNanos), this::handleTimeout);
      exchange.setDrainHandler(this::endEarly);
      readers.addReader(this);
    }
    accessNanos = readers.loop.getNanoTime();
    scheduleTtlRenewal(result.state());
    tailCondition = LogTail.createCondition(result.state(), page.identity);
    cursor.advancePast(page);
    handlePage(page);
  }

  /** Completes the response before its timeout. The first page must have been read. */
  final void endEarly() {
    if (!ended) {
      handleTimeout();
    }
  }

  /** Keeps a log with a sliding TTL from expiring while it has a live reader. */
  private void scheduleTtlRenewal(LogState state) {
    long ttlSeconds = LifecycleProperties.getNumber(state, LifecycleProperties.TTL_SECONDS);
    renewalIntervalNanos = TimeUnit.SECONDS.toNanos(ttlSeconds) / RENEWALS_PER_TTL;
    restartRenewalTimer();
  }

  private void restartRenewalTimer() {
    if (renewalTimer != null) {
      renewalTimer.cancel(false);
    }
    if (renewalIntervalNanos > 0 && !ended) {
      renewalTimer =
          exchange.schedule(
              renewalIntervalNanos,
              () ->
                  exchange.await(
                      cursor.restartTtl(), _ -> restartRenewalTimer(), _ -> restartRenewalTimer()));
    }
  }

  /** Receives new entries of the tail, which may start at or before the cursor. */
  final void handleTailPage(Page page) {
    if (isSending()) {
      leaveTail();
    } else if (exchange.getAuthorization().getRemainingNanos() <= 0) {
      endEarly(); // The timer is late if the cluster's clock has been corrected.
    } else if (page.endEntryNumber > cursor.getPosition()) {
      accessNanos = readers.loop.getNanoTime();
      Page unseen = cursor.selectUnseen(page);
      cursor.advancePast(unseen);
      exchange.runGuarded(() -> handlePage(unseen));
    }
  }

  final void handleTailEnd(Consumer<LiveReader> continuation) {
    leaveTail();
    if (!isSending()) {
      continuation.accept(this);
    }
  }

  final boolean isOnWebSocket() {
    return exchange.isOnWebSocket();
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
      readers.removeReader(this);
      if (timer != null) {
        timer.cancel(false);
      }
      if (renewalTimer != null) {
        renewalTimer.cancel(false);
      }
      if (renewalIntervalNanos > 0
          && readers.loop.getNanoTime() - accessNanos > MAX_RESPONSE_NANOS) {
        var _ = cursor.restartTtl(); // The TTL counts from the end of the read.
      }
    }
  }
}
