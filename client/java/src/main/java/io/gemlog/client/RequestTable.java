package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.FeedResult;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.protocol.message.ClientMessage.SubscribedLog;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PresenceMessage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assigns request ids, and finds the request that an answer names. Owned by the loop. */
final class RequestTable {
  /** The requests with a deadline. Without the subscriptions, this table stays in the CPU cache. */
  private final RequestIndex timedRequests = new RequestIndex();

  private final RequestIndex subscriptions = new RequestIndex();
  private long lastId;

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  long allocateId() {
    return ++lastId;
  }

  void assignId(Request request) {
    request.id = allocateId();
    getTable(request).addRequest(request);
  }

  void removeRequest(Request request) {
    getTable(request).removeRequest(request);
  }

  private RequestIndex getTable(Request request) {
    return request.hasDeadline() ? timedRequests : subscriptions;
  }

  private @Nullable Request findRequest(ClientMessage answer) {
    long requestId = getRequestId(answer);
    Request timed = answer instanceof Delivery ? null : timedRequests.findRequest(requestId);
    return timed == null ? subscriptions.findRequest(requestId) : timed;
  }

  /**
   * Loads what {@link #dispatchResponse} will need for {@code messages}. In each short loop, the
   * cache misses overlap. See journal/request-cost.md.
   */
  void prefetchRequests(List<Message> messages) {
    long[] ids = new long[messages.size()];
    RequestIndex[] indexes = new RequestIndex[ids.length];
    for (int index = 0; index < ids.length; index++) {
      Message message = messages.get(index);
      ids[index] = message instanceof ClientMessage answer ? getRequestId(answer) : 0;
      indexes[index] = message instanceof Delivery ? subscriptions : timedRequests;
    }
    @Nullable Request[] requests = new Request[ids.length];
    for (int index = 0; index < ids.length; index++) {
      requests[index] = indexes[index].guessRequest(ids[index]);
    }
    long sum = 0;
    for (Request request : requests) {
      sum += request == null ? 0 : request.id;
    }
    for (Request request : requests) {
      sum += request == null ? 0 : request.prefetchState();
    }
    loadedSum += sum;
  }

  /** Passes an answer to its request's queue. An answer to a completed request is dropped. */
  void dispatchResponse(ServerConnection source, ClientMessage answer) {
    if (answer instanceof ClientMessage.SharedDelivery shared) {
      dispatchCopies(source, shared);
      return;
    }
    Request request = findRequest(answer);
    if (request == null) {
      return;
    }
    RequestQueue queue = requireNonNull(request.queue);
    if (!(answer instanceof Refusal refusal)) {
      requireNonNull(request.history).recordResult(source.getSocket(), answer);
      queue.handleResult(request, answer);
    } else if (source.equals(request.connection)) {
      queue.handleRefusal(request, refusal);
    } else if (request instanceof WriteRequest write) {
      write.handleAbandonedRefusal(source, refusal);
    }
  }

  void dispatchPresence(PresenceMessage message) {
    if (subscriptions.findRequest(message.requestId()) instanceof PresenceQuery query) {
      query.handleMessage(message);
    }
  }

  /** A subscriber may change the data of its entries, so only the last gets the decoded ones. */
  private void dispatchCopies(ServerConnection source, ClientMessage.SharedDelivery shared) {
    int remainingCount = shared.requestIds().size();
    for (long requestId : shared.requestIds()) {
      List<Entry> entries =
          --remainingCount == 0 ? shared.entries() : copyEntries(shared.entries());
      dispatchResponse(
          source, new Delivery(requestId, entries, shared.lastEntryNumber(), shared.mark()));
    }
  }

  private static List<Entry> copyEntries(List<Entry> entries) {
    List<Entry> copies = new ArrayList<>(entries);
    copies.replaceAll(
        entry -> new Entry(entry.number(), entry.timestampMillis(), entry.data().clone()));
    return copies;
  }

  private static long getRequestId(ClientMessage answer) {
    if (answer instanceof Delivery delivery) {
      return delivery.requestId();
    } else if (answer instanceof WriteResult result) {
      return result.requestId();
    } else if (answer instanceof SealedReadResult result) {
      return result.surviving().requestId();
    } else if (answer instanceof ReadResult result) {
      return result.requestId();
    } else if (answer instanceof SubscribedLog log) {
      return log.requestId();
    } else if (answer instanceof FeedResult result) {
      return result.requestId();
    } else if (answer instanceof ListResult result) {
      return result.requestId();
    }
    return answer instanceof Refusal refusal ? refusal.requestId() : 0;
  }
}
