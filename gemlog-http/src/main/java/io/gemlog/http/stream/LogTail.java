package io.gemlog.http.stream;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.DeferredTask;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/**
 * One subscription to a log, shared by the live readers at its end. The entries that arrive in one
 * iteration of the loop form one page. When the log is closed, deleted or trimmed past the tail,
 * the subscription ends and each reader finds out why with a read. Owned by the loop.
 */
final class LogTail implements Flow.Subscriber<Entry> {
  private final LiveReaders owner;
  private final String log;
  private final WriteCondition condition;
  private final ContentType contentType;
  private final Set<LiveReader> readers = new LinkedHashSet<>();
  private final DeferredTask publishTask;
  private List<Entry> unpublished = new ArrayList<>();

  /** The number of the last published entry. */
  private long position;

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
    this.publishTask = new DeferredTask(owner.loop, this::publishEntries);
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
    unpublished.add(entry);
    publishTask.request();
  }

  private void publishEntries() {
    if (unpublished.isEmpty()) {
      return;
    }
    position = unpublished.getLast().number();
    Page page =
        new Page(contentType, unpublished, position, /* upToDate= */ true, /* closed= */ false);
    unpublished = new ArrayList<>();
    List.copyOf(readers).forEach(reader -> reader.handleTailPage(page));
    LogTail newest = owner.findTail(log, condition, position);
    if (newest != null && !newest.equals(this) && newest.position == position) {
      List.copyOf(readers).forEach(reader -> reader.moveToTail(newest));
    }
  }

  @Override
  public void onError(Throwable failure) {
    publishEntries();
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
