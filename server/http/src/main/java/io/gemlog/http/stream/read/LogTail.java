package io.gemlog.http.stream.read;

import io.gemlog.client.RejectedException;
import io.gemlog.client.TailSubscriber;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.format.Page;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.FairTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a log, shared by the live readers at its end. The entries that arrive while
 * one page is being sent, and during a pause that grows with its readers, form the next. When the
 * log is closed, deleted or trimmed past the tail, the subscription ends and each reader finds out
 * why with a read. The readers also continue with reads, which can wait, when the backlog has no
 * memory. Owned by the loop.
 */
final class LogTail extends FairTask implements TailSubscriber {
  /** The limit on live readers covers a backlog of this size. */
  private static final int MAX_UNRESERVED_BYTES = 4 << 10;

  private static final int MAX_UNPUBLISHED_BYTES = 1 << 20;

  /**
   * Several times the cost of a write to a socket, so that a large room leaves most of the loop to
   * the other logs. See journal/browser-tabs.md.
   */
  private static final long PAUSE_NANOS_PER_READER = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A page of this size gains nothing from more entries, so it ends the pause. */
  private static final int FULL_PAGE_BYTES = 64 << 10;

  private final LiveReaders owner;
  private final String log;
  private final WriteCondition condition;
  private final ContentType contentType;
  private final Set<LiveReader> readers = new LinkedHashSet<>();

  private final TailProbe probe;
  private List<Entry> unpublished = new ArrayList<>();

  private long unpublishedBytes;
  private long reservedBytes;

  /** The page that {@link #recipients} have yet to get, or null. */
  private @Nullable Page page;

  private Iterator<LiveReader> recipients = Collections.emptyIterator();

  private boolean paused;

  /** The number of the last entry of the latest page. */
  private long position;

  /** The highest entry number that the log is known to have. */
  private long lastEntryNumber;

  private Flow.@Nullable Subscription subscription;

  /** What each reader does after the last page. It is null until the subscription has ended. */
  private @Nullable Consumer<LiveReader> continuation;

  LogTail(
      LiveReaders owner,
      String log,
      WriteCondition condition,
      ContentType contentType,
      long position) {
    super(owner.loop);
    this.owner = owner;
    this.log = log;
    this.condition = condition;
    this.contentType = contentType;
    this.position = position;
    this.probe = new TailProbe(owner.loop.getNanoTime());
  }

  /**
   * Returns the condition that the log is open, and has {@code identity} and the existence, media
   * type and TTL of {@code state}.
   */
  static WriteCondition createCondition(LogState state, LogIdentity identity) {
    String mediaType = state.properties().getValue(ContentType.MEDIA_TYPE_PROPERTY);
    String ttlSeconds = state.properties().getValue(LifecycleProperties.TTL_SECONDS);
    return new WriteCondition(
        WriteCondition.ANY_ENTRY_NUMBER,
        state.exists() ? WriteCondition.Existence.PRESENT : WriteCondition.Existence.ABSENT,
        LogProperties.of(
            Map.of(
                ContentType.MEDIA_TYPE_PROPERTY,
                mediaType,
                LifecycleProperties.TTL_SECONDS,
                ttlSeconds,
                LifecycleProperties.CLOSED,
                "")),
        identity);
  }

  /** Subscribes in a later task, so that a rejection cannot precede the first reader. */
  void start() {
    owner.loop.execute(
        () -> owner.client.subscribeWhile(log, position + 1, condition).subscribe(this));
  }

  boolean canServe(WriteCondition readerCondition, long readerPosition) {
    return position <= readerPosition && condition.equals(readerCondition);
  }

  void addReader(LiveReader reader) {
    readers.add(reader);
  }

  void removeReader(LiveReader reader) {
    readers.remove(reader);
    if (readers.isEmpty()) {
      unsubscribe(LiveReader::readPage);
    }
  }

  /**
   * Ends the live reads on WebSockets, which have no lifetime, if a read of the log times out.
   * Their clients repeat them, get no answer, and move to another server.
   */
  void probeIfSilent(long nowNanos) {
    if (probe.tryStartProbe(nowNanos) && readers.stream().anyMatch(LiveReader::isOnWebSocket)) {
      var _ =
          owner
              .probeClient
              .getLastEntryNumber(log)
              .whenCompleteAsync((_, failure) -> handleProbeResult(failure), owner.loop);
    }
  }

  private void handleProbeResult(@Nullable Throwable failure) {
    if (failure != null) {
      readers.stream().filter(LiveReader::isOnWebSocket).toList().forEach(LiveReader::endEarly);
    }
  }

  private void unsubscribe(Consumer<LiveReader> readerContinuation) {
    if (continuation != null) {
      return;
    }
    continuation = readerContinuation;
    requestSteps();
    owner.removeTail(log, this);
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    subscription = started;
    if (continuation != null) {
      started.cancel();
    } else {
      started.request(Long.MAX_VALUE);
    }
  }

  @Override
  public void onLastEntryNumber(long entryNumber) {

    lastEntryNumber = Math.max(lastEntryNumber, entryNumber);
  }

  @Override
  public void onNext(Entry entry) {

    lastEntryNumber = Math.max(lastEntryNumber, entry.number());
    if (continuation != null || !tryAddEntry(entry)) {
      unsubscribe(LiveReader::readPage);
      return;
    }

    requestSteps();
  }

  private boolean tryAddEntry(Entry entry) {
    int heapBytes = HeapSize.roundLength(entry.getCostBytes());
    if (unpublishedBytes + heapBytes > MAX_UNRESERVED_BYTES) {
      if (unpublishedBytes >= MAX_UNPUBLISHED_BYTES || !owner.memory.tryReserve(heapBytes)) {
        return false;
      }
      reservedBytes += heapBytes;
    }
    unpublished.add(entry);
    unpublishedBytes += heapBytes;
    return true;
  }

  @Override
  protected boolean runStep() {
    if (page != null) {
      sendToNextRecipient(page);
    } else if (isPageDue()) {
      startPage();
    } else if (continuation != null && !readers.isEmpty()) {
      readers.iterator().next().handleTailEnd(continuation);
    }
    return page != null || isPageDue() || (continuation != null && !readers.isEmpty());
  }

  private boolean isPageDue() {
    return !unpublished.isEmpty()
        && (!paused || continuation != null || unpublishedBytes >= FULL_PAGE_BYTES);
  }

  private void startPage() {
    probe.recordEntry(owner.loop.getNanoTime());
    position = unpublished.getLast().number();
    boolean upToDate = position == lastEntryNumber;
    page =
        new Page(
            contentType,
            condition.identity(),
            unpublished,
            position,
            upToDate,
            /* closed= */ false);
    recipients = List.copyOf(readers).iterator();
    unpublished = new ArrayList<>();
    unpublishedBytes = 0;
    owner.memory.releaseReservation(reservedBytes);
    reservedBytes = 0;
    Page started = page;
    owner.checkTokens();
    sendToNextRecipient(started); // Its response takes over the memory.
  }

  private void sendToNextRecipient(Page current) {
    if (recipients.hasNext()) {
      LiveReader reader = recipients.next();
      if (readers.contains(reader)) {
        reader.handleTailPage(current);
      }
    }
    if (!recipients.hasNext()) {
      page = null;
      mergeIntoPeer();
      startPause();
    }
  }

  private void startPause() {
    long pauseNanos = Math.min(readers.size() * PAUSE_NANOS_PER_READER, MAX_PAUSE_NANOS);
    if (pauseNanos >= MIN_PAUSE_NANOS && !paused) {
      paused = true;
      owner.loop.schedule(
          pauseNanos,
          () -> {
            paused = false;
            requestSteps();
          });
    }
  }

  private void mergeIntoPeer() {
    LogTail peer =
        owner.findTail(
            log,
            other ->
                !other.equals(this)
                    && other.position == position
                    && other.condition.equals(condition));
    if (peer != null) {
      List.copyOf(readers).forEach(reader -> reader.moveToTail(peer));
    }
  }

  @Override
  public void onError(Throwable failure) {
    // INVALID means that the primary cannot verify the condition after an interruption.
    unsubscribe(
        failure instanceof RejectedException rejection
                && rejection.getReason() != RejectedException.Reason.INVALID
            ? reader -> reader.handleFailure(failure)
            : LiveReader::readPage);
  }

  @Override
  public void onComplete() {
    throw new IllegalStateException("the subscription to log=" + log + " completed");
  }
}
