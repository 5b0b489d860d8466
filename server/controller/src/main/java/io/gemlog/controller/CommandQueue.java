package io.gemlog.controller;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.Command;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.controller.state.ConfigurationLog.PreparedEntry;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Batches a leader's commands into Raft entries, with one entry in flight, so that each is decided
 * on the applied state. Owned by the event loop.
 *
 * <p>It also guards against a log that has lost committed entries. If a server has seen a higher
 * view than this leader, only a barrier is sent. Should that commit, this leader is current and the
 * log is behind, so nothing else is ever sent.
 */
final class CommandQueue {
  static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(CommandQueue.class);

  /** About 2,000 proposals, which take a small part of the election timeout to decide. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private record Pending(Command command, int bytes, Consumer<Optional<Message>> callback) {}

  private final EventLoop loop;
  private final RaftGroup group;
  private final ConfigurationLog log;
  private final BooleanSupplier isBehindServers;
  private final DeferredTask sendTask;
  private final Queue<Pending> queue = new ArrayDeque<>();
  private final long term;
  private Runnable decisionListener = () -> {};
  private long queuedBytes;
  private boolean inFlight;
  private boolean rolledBack;

  CommandQueue(
      EventLoop loop, RaftGroup group, ConfigurationLog log, BooleanSupplier isBehindServers) {
    this.loop = loop;
    this.group = group;
    this.log = log;
    this.isBehindServers = isBehindServers;
    this.sendTask = new DeferredTask(loop, this::sendEntry);
    this.term = group.getLeaderTerm();
  }

  /** Returns whether the log is known to be behind what a server has seen. */
  boolean isRolledBack() {
    return rolledBack;
  }

  /** Returns whether a further command would wait for a later entry than the next. */
  boolean hasFullBatch() {
    return queuedBytes >= MAX_BATCH_BYTES;
  }

  /** Sets what runs after each entry is applied, and before the next is decided. */
  void setDecisionListener(Runnable listener) {
    decisionListener = listener;
  }

  /** Queues a command that has no reply. */
  void submitCommand(Command command) {
    submitCommand(command, _ -> {});
  }

  /**
   * Queues a command and returns true, or drops it if the queue is full. {@code callback} gets the
   * reply after the command is applied, and never runs if the term ends first.
   */
  boolean submitCommand(Command command, Consumer<Optional<Message>> callback) {
    if (queuedBytes > MAX_QUEUED_BYTES || rolledBack) {
      return false;
    }
    int bytes = countBytes(command);
    queue.add(new Pending(command, bytes, callback));
    queuedBytes += bytes;
    sendTask.request();
    return true;
  }

  private static int countBytes(Command command) {
    return command instanceof Command.Request(Message request)
        ? ByteWriter.encode(PROTOCOL_VERSION, request::writeTo).length
        : 1;
  }

  /** Decides {@code commands} on a draft of the state, and discards it. */
  void dryRunCommands(List<Command> commands) {
    commands.forEach(CommandQueue::countBytes);
    log.prepareEntry(loop.getClockMillis(), commands);
  }

  private void sendEntry() {
    if (inFlight || rolledBack || queue.isEmpty() || group.getLeaderTerm() != term) {
      return;
    }
    boolean behind = isBehindServers.getAsBoolean();
    List<Pending> batch = new ArrayList<>();
    for (int batchBytes = 0; !behind && !queue.isEmpty() && batchBytes < MAX_BATCH_BYTES; ) {
      batchBytes += queue.element().bytes();
      queuedBytes -= queue.element().bytes();
      batch.add(queue.remove());
    }
    PreparedEntry entry =
        log.prepareEntry(loop.getClockMillis(), batch.stream().map(Pending::command).toList());
    inFlight = true;
    replicateBatch(entry, batch, behind);
  }

  private void replicateBatch(PreparedEntry entry, List<Pending> batch, boolean behind) {
    group.replicateEntry(
        entry.bytes(),
        applied -> {
          if (group.getLeaderTerm() != term) {
            return;
          }
          if (!applied) {
            // Within its term, a leader refuses an entry only while too many are uncommitted.
            loop.schedule(
                RETRY_DELAY_NANOS,
                () -> {
                  if (group.getLeaderTerm() == term) {
                    replicateBatch(entry, batch, behind);
                  }
                });
            return;
          }
          inFlight = false;
          if (behind && isBehindServers.getAsBoolean()) {
            rolledBack = true;
            LOG.error("The configuration log is behind a server's view; refusing all commands");
          }

          for (int index = 0; index < batch.size(); index++) {
            batch.get(index).callback().accept(entry.replies().get(index));
          }
          decisionListener.run();
          sendTask.request();
        });
  }
}
