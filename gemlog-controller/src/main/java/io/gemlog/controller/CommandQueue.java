package io.gemlog.controller;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.Command;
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
 * Batches a leader's commands into Raft entries, with one entry in flight. Owned by the event loop.
 *
 * <p>It also guards against a log that has lost committed entries. If a server has seen a higher
 * view than this leader, only a barrier is sent. Should that commit, this leader is current and the
 * log is behind, so nothing else is ever sent.
 */
final class CommandQueue {
  static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final Logger LOG = LoggerFactory.getLogger(CommandQueue.class);
  private static final int MAX_ENTRY_BYTES = 1 << 20;
  private static final int MAX_QUEUED_BYTES = 32 << 20;

  private record Pending(byte[] command, Consumer<Optional<Message>> callback) {}

  private final EventLoop loop;
  private final RaftGroup<List<Optional<Message>>> group;
  private final BooleanSupplier isBehindServers;
  private final DeferredTask sendTask;
  private final Queue<Pending> queue = new ArrayDeque<>();
  private final long term;
  private long queuedBytes;
  private boolean inFlight;
  private boolean rolledBack;

  CommandQueue(
      EventLoop loop, RaftGroup<List<Optional<Message>>> group, BooleanSupplier isBehindServers) {
    this.loop = loop;
    this.group = group;
    this.isBehindServers = isBehindServers;
    this.sendTask = new DeferredTask(loop, this::sendEntry);
    this.term = group.getLeaderTerm();
  }

  /** Returns whether the log is known to be behind what a server has seen. */
  boolean isRolledBack() {
    return rolledBack;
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
    byte[] encoded = ByteWriter.encode(command::writeTo);
    queue.add(new Pending(encoded, callback));
    queuedBytes += encoded.length;
    sendTask.request();
    return true;
  }

  private void sendEntry() {
    if (inFlight || rolledBack || queue.isEmpty() || group.getLeaderTerm() != term) {
      return;
    }
    boolean behind = isBehindServers.getAsBoolean();
    List<Pending> batch = new ArrayList<>();
    byte[] entry =
        ByteWriter.encode(
            writer -> {
              writer.writeLong(loop.getClockMillis());
              while (!behind && !queue.isEmpty() && writer.getSize() < MAX_ENTRY_BYTES) {
                byte[] command = queue.element().command();
                writer.writeRawBytes(command, 0, command.length);
                queuedBytes -= command.length;
                batch.add(queue.remove());
              }
            });
    inFlight = true;
    replicateBatch(entry, batch, behind);
  }

  private void replicateBatch(byte[] entry, List<Pending> batch, boolean behind) {
    group.replicateEntry(
        entry,
        replies -> {
          if (group.getLeaderTerm() != term) {
            return;
          }
          if (replies.isEmpty()) {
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
            batch.get(index).callback().accept(replies.get().get(index));
          }
          sendTask.request();
        });
  }
}
