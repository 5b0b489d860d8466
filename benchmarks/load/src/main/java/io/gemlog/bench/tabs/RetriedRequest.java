package io.gemlog.bench.tabs;

import io.gemlog.bench.tabs.TabSocket.Message;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request through lost sockets and overload, like the browser client's Requester. Owned
 * by the loop.
 */
final class RetriedRequest implements TabSocket.ResponseHandler {
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 500, 503, 504);
  private static final int REFUSALS_BEFORE_FAILOVER = 4;

  /** Receives the first response that a retry would not change. */
  interface FinalResponseHandler {
    /** {@code mayTakeEffect} tells whether an attempt was sent that no server has rejected. */
    void onResponse(Message response, boolean mayTakeEffect);
  }

  private final TabConnector connector;
  private final Supplier<Message> requestFactory;
  private final FinalResponseHandler responseHandler;
  private Consumer<byte[]> chunkHandler = _ -> {};
  private @Nullable TabSocket socket;
  private int requestId;
  private int failureCount;
  private int refusalCount;
  private int unrejectedCount;

  RetriedRequest(
      TabConnector connector,
      Supplier<Message> requestFactory,
      FinalResponseHandler responseHandler) {
    this.connector = connector;
    this.requestFactory = requestFactory;
    this.responseHandler = responseHandler;
  }

  RetriedRequest setChunkHandler(Consumer<byte[]> handler) {
    chunkHandler = handler;
    return this;
  }

  void sendAttempt() {
    connector.runWithSocket(
        openSocket -> {
          socket = openSocket;
          unrejectedCount++;
          requestId = openSocket.sendRequest(requestFactory.get(), this);
        });
  }

  /** Sends a chunk on the current attempt, which must have had one from the server. */
  void sendChunk(byte[] chunk) {
    if (socket != null) {
      socket.sendChunk(requestId, chunk);
    }
  }

  @Override
  public void onChunk(byte[] chunk) {
    chunkHandler.accept(chunk);
  }

  @Override
  public void onResponse(@Nullable Message response) {
    if (response != null) {
      if ("rejected".equals(response.head().get("gemlog-outcome"))) {
        unrejectedCount--;
      }
      if (!RETRYABLE_STATUSES.contains(response.getStatus())) {
        responseHandler.onResponse(response, unrejectedCount > 0);
        return;
      }
      if (++refusalCount % REFUSALS_BEFORE_FAILOVER == 0 && socket != null) {
        socket.close("the server responded with status=" + response.getStatus());
      }
    }
    if (socket != null && socket.findLossReason() == null) {
      connector.scheduleTask(connector.sampleBackoffMillis(failureCount++), this::sendAttempt);
    } else {
      sendAttempt();
    }
  }
}
