package io.gemlog.bench.tabs;

import static java.util.Objects.requireNonNull;

import io.gemlog.bench.tabs.TabSocket.Message;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request through lost sockets and overload, like the browser client's Requester. Owned
 * by the loop.
 */
final class RetriedRequest {
  private static final Set<Integer> RETRYABLE_STATUSES = Set.of(408, 429, 500, 503, 504);
  private static final int REFUSALS_BEFORE_FAILOVER = 4;

  /** Receives the first response that a retry would not change. */
  interface FinalResponseHandler {
    /** {@code mayTakeEffect} tells whether an attempt was sent that no server has rejected. */
    void onResponse(Message response, boolean mayTakeEffect);
  }

  /** How the standby socket is tested when an attempt is overdue. */
  enum Hedging {
    NONE,
    PING,
    REPEAT
  }

  private final TabConnector connector;
  private final Supplier<Message> requestFactory;
  private final FinalResponseHandler responseHandler;
  private Consumer<byte[]> chunkHandler = _ -> {};
  private Hedging hedging = Hedging.NONE;
  private @Nullable Attempt attempt;
  private int maxFailoverDelayMillis;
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

  RetriedRequest setHedging(Hedging newHedging) {
    hedging = newHedging;
    return this;
  }

  RetriedRequest setMaxFailoverDelayMillis(int millis) {
    maxFailoverDelayMillis = millis;
    return this;
  }

  void sendAttempt() {
    connector.runWithSocket(
        /* urgent= */ attempt == null || hedging != Hedging.NONE,
        socket -> attempt = new Attempt(socket));
  }

  /** Sends a chunk on the current attempt, which must have had one from the server. */
  void sendChunk(byte[] chunk) {
    if (attempt != null) {
      attempt.socket.sendChunk(attempt.requestId, chunk);
    }
  }

  private static boolean isFinal(@Nullable Message response) {
    return response != null && !RETRYABLE_STATUSES.contains(response.getStatus());
  }

  /** A request on one socket, and its hedge. Only a success ends it before both have ended. */
  private final class Attempt {
    private final TabSocket socket;
    private final int requestId;
    private final TabHedger.@Nullable Watch watch;
    private int pendingCount;
    private @Nullable Message selected;
    private boolean ended;

    Attempt(TabSocket socket) {
      this.socket = socket;
      requestId = sendRequest(socket, /* isHedge= */ false);
      watch = hedging == Hedging.NONE ? null : connector.hedger.new Watch(socket, this::sendHedge);
    }

    private void sendHedge(TabSocket standby) {
      if (hedging == Hedging.REPEAT) {
        sendRequest(standby, /* isHedge= */ true);
      } else {
        standby.sendPing(requireNonNull(watch)::leaveIfSilent);
      }
    }

    private int sendRequest(TabSocket target, boolean isHedge) {
      pendingCount++;
      unrejectedCount++;
      return target.sendRequest(
          requestFactory.get(),
          new TabSocket.ResponseHandler() {
            @Override
            public void onChunk(byte[] chunk) {
              chunkHandler.accept(chunk);
            }

            @Override
            public void onResponse(@Nullable Message response) {
              handleResponse(response, isHedge);
            }
          });
    }

    private void handleResponse(@Nullable Message response, boolean isHedge) {
      if (isHedge && isFinal(response)) {
        requireNonNull(watch).leaveIfSilent();
      }
      if (response != null && "rejected".equals(response.head().get("gemlog-outcome"))) {
        unrejectedCount--;
      }
      boolean succeeded = response != null && response.getStatus() < 300;
      if (succeeded || (!isFinal(selected) && (!isHedge || isFinal(response)))) {
        selected = response;
      }
      if ((--pendingCount == 0 || succeeded) && !ended) {
        ended = true;
        if (watch != null) {
          watch.recordEnd(/* answered= */ selected != null);
        }
        completeOrRetry(selected);
      }
    }

    private void completeOrRetry(@Nullable Message response) {
      if (response != null && isFinal(response)) {
        responseHandler.onResponse(response, unrejectedCount > 0);
        return;
      }
      if (response != null && ++refusalCount % REFUSALS_BEFORE_FAILOVER == 0) {
        socket.close("the server responded with status=" + response.getStatus());
      }
      if (socket.findLossReason() == null) {
        connector.scheduleTask(
            connector.sampleBackoffMillis(failureCount++), RetriedRequest.this::sendAttempt);
      } else if (maxFailoverDelayMillis > 0) {
        connector.scheduleTask(
            connector.sampleFailoverDelayMillis(maxFailoverDelayMillis),
            RetriedRequest.this::sendAttempt);
      } else {
        sendAttempt();
      }
    }
  }
}
