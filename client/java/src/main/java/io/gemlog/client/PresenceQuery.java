package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage;
import io.gemlog.protocol.message.PresenceMessage.PresenceRefusal;
import io.gemlog.protocol.message.PresenceMessage.PresenceUpdate;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.EventLoop;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The watch of one log's presence, which is routed like a subscription. Any thread may call the
 * methods of {@link Presence}; the loop owns the rest.
 */
final class PresenceQuery extends Query implements Presence {
  private static final Logger LOGGER = LoggerFactory.getLogger(PresenceQuery.class);

  private final Inbox inbox;
  private final EventLoop loop;
  private final LogName name;
  private final Listener listener;
  private final PresenceMirror mirror;
  private final PresenceWriters writers;
  private final Object lock = new Object();

  /** Null until the first value has reached the loop, which alone may draw its secret. */
  private PresenceWriters.@Nullable Writer ownWriter;

  /** The value that a queued task is about to read. Guarded by {@link #lock}. */
  private byte @Nullable [] ownValue;

  /** Guarded by {@link #lock}. */
  private boolean updateQueued;

  private volatile boolean closed;
  private boolean released;
  private boolean reported;
  private int unacknowledgedBytes;

  PresenceQuery(ClientEngine engine, LogName name, Listener listener) {
    super(NO_DEADLINE);
    this.inbox = engine.inbox;
    this.loop = engine.loop;
    this.name = name;
    this.listener = listener;
    this.mirror = new PresenceMirror(loop, this::reportChanges, listener.receivesOrderChanges());
    this.writers = new PresenceWriters(loop, this);
  }

  @Override
  public void setValue(byte @Nullable [] value) {
    PresenceChange.checkValue(value);
    synchronized (lock) {
      ownValue = value == null ? null : value.clone();
      if (updateQueued || closed) {
        return;
      }
      updateQueued = true;
    }
    loop.execute(this::updateOwnValue);
  }

  private void updateOwnValue() {
    byte[] value;
    synchronized (lock) {
      updateQueued = false;
      value = ownValue;
    }
    if (ownWriter != null) {
      ownWriter.setValue(value);
      return;
    }
    ownWriter =
        writers
        .new Writer(
            new PresenceChange(loop.getRandom().nextLong(), 1, "", value, /* lingers= */ false),
            new DelegateListener() {
              @Override
              public void onRefusal(String message) {
                listener.onRefusal(message);
              }

              @Override
              public void onSuperseded() {
                abort(Reason.INVALID, "another client has used the secret of this presence");
              }
            });
    writers.addWriter(ownWriter);
  }

  @Override
  public Delegate addDelegate(
      String subject,
      long secret,
      long epoch,
      byte @Nullable [] value,
      DelegateListener delegateListener) {
    var initial =
        new PresenceChange(
            secret, epoch, subject, value == null ? null : value.clone(), /* lingers= */ false);
    initial.validate();
    PresenceWriters.Writer writer = writers.new Writer(initial, delegateListener);
    loop.execute(() -> runCallback(() -> writers.addWriter(writer)));
    return writer;
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      loop.execute(this::release);
    }
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  Message createAttempt() {
    unacknowledgedBytes = 0;
    writers.resendStates();
    return new WatchPresence(id, name);
  }

  @Override
  void handleResult(ClientMessage result) {}

  void handleMessage(PresenceMessage message) {
    if (message instanceof PresenceUpdate update) {
      requireNonNull(queue).recordSuccess();
      acknowledgeFrame(update.frame());
      runCallback(
          () -> {
            update.frame().states().forEach(writers::checkEpoch);
            mirror.applyFrame(update.frame());
          });
    } else if (message instanceof PresenceRefusal refusal) {
      runCallback(() -> writers.reportRefusal(refusal.connectionId(), refusal.message()));
    }
  }

  private void acknowledgeFrame(PresenceFrame frame) {
    unacknowledgedBytes += frame.getCostBytes();
    if (unacknowledgedBytes >= WatchPresence.CREDIT_BYTES / 2
        || frame.equals(PresenceFrame.PROBE)) {
      requireNonNull(connection).send(new GrantCredit(id, unacknowledgedBytes));
      unacknowledgedBytes = 0;
    }
  }

  private void reportChanges(List<PresenceState> changes) {
    PresenceWriters.Writer own = ownWriter;
    List<PresenceState> others =
        own == null
            ? changes
            : changes.stream()
                .filter(state -> state.connectionId() != own.getConnectionId())
                .toList();
    if (!others.isEmpty() || !reported) {
      reported = true;
      runCallback(() -> listener.onChanges(others));
    }
  }

  private void runCallback(Runnable callback) {
    try {
      if (!closed) {
        callback.run();
      }
    } catch (Throwable thrown) {
      fail(thrown);
    }
  }

  @Override
  void abort(Reason reason, String message) {
    fail(new RejectedException(reason, message));
  }

  @Override
  void reportFailure(GemlogException failure) {
    notifyListener(failure);
  }

  private void fail(Throwable failure) {
    release();
    notifyListener(failure);
  }

  private void notifyListener(Throwable failure) {
    if (!closed) {
      closed = true;
      try {
        listener.onError(failure);
      } catch (Throwable thrown) {
        LOGGER.warn(
            "A presence listener threw an exception while it was told of a failure", thrown);
      }
    }
  }

  private void release() {
    if (!released) {
      released = true;
      writers.close(ownWriter);
      withdraw();
      inbox.releaseRequest(this);
    }
  }
}
