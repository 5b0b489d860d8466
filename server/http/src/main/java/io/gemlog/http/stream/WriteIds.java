package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.StaleWriteIdException;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.Failures;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.producer.Producer;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Relays the {@link WriteId} of a request to the primary. See journal/write-ids.md. */
public final class WriteIds {
  private static final AsciiString WRITE_ID = AsciiString.cached("gemlog-write-id");
  private static final AsciiString WRITE_RESULT = AsciiString.cached("gemlog-write-result");
  private static final Pattern HEADER =
      Pattern.compile("([!-~&&[^:]]{1,64}):([0-9]{1,16}):([0-9]{1,16}):([0-9]{1,16})");
  private static final Pattern BROWSER_PRODUCER_ID = Pattern.compile("[A-Za-z0-9+/]{20}");

  private WriteIds() {}

  /** Returns the id of a change that the controllers decide, which is the whole header, or null. */
  public static @Nullable Long findChangeId(Exchange exchange) {
    String header = exchange.findHeader(WRITE_ID);
    return header == null ? null : computeWriterId(exchange, header);
  }

  /**
   * Returns a view of {@code client} whose writes have the request's token, and those to {@code
   * log} its id.
   */
  static GemlogClient bindClient(
      GemlogClient client,
      Exchange exchange,
      String log,
      Class<? extends WriteOperation> completingType) {
    WriteId id = findWriteId(client, exchange, log);
    GemlogClient authorized = exchange.bindToken(client);
    try {
      return id == null ? authorized : authorized.withWriteId(log, id, completingType);
    } catch (IllegalArgumentException invalidName) {
      throw HttpError.ofInvalid(String.valueOf(invalidName.getMessage()));
    }
  }

  /**
   * Runs {@code write} once no earlier attempt of the request can take effect, or responds with the
   * result of one that has.
   */
  static void runUnlessCompleted(
      GemlogClient client, Exchange exchange, String log, Runnable write) {
    if (exchange.isOnWebSocket() && exchange.findHeader(StreamHeaders.FORKED_FROM) != null) {
      // A retry would supersede the running copy.
      new ProgressReporter(client, exchange, log).scheduleReport();
    }
    WriteId id = findWriteId(client, exchange, log);
    if (id == null || id.attemptNumber() == id.callNumber()) {
      write.run();
    } else if (exchange.findHeader(WRITE_ID) == null) {
      exchange.await(
          resolveWithShardClock(client, log, id),
          _ -> {
            if (exchange.isDisconnected()) {
              throw HttpError.ofUnavailable("the client disconnected before a write to log=" + log);
            }
            write.run();
          });
    } else {
      exchange.await(
          client.resolveCall(log, id),
          completion ->
              completion.ifPresentOrElse(
                  result ->
                      exchange.respond(
                          NO_CONTENT, exchange.createHeaders().add(WRITE_RESULT, result)),
                  write));
    }
  }

  /** The date of a derived id is an estimate, which may be outdated. */
  private static CompletableFuture<Optional<Long>> resolveWithShardClock(
      GemlogClient client, String log, WriteId id) {
    return client
        .resolveCall(log, id)
        .exceptionallyCompose(
            failure ->
                Failures.unwrapFailure(failure) instanceof StaleWriteIdException stale
                    ? client.resolveCall(log, id.withCreatedMillis(stale.getClockMillis()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static @Nullable WriteId findWriteId(GemlogClient client, Exchange exchange, String log) {
    String header = exchange.findHeader(WRITE_ID);
    if (header == null) {
      return deriveRegistrationId(client, exchange, log);
    }
    Matcher fields = HEADER.matcher(header);
    if (!fields.matches()) {
      throw HttpError.ofInvalid(
          "Gemlog-Write-Id=\"%s\" is not WRITER:CALL:ATTEMPT:MILLIS".formatted(header));
    }
    return new WriteId(
        computeWriterId(exchange, fields.group(1)),
        Long.parseLong(fields.group(2)),
        Long.parseLong(fields.group(3)),
        Long.parseLong(fields.group(4)),
        WriteId.Role.COMPLETION);
  }

  /**
   * The browser clients before 0.4.0 send no id, but each attempt to register has a higher epoch.
   * It does not show whether an earlier one is unanswered, so each is resolved.
   */
  private static @Nullable WriteId deriveRegistrationId(
      GemlogClient client, Exchange exchange, String log) {
    if (!exchange.isOnWebSocket()
        || !"0".equals(exchange.findHeader(StreamHeaders.PRODUCER_SEQUENCE))) {
      return null;
    }
    String producerId = Objects.toString(exchange.findHeader(StreamHeaders.PRODUCER_ID), "");
    String epoch = Objects.toString(exchange.findHeader(StreamHeaders.PRODUCER_EPOCH), "");
    if (!BROWSER_PRODUCER_ID.matcher(producerId).matches()
        || !StreamHeaders.isNumber(epoch)
        || exchange.getBody().length > 0) {
      return null;
    }
    long callNumber = 2 * Long.parseLong(epoch) + 1;
    return new WriteId(
        computeWriterId(exchange, producerId + ":" + log),
        callNumber,
        callNumber + 1,
        client.estimateClockMillis(),
        WriteId.Role.COMPLETION);
  }

  /** The id depends on the subject, so that no token reaches the receipts of another. */
  private static long computeWriterId(Exchange exchange, String writer) {
    String subject = Objects.toString(exchange.getAuthorization().findSubject(), "");
    return ByteBuffer.wrap(Base64.getUrlDecoder().decode(Producer.computeDigest(subject, writer)))
        .getLong();
  }
}
