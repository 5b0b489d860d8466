package io.gemlog.http.stream.write;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.StreamApi;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.YjsRequests;
import io.gemlog.http.stream.read.ReadCursor;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A request that ends in one conditional write. The first attempt predicts the log's state, so the
 * usual request needs no read. After a conflict, the request reads the state, and from that either
 * responds or tries again. Each response is thus right at the instant of one write or one read.
 */
public abstract sealed class WriteRequest
    permits AppendRequest, CreateRequest, RemoveRequest, RetentionRequest {
  /** The properties with which an awareness log is created. */
  static final LogProperties AWARENESS_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "3600"));

  final GemlogClient client;
  final Exchange exchange;
  final String log;
  final Precondition precondition;
  private int attemptCount;

  WriteRequest(GemlogClient client, Exchange exchange, String log) {
    this.client = client;
    this.exchange = exchange;
    this.log = log;
    this.precondition = new Precondition(exchange, log);
  }

  abstract void start();

  /** Returns the name whose permissions apply. An awareness log has those of its document. */
  final String getAuthorizedName() {
    return YjsRequests.addressesAwareness(exchange)
        ? exchange.getPath().substring(StreamApi.STREAM_PREFIX.length())
        : log;
  }

  /** Runs {@code creation} unless the name of the absent log is still reserved for its forks. */
  final void runUnlessReserved(LogState absent, Runnable creation) {
    if (!ForkLinks.isReserved(absent)) {
      creation.run();
      return;
    }
    exchange.await(
        new ForkLinks(client).confirmReservation(log),
        reserved -> {
          if (reserved) {
            throw new HttpError(
                CONFLICT, "name-reserved", "log=" + log + " was deleted, and still has forks");
          }
          creation.run();
        });
  }

  /**
   * Starts a request that a proxy may repeat. After a pause of this server, the input can hold one
   * that another server has long completed, followed by the end of its connection.
   */
  public final void startUnlessDisconnected() {
    exchange.runAfterPendingInput(
        () -> {
          if (exchange.isDisconnected()) {
            throw HttpError.ofUnavailable("the client disconnected before a write to log=" + log);
          }
          start();
        });
  }

  /** Responds, throws {@link HttpError} or starts another attempt. */
  abstract void handleState(LogState state);

  abstract void handleAcknowledgment(Acknowledgment acknowledgment);

  /**
   * Returns the body. An encoded one is refused, since readers would get it without its encoding.
   */
  public static byte[] getUnencodedBody(Exchange exchange) {
    String encoding = exchange.findHeader(HttpHeaderNames.CONTENT_ENCODING);
    if (encoding != null && !encoding.isEmpty() && !encoding.equalsIgnoreCase("identity")) {
      throw StreamErrors.createUnsupported("Content-Encoding=" + encoding);
    }
    return exchange.getBody();
  }

  /**
   * Returns {@code entries} in the form that the client sends, and frees the body that has them.
   */
  final List<byte[]> replaceBody(List<byte[]> entries) {
    EntryBatch batch = EntryBatch.of(entries);
    exchange.replaceBodyWithCopy(batch.encoded().length);
    return batch.asPayloads();
  }

  final void awaitAttempt(CompletableFuture<Acknowledgment> attempt) {
    exchange.await(
        attempt, this::handleAcknowledgment, failure -> handleFailure(unwrapFailure(failure)));
  }

  final void countAttempt() {
    StreamErrors.checkAttemptCount(log, ++attemptCount);
  }

  final void readState() {
    countAttempt();
    exchange.await(
        client.readWithProperties(log, 1, 0, 1, getStateKeys()),
        slice -> precondition.checkSlice(client, slice, this::handleState, this::readState));
  }

  /** Returns the properties that {@link #handleState} needs. */
  List<String> getStateKeys() {
    return PropertySummary.STORED_KEYS;
  }

  /** Runs the {@code response} to a request that succeeds without a write, which restarts a TTL. */
  final void respondWithoutWrite(LogState state, Runnable response) {
    if (LifecycleProperties.getNumber(state, LifecycleProperties.TTL_SECONDS) < 0) {
      response.run();
      return;
    }
    exchange.await(
        ReadCursor.restartTtl(client, log),
        slice -> {
          if (slice.state().exists()) {
            response.run();
          } else {
            readState();
          }
        });
  }

  void handleFailure(Throwable failure) {
    if (StreamErrors.isUnexplainedConflict(failure)) {
      readState();
    } else {
      exchange.fail(StreamErrors.translateFence(failure));
    }
  }
}
