package io.gemlog.client;

import io.gemlog.client.Presence.DelegateListener;
import io.gemlog.protocol.message.PresenceMessage.SetPresence;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The states that one client maintains in the presence of one log. It sends only the latest value
 * of each, and all of them to each new primary. Owned by the loop.
 */
final class PresenceWriters {
  /** Changes merge instead of queueing in front of the connection's writes. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A primary's limits depend on the other states, so a refused value is sent again. */
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** One connection's state. Any thread may call the methods of its interface. */
  final class Writer implements Presence.Delegate {
    private final long connectionId;
    private final DelegateListener listener;
    private final PresenceChange identity;

    /** Guarded by this. */
    private byte @Nullable [] value;

    /** Whether a task is about to read {@link #value}. Guarded by this. */
    private boolean updateQueued;

    /**
     * Rises only with a different value, so that gateways forward no state that a new primary
     * receives again. Guarded by this.
     */
    private long sequence = 1;

    /** Whether the listener knows that {@link #value} was refused. Owned by the loop. */
    private boolean refusalReported;

    Writer(PresenceChange initial, DelegateListener listener) {
      this.connectionId = PresenceChange.deriveConnectionId(initial.secret());
      this.identity = initial.withoutValue();
      this.value = initial.value();
      this.listener = listener;
    }

    @Override
    public long getConnectionId() {
      return connectionId;
    }

    @Override
    public void setValue(byte @Nullable [] newValue) {
      PresenceChange.checkValue(newValue);
      synchronized (this) {
        replaceValue(newValue);
        if (updateQueued) {
          return;
        }
        updateQueued = true;
      }
      loop.execute(
          () -> {
            refusalReported = false;
            queueChange(this, takeChange(/* detaches= */ false));
          });
    }

    private synchronized void replaceValue(byte @Nullable [] newValue) {
      if (!Arrays.equals(value, newValue)) {
        value = newValue == null ? null : newValue.clone();
        sequence++;
      }
    }

    @Override
    public void detach() {
      loop.execute(
          () -> {
            queueChange(this, takeChange(/* detaches= */ true));
            writersById.remove(connectionId, this);
          });
    }

    /** The removal of a value that is null already does not linger. */
    private synchronized PresenceChange takeChange(boolean detaches) {
      updateQueued = false;
      return new PresenceChange(
          identity.secret(),
          identity.epoch(),
          identity.subject(),
          detaches ? null : value,
          detaches && value != null,
          sequence);
    }
  }

  private final EventLoop loop;
  private final Request watch;
  private final DeferredTask sendTask;
  private final Alarm retryAlarm;
  private final Alarm refusalAlarm;
  private final Set<Writer> refusedWriters = new LinkedHashSet<>(0);
  private final Map<Long, Writer> writersById = new LinkedHashMap<>(2);

  /** It is empty while the watch has no attempt. */
  private final Map<Long, PresenceChange> unsentChangesById = new LinkedHashMap<>(2);

  PresenceWriters(EventLoop loop, Request watch) {
    this.loop = loop;
    this.watch = watch;
    this.sendTask = new DeferredTask(loop, this::sendChanges);
    this.retryAlarm = new Alarm(loop, this::sendChanges);
    this.refusalAlarm = new Alarm(loop, this::resendRefusedStates);
  }

  void addWriter(Writer writer) {
    Writer previous = writersById.get(writer.connectionId);
    if (previous != null
        && (previous.identity.epoch() >= writer.identity.epoch()
            || !previous.identity.subject().equals(writer.identity.subject()))) {
      writer.listener.onSuperseded();
      return;
    }
    writersById.put(writer.connectionId, writer);
    queueChange(writer, writer.takeChange(/* detaches= */ false));
    if (previous != null) {
      previous.listener.onSuperseded();
    }
  }

  private void queueChange(Writer writer, PresenceChange change) {
    if (watch.connection != null && writer.equals(writersById.get(writer.connectionId))) {
      unsentChangesById.put(writer.connectionId, change);
      sendTask.request();
    }
  }

  /** Sends every state after the attempt that the watch is starting. */
  void resendStates() {
    for (Writer writer : writersById.values()) {
      unsentChangesById.put(writer.connectionId, writer.takeChange(/* detaches= */ false));
    }
    sendTask.request();
  }

  void sendChanges() {
    ServerConnection connection = watch.connection;
    if (connection == null) {
      unsentChangesById.clear();
      return;
    }
    Iterator<PresenceChange> unsent = unsentChangesById.values().iterator();
    while (unsent.hasNext() && connection.getQueuedBytes() < MAX_QUEUED_BYTES) {
      List<PresenceChange> changes = new ArrayList<>(1);
      while (unsent.hasNext() && changes.size() < SetPresence.MAX_CHANGE_COUNT) {
        changes.add(unsent.next());
        unsent.remove();
      }
      connection.send(new SetPresence(watch.id, changes));
    }
    if (unsent.hasNext()) {
      retryAlarm.setNoLaterThan(loop.getNanoTime() + RETRY_DELAY_NANOS);
    }
  }

  /** Ends the writer whose owner has moved, so that it cannot revive the state at a new primary. */
  void checkEpoch(PresenceState state) {
    Writer writer = writersById.get(state.connectionId());
    if (writer != null && state.epoch() > writer.identity.epoch()) {
      writersById.remove(writer.connectionId);
      unsentChangesById.remove(writer.connectionId);
      writer.listener.onSuperseded();
    }
  }

  void reportRefusal(long connectionId, String message) {
    Writer writer = writersById.get(connectionId);
    if (writer != null) {
      refusedWriters.add(writer);
      refusalAlarm.setNoLaterThan(loop.getNanoTime() + REFUSAL_DELAY_NANOS);
      if (!writer.refusalReported) {
        writer.refusalReported = true;
        writer.listener.onRefusal(message);
      }
    }
  }

  private void resendRefusedStates() {
    refusedWriters.forEach(writer -> queueChange(writer, writer.takeChange(/* detaches= */ false)));
    refusedWriters.clear();
  }

  /** Removes the state of {@code writer} before the watch ends. The others linger. */
  void close(@Nullable Writer writer) {
    if (writer != null) {
      writer.replaceValue(null);
      queueChange(writer, writer.takeChange(/* detaches= */ false).withoutValue());
    }
    sendChanges();
    writersById.clear();
    unsentChangesById.clear();
  }
}
