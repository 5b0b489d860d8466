package io.gemlog.bench.tabs;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Latency;
import io.gemlog.runtime.netty.NettyRuntime;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tab with an open document, whose operations it times and checks. Owned by the loop. */
final class Tab {
  private static final int CLOSE_POLL_MILLIS = 20;

  private record Edit(long dueNanos, int sizeBytes) {}

  final NettyRuntime loop;
  private final TabContext context;
  private final Room room;
  private final TabClient client;
  private final TabClient.Producer producer;
  private final CheckedSubscription subscription;
  private final @Nullable TabPresence presence;
  private final long openDueNanos;

  /** The Yjs provider sends nothing before the document is loaded, and one batch at a time. */
  private final List<Edit> unsentEdits = new ArrayList<>(0);

  private int outstandingRequestCount;
  private boolean closed;

  Tab(TabContext context, NettyRuntime loop, Room room, long dueNanos) {
    this.context = context;
    this.loop = loop;
    this.room = room;
    openDueNanos = dueNanos;
    String target = TabClient.formatTarget(room.document().getName());
    client = new TabClient(context, loop);
    producer = client.new Producer(target);
    subscription =
        new CheckedSubscription(
            context,
            room.document(),
            context.shape.openEntries(),
            room.large() ? Latency.EDIT_DELIVERY : Latency.DELIVERY);
    context.outstandingCount.incrementAndGet();
    client.subscribe(target, subscription.getStartPosition(), this::handlePage);
    presence = context.shape.yjs() ? TabPresence.open(context, client, room, dueNanos) : null;
    context.openTabs.add(this);
  }

  /** Any thread may call this. */
  Stream<CheckedSubscription> streamSubscriptions() {
    return presence == null
        ? Stream.of(subscription)
        : Stream.concat(Stream.of(subscription), presence.streamSubscriptions());
  }

  /** Any thread may call this. */
  @Nullable String findPresenceLag() {
    return presence == null ? null : presence.findLag();
  }

  void addEdit(long dueNanos, int sizeBytes) {
    context.outstandingCount.incrementAndGet();
    if (!room.large()) {
      context.metrics.incrementCounter(Counter.DUE_EDITS);
    }
    unsentEdits.add(new Edit(dueNanos, sizeBytes));
    sendEdits();
  }

  void moveCursor(long dueNanos) {
    if (presence != null) {
      presence.setState(dueNanos);
    }
  }

  void stopRenewals() {
    if (presence != null) {
      presence.stopRenewals();
    }
  }

  /** Closes once the edits are saved and the entries known by now have arrived. */
  void closeWhenSaved() {
    if (presence != null) {
      presence.removeState();
    }
    closeAfterEntry(room.document().getKnownLast());
  }

  private void closeAfterEntry(long entryNumber) {
    client.scheduleTask(
        CLOSE_POLL_MILLIS,
        () -> {
          if (isBusy() || subscription.getLastReceived() < entryNumber) {
            closeAfterEntry(entryNumber);
          } else {
            close();
          }
        });
  }

  boolean isBusy() {
    return !subscription.isLoaded() || outstandingRequestCount > 0 || !unsentEdits.isEmpty();
  }

  /** Counts the incomplete operations as errors. */
  void close() {
    if (closed) {
      return;
    }
    closed = true;
    client.close();
    String message =
        "log=%s: a tab closed without an answer; the last failure to connect was %s"
            .formatted(room.document().getName(), context.lastDialFailure);
    if (!subscription.isLoaded()) {
      context.metrics.recordError(Counter.OTHER_ERRORS, message);
      context.outstandingCount.decrementAndGet();
    }
    unsentEdits.forEach(edit -> recordOutcome(edit, AppendOutcome.ofRejection(message)));
    unsentEdits.clear();
    producer.abortAppends(message);
    context.openTabs.remove(this);
  }

  private void handlePage(LivePage page) {
    boolean wasLoaded = subscription.isLoaded();
    subscription.checkPage(page);
    if (!wasLoaded && subscription.isLoaded()) {
      context.metrics.recordLatency(Latency.OPEN, openDueNanos);
      context.outstandingCount.decrementAndGet();
      sendEdits();
    }
  }

  private void sendEdits() {
    boolean yjs = context.shape.yjs();
    if (unsentEdits.isEmpty()
        || (yjs && (!subscription.isLoaded() || outstandingRequestCount > 0))) {
      return;
    }
    List<Edit> edits = List.copyOf(unsentEdits);
    unsentEdits.clear();
    outstandingRequestCount += edits.size();
    edits.forEach(this::queueEdit);
    producer.sendNextBatch();
  }

  private void queueEdit(Edit edit) {
    producer.queueAppend(
        new CheckedAppend(
            context,
            room.document(),
            edit.sizeBytes,
            edit.dueNanos,
            outcome -> {
              recordOutcome(edit, outcome);
              completeRequest();
            }));
  }

  private void completeRequest() {
    outstandingRequestCount--;
    sendEdits();
  }

  private void recordOutcome(Edit edit, AppendOutcome outcome) {
    if (room.large()) {
      context.metrics.countSessionAppend(outcome);
      context.metrics.recordLatency(Latency.EDIT, edit.dueNanos);
    } else {
      context.metrics.recordAppend(edit.dueNanos, outcome);
    }
    context.outstandingCount.decrementAndGet();
  }
}
