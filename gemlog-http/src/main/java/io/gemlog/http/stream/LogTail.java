package io.gemlog.http.stream;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.DeferredTask;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a log, shared by the live readers at its end. The entries that arrive while
 * one page is being sent form the next. When the log is closed, deleted or trimmed past the tail,
 * the subscription ends and each reader finds out why with a read. Owned by the loop.
 */
final class LogTail implements Flow.Subscriber<Entry> {
  /**
   * The loop polls its sockets between slices, so a large fan-out does not stall other requests.
   */
  private static final int READERS_PER_SLICE = 32;

  /** At this size the tail publishes without yielding, which holds back the subscription. */
  private static final int MAX_UNPUBLISHED_BYTES = 256 << 10;

  /**
   * Flow control cuts a delivery at about twice this size or more, even within a batch. For such a
   * page, the tail reads the log's state to learn whether the page is up to date.
   */
  private static final int LARGE_PAGE_BYTES = 64 << 10;

  private final LiveReaders owner;
  private final String log;
  private final WriteCondition condition;
  private final ContentType contentType;
  private final Set<LiveReader> readers = new LinkedHashSet<>();
  private final DeferredTask publishTask;
  private List<Entry> unpublished = new ArrayList<>();

  private long unpublishedBytes;

  /** The page that {@link #recipients} have yet to get, or null. */
  private @Nullable Page page;

  private Iterator<LiveReader> recipients = Collections.emptyIterator();

  /** The number of the last entry of the latest page. */
  private long position;

  /** The highest entry number that the log is known to have. */
  private long lastEntryNumber;

  private boolean readingState;

  private Flow.@Nullable Subscription subscription;
  private boolean stopped;

  LogTail(
      LiveReaders owner,
      String log,
      WriteCondition condition,
      ContentType contentType,
      long position) {
    this.owner = owner;
    this.log = log;
    this.condition = condition;
    this.contentType = contentType;
    this.position = position;
    this.publishTask = new DeferredTask(owner.loop, this::continuePublishing);
  }

  /**
   * Returns the condition that the log exists, is open, and has the media type of {@code state}.
   */
  static WriteCondition createCondition(LogState state) {
    String mediaType = state.properties().getValue(ContentType.MEDIA_TYPE_PROPERTY);
    return new WriteCondition(
        WriteCondition.ANY_ENTRY_NUMBER,
        WriteCondition.Existence.PRESENT,
        LogProperties.of(
            Map.of(ContentType.MEDIA_TYPE_PROPERTY, mediaType, LifecycleProperties.CLOSED, "")));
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
      stop();
    }
  }

  private void stop() {
    stopped = true;
    owner.removeTail(log, this);
    if (subscription != null) {
      subscription.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    subscription = started;
    if (stopped) {
      started.cancel();
    } else {
      started.request(Long.MAX_VALUE);
    }
  }

  @Override
  public void onNext(Entry entry) {
    lastEntryNumber = Math.max(lastEntryNumber, entry.number());
    if (unpublishedBytes >= MAX_UNPUBLISHED_BYTES) {
      publishEverything();
    }
    unpublished.add(entry);
    unpublishedBytes += entry.getCostBytes();
    if (unpublishedBytes >= LARGE_PAGE_BYTES && !readingState) {
      readState();
    }
    publishTask.request();
  }

  private void readState() {
    readingState = true;
    var _ =
        owner
            .client
            .getState(log)
            .whenComplete(
                (state, failure) -> {
                  readingState = false;
                  if (failure == null) {
                    lastEntryNumber = Math.max(lastEntryNumber, state.lastEntryNumber());
                  }
                  publishTask.request();
                });
  }

  private void publishEverything() {
    while (hasPendingWork()) {
      publishSlice();
    }
  }

  private boolean hasPendingWork() {
    return page != null || !unpublished.isEmpty();
  }

  private boolean canPublishSlice() {
    return page != null || (!unpublished.isEmpty() && !readingState);
  }

  private void continuePublishing() {
    if (canPublishSlice()) {
      publishSlice();
    }
    if (canPublishSlice()) {
      publishTask.request();
    }
  }

  private void publishSlice() {
    if (page == null) {
      position = unpublished.getLast().number();
      boolean upToDate = !readingState && position == lastEntryNumber;
      page = new Page(contentType, unpublished, position, upToDate, /* closed= */ false);
      recipients = List.copyOf(readers).iterator();
      unpublished = new ArrayList<>();
      unpublishedBytes = 0;
    }
    Page current = page;
    for (int count = 0; count < READERS_PER_SLICE && recipients.hasNext(); count++) {
      LiveReader reader = recipients.next();
      if (readers.contains(reader)) {
        reader.handleTailPage(current);
      }
    }
    if (!recipients.hasNext()) {
      page = null;
      mergeIntoNewest();
    }
  }

  private void mergeIntoNewest() {
    LogTail newest = owner.findTail(log, condition, position);
    if (newest != null && !newest.equals(this) && newest.position == position) {
      List.copyOf(readers).forEach(reader -> reader.moveToTail(newest));
    }
  }

  @Override
  public void onError(Throwable failure) {
    publishEverything();
    stop();
    for (LiveReader reader : List.copyOf(readers)) {
      reader.leaveTail();
      if (failure instanceof RejectedException) {
        reader.handleFailure(failure);
      } else {
        reader.readPage();
      }
    }
  }

  @Override
  public void onComplete() {
    throw new IllegalStateException("the subscription to log=" + log + " completed");
  }
}
