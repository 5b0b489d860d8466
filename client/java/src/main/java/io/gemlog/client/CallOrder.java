package io.gemlog.client;

import io.gemlog.protocol.LogName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the writes to a log while an earlier call with several steps is incomplete, so that they
 * cannot overtake its later steps. A call that only reads the log holds those from the first trim
 * or delete on. A call waits only for earlier calls, so none waits for itself. Owned by the loop.
 * See journal/multi-step-call-order.md.
 */
final class CallOrder {
  /** The barrier of a running call, and the writes and barriers that follow it. */
  private record BlockedLog(Barrier barrier, RequestList<Request> held) {}

  private final Inbox inbox;
  private final Router router;
  private final Map<LogName, BlockedLog> blockedLogs = new LinkedHashMap<>();
  private final Map<LogName, List<Barrier>> readersByLog = new HashMap<>();

  CallOrder(Inbox inbox, Router router) {
    this.inbox = inbox;
    this.router = router;
  }

  /** Routes {@code request}, or holds it. */
  void addRequest(Request request) {
    BlockedLog blocked = null;
    if (request instanceof Barrier barrier) {
      blocked = blockedLogs.get(barrier.name);
    } else if (request instanceof WriteRequest write && !write.isStep) {
      Barrier reader = findReader(write);
      if (reader != null) {
        blockedLogs.putIfAbsent(reader.name, new BlockedLog(reader, new RequestList<>()));
      }
      blocked = blockedLogs.isEmpty() ? null : blockedLogs.get(write.getName());
    }
    if (blocked != null) {
      blocked.held().addLast(request);
    } else {
      startRequest(request, /* held= */ null);
    }
  }

  /** Returns a running call whose entries {@code request} may remove, or null. */
  private @Nullable Barrier findReader(Request request) {
    if (readersByLog.isEmpty()
        || !(request instanceof WriteRequest write)
        || !write.removesEntries()) {
      return null;
    }
    List<Barrier> readers = readersByLog.get(write.getName());
    return readers == null ? null : readers.get(0);
  }

  /** Returns whether {@code request} now blocks its log, and with it the requests {@code held}. */
  private boolean startRequest(Request request, @Nullable RequestList<Request> held) {
    if (!(request instanceof Barrier barrier)) {
      router.routeRequest(request);
      return false;
    }
    boolean blocks = barrier.access != Barrier.Access.READ;
    if (blocks) {
      blockedLogs.put(
          barrier.name, new BlockedLog(barrier, held == null ? new RequestList<>() : held));
    } else {
      readersByLog.computeIfAbsent(barrier.name, name -> new ArrayList<>()).add(barrier);
    }
    List<CompletableFuture<?>> earlier = new ArrayList<>();
    if (barrier.access != Barrier.Access.WRITE) {
      router.forEachWrite(barrier.name, write -> earlier.add(write.awaitRelease()));
    }
    CompletableFuture.allOf(earlier.toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              inbox.releaseRequest(barrier);
              barrier.reached.complete(null);
            });
    return blocks;
  }

  /** Starts what {@code barrier} holds, up to the next call that blocks the log. */
  void removeBarrier(Barrier barrier) {
    List<Barrier> readers = readersByLog.get(barrier.name);
    if (readers != null && readers.remove(barrier) && readers.isEmpty()) {
      readersByLog.remove(barrier.name);
    }
    BlockedLog blocked = blockedLogs.get(barrier.name);
    if (blocked == null || !blocked.barrier().equals(barrier)) {
      return;
    }
    for (Request next; (next = blocked.held().getFirst()) != null; ) {
      Barrier reader = findReader(next);
      if (reader != null) {
        blockedLogs.put(barrier.name, new BlockedLog(reader, blocked.held()));
        return;
      }
      next.withdraw();
      if (startRequest(next, blocked.held())) {
        return;
      }
    }
    blockedLogs.remove(barrier.name);
  }

  /** Returns why {@code request} is held, or null. */
  @Nullable String findWaitReason(Request request) {
    LogName name =
        request instanceof Barrier barrier
            ? barrier.name
            : request instanceof WriteRequest write ? write.getName() : null;
    BlockedLog blocked = blockedLogs.get(name);
    return blocked != null && blocked.held().equals(request.list)
        ? "an earlier fork, fence or snapshot of this client for log=" + name + " is incomplete"
        : null;
  }

  void forEachList(Consumer<RequestList<?>> action) {
    List.copyOf(blockedLogs.values()).forEach(blocked -> action.accept(blocked.held()));
  }
}
