package io.gemlog.client;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import org.agrona.collections.Long2ObjectHashMap;

/** Assigns request ids, and finds the request that an answer names. Owned by the loop. */
final class RequestTable {
  private final Long2ObjectHashMap<Request> requests = new Long2ObjectHashMap<>();
  private long lastId;

  long allocateId() {
    return ++lastId;
  }

  void assignId(Request request) {
    request.id = allocateId();
    requests.put(request.id, request);
  }

  void removeRequest(Request request) {
    requests.remove(request.id);
  }

  /** Passes an answer to its request's queue. An answer to a completed request is dropped. */
  void dispatchResponse(ServerConnection source, ClientMessage answer) {
    Request request = requests.get(getRequestId(answer));
    if (request == null) {
      return;
    }
    RequestQueue queue = requireNonNull(request.queue);
    if (!(answer instanceof Refusal refusal)) {
      queue.handleResult(request, answer);
    } else if (source.equals(request.connection)) {
      queue.handleRefusal(request, refusal);
    } else if (request instanceof WriteRequest write) {
      write.handleAbandonedRefusal(source, refusal);
    }
  }

  private static long getRequestId(ClientMessage answer) {
    if (answer instanceof Delivery delivery) {
      return delivery.requestId();
    } else if (answer instanceof WriteResult result) {
      return result.requestId();
    } else if (answer instanceof ReadResult result) {
      return result.requestId();
    } else if (answer instanceof ListResult result) {
      return result.requestId();
    } else if (answer instanceof GrantCredit grant) {
      return grant.requestId();
    }
    return answer instanceof Refusal refusal ? refusal.requestId() : 0;
  }
}
