package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.replication.Primary;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.FairTask;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the writes of one shard to its {@link WriteExecutor}. Those that must wait, for a starting
 * primary, for {@link WriteAdmission} or for properties on the disk, form a queue per client, and
 * the queues are served round robin, with equal bytes in each turn. Owned by the loop. See
 * journal/flow-control.md.
 */
final class WriteQueues extends FairTask {
  /** Flushes and the commits of other shards free capacity without notice. */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A small write may fit where a large one does not, so this many queues are tried. */
  private static final int MAX_BLOCKED_QUEUES = 8;

  private static final int TURN_BYTES = 64 << 10;

  private record WaitingWrite(ClientSession session, Write write, int bytes) {}

  private final ShardServices services;
  private final WriteAdmission admission;
  private final Primary primary;
  private final Supplier<@Nullable WriteExecutor> executor;
  private final Map<Long, ClientQueue> queuesByClient = new LinkedHashMap<>();

  /** The queues that are not waiting for properties, in the order of service. */
  private final SequencedSet<ClientQueue> readyQueues = new LinkedHashSet<>();

  private boolean polling;

  WriteQueues(ShardServices services, Primary primary, Supplier<@Nullable WriteExecutor> executor) {
    super(services.loop);
    this.services = services;
    this.admission = services.admission;
    this.primary = primary;
    this.executor = executor;
  }

  /** Returns the bytes of writes to this shard that one client may have unacknowledged. */
  int getCreditBytes() {
    return admission.getCreditBytes(/* congested= */ !readyQueues.isEmpty());
  }

  void submitWrite(ClientSession session, Write write) {
    int bytes = WriteAdmission.estimateBytes(write);
    boolean waits =
        (!queuesByClient.isEmpty() && queuesByClient.containsKey(session.getClientId()))
            || findDelay(session, write, bytes, /* addedBytes= */ bytes) != null
            || needsLoad(write);
    String overload = admission.findOverload(session.getWriteUsage(), bytes, waits);
    if (overload != null) {
      session.refuseWrite(write, RefusalCode.OVERLOADED, overload);
    } else if (waits) {
      enqueueWrite(session, write, bytes);
    } else {
      processWrite(session, write, bytes);
    }
  }

  /** Inline, the lambda's first use would discard the compiled write path during a failover. */
  private void enqueueWrite(ClientSession session, Write write, int bytes) {
    queuesByClient
        .computeIfAbsent(session.getClientId(), ClientQueue::new)
        .addWrite(new WaitingWrite(session, write, bytes));
  }

  /**
   * Returns why a write of {@code bytes} must wait, or null if it can be executed or refused now.
   */
  private @Nullable String findDelay(
      ClientSession session, Write write, int bytes, int addedBytes) {
    WriteExecutor current = executor.get();
    if (current == null || primary.findAppendDelay() != null) {
      return primary.isTakingOver() ? "the new primary has not yet committed a record" : null;
    }
    String delay =
        admission.findDelay(current.getResponses(), session.getWriteUsage(), bytes, addedBytes);
    // On a full disk, the flushes that would free the memory may never end.
    return delay != null && current.lacksDiskSpace(write) ? null : delay;
  }

  private boolean needsLoad(Write write) {
    WriteExecutor current = executor.get();
    return current != null && !current.getTail().isReady(write);
  }

  private void processWrite(ClientSession session, Write write, int bytes) {
    String unavailability = primary.findAppendDelay();
    if (unavailability == null) {
      admission.recordAdmission(session.getWriteUsage(), bytes);
      requireNonNull(executor.get()).processWrite(session, write);
    } else {
      session.refuseWrite(write, RefusalCode.UNAVAILABLE, unavailability);
    }
  }

  /** Returns why the first queue cannot advance, or null. */
  @Nullable String findQueueDelay() {
    if (readyQueues.isEmpty()) {
      return queuesByClient.isEmpty() ? null : "the state of a log is being read from the disk";
    }
    return readyQueues.getFirst().findFirstDelay();
  }

  void resumeWrites() {
    if (!readyQueues.isEmpty()) {
      requestSteps();
    }
  }

  @Override
  protected Priority getPriority() {
    return Priority.WRITE;
  }

  @Override
  protected boolean runStep() {
    if (readyQueues.isEmpty()) {
      return false;
    }
    for (int count = Math.min(readyQueues.size(), MAX_BLOCKED_QUEUES); count > 0; count--) {
      if (readyQueues.removeFirst().tryAdvance()) {
        return true;
      }
    }
    if (!polling && primary.getState() == Primary.State.SERVING) {
      polling = true;
      services.loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            polling = false;
            resumeWrites();
          });
    }
    return false;
  }

  boolean hasWaitingWrites() {
    return !queuesByClient.isEmpty();
  }

  void onTick() {
    if (!readyQueues.isEmpty()) {
      List.copyOf(readyQueues).forEach(ClientQueue::onTick);
    }
  }

  void redirectWrites() {
    List.copyOf(queuesByClient.values())
        .forEach(queue -> queue.refuseWrites(RefusalCode.NOT_PRIMARY, "the primary has changed"));
  }

  /**
   * The waiting writes of one client, in their order of arrival. Their logs are read concurrently.
   */
  private final class ClientQueue implements ShardStorage.Callback<LogName> {
    private final Deque<WaitingWrite> writes = new ArrayDeque<>(1);
    private final Set<LogName> loadingNames = new HashSet<>();
    private final long clientId;
    private int waitTicks;
    private int turnBytes;

    ClientQueue(long clientId) {
      this.clientId = clientId;
    }

    void addWrite(WaitingWrite waiting) {
      if (writes.isEmpty()) {
        admission.addQueueCount(1);
        readyQueues.add(this);
        requestSteps();
      }
      writes.add(waiting);
      admission.addWaitingBytes(waiting.session(), waiting.bytes());
      if (needsLoad(waiting.write())) {
        startLoad(waiting.write());
      }
    }

    /** Processes the first write or loads what it needs, or returns false if it must wait. */
    boolean tryAdvance() {
      WaitingWrite first = writes.getFirst();
      LogName name = first.write().name();
      if (executor.get() != null && !primary.getStorage().tryLoadLogState(name)) {
        onUnavailable(ClientSession.describeUnreadableState(name));
        return true;
      }
      if (needsLoad(first.write())) {
        startLoad(first.write());
        return true;
      }
      readyQueues.add(this);
      if (findFirstDelay() != null) {
        return false;
      }
      waitTicks = 0;
      removeFirstWrite();
      turnBytes += first.bytes();
      if (!writes.isEmpty() && turnBytes + writes.getFirst().bytes() <= TURN_BYTES) {
        readyQueues.addFirst(this);
      } else {
        turnBytes = 0;
      }
      processWrite(first.session(), first.write(), first.bytes());
      return true;
    }

    private @Nullable String findFirstDelay() {
      WaitingWrite first = writes.getFirst();
      return findDelay(first.session(), first.write(), first.bytes(), /* addedBytes= */ 0);
    }

    private void startLoad(Write write) {
      if (loadingNames.add(write.name())) {
        requireNonNull(executor.get()).getTail().loadState(write, this);
      }
    }

    /** Advances at once, since another load could evict the properties before the next step. */
    @Override
    public void onResult(LogName name) {
      loadingNames.remove(name);
      if (!writes.isEmpty()) {
        tryAdvance();
        resumeWrites();
      }
    }

    @Override
    public void onUnavailable(String reason) {
      refuseWrites(RefusalCode.UNAVAILABLE, reason);
    }

    void onTick() {
      String delay = ++waitTicks < ShardService.MAX_WAIT_TICKS ? null : findFirstDelay();
      if (delay != null) {
        refuseWrites(
            executor.get() == null ? RefusalCode.NOT_PRIMARY : RefusalCode.OVERLOADED, delay);
      }
    }

    void refuseWrites(RefusalCode code, String message) {
      while (!writes.isEmpty()) {
        WaitingWrite first = removeFirstWrite();
        first.session().refuseWrite(first.write(), code, message);
      }
    }

    private WaitingWrite removeFirstWrite() {
      WaitingWrite first = writes.removeFirst();
      admission.addWaitingBytes(first.session(), -first.bytes());
      if (writes.isEmpty()) {
        admission.addQueueCount(-1);
        queuesByClient.remove(clientId);
        readyQueues.remove(this);
      }
      return first;
    }
  }
}
