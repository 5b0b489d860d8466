package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GATEWAY_TIMEOUT;
import static io.netty.handler.codec.http.HttpResponseStatus.INTERNAL_SERVER_ERROR;
import static io.netty.handler.codec.http.HttpResponseStatus.METHOD_NOT_ALLOWED;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.SERVICE_UNAVAILABLE;
import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.StaleWriteIdException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An error response. Its outcome says whether the request may have taken effect. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpError.class);
  private static final AsciiString EXPECTED_SEQUENCE_HEADER =
      AsciiString.cached("producer-expected-seq");
  private static final AsciiString CLOCK_HEADER = AsciiString.cached("gemlog-clock");
  private static final AsciiString OUTCOME_HEADER = AsciiString.cached("gemlog-outcome");

  private final transient HttpResponseStatus status;
  private final String code;
  private final transient ResponseHeaders headers = new ResponseHeaders();
  private String outcome = "rejected";

  /**
   * Creates the error of a request that had no effect. {@code code} names the cause for programs.
   */
  public HttpError(HttpResponseStatus status, String code, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.status = status;
    this.code = code;
  }

  public static HttpError ofInvalid(String message) {
    return new HttpError(BAD_REQUEST, "invalid", message);
  }

  public static HttpError ofTooLarge(String parameter, long value, long limit) {
    return new HttpError(
        REQUEST_ENTITY_TOO_LARGE,
        "too-large",
        parameter + "=" + value + " exceeds the limit of " + limit);
  }

  static HttpError ofUnauthorized(String message) {
    return new HttpError(HttpResponseStatus.UNAUTHORIZED, "unauthorized", message)
        .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
  }

  public static HttpError ofOverloaded(String message) {
    return ofRetryable("overloaded", message);
  }

  public static HttpError ofUnavailable(String message) {
    return ofRetryable("unavailable", message);
  }

  public static HttpError ofUnknownOutcome(String message) {
    return new HttpError(GATEWAY_TIMEOUT, "outcome-unknown", message).withUnknownOutcome();
  }

  private static HttpError ofRetryable(String code, String message) {
    return new HttpError(SERVICE_UNAVAILABLE, code, message)
        .withHeader(HttpHeaderNames.RETRY_AFTER, 1);
  }

  public static HttpError ofMethod(HttpMethod method, String allowedMethods) {
    return new HttpError(
            METHOD_NOT_ALLOWED,
            "method-not-allowed",
            "method=" + method + " is not one of " + allowedMethods)
        .withHeader(HttpHeaderNames.ALLOW, allowedMethods);
  }

  /** Translates the failure of a route or of a client's future. */
  static HttpError of(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case HttpError error -> error;
      case CompletionException wrapper when wrapper.getCause() != null ->
          of(requireNonNull(wrapper.getCause()));
      case OutcomeUnknownException _ -> ofUnknownOutcome(message);
      case StaleWriteIdException stale ->
          new HttpError(HttpResponseStatus.CONFLICT, "stale-write-id", message)
              .withHeader(CLOCK_HEADER, stale.getClockMillis());
      case RejectedException rejection ->
          switch (rejection.getReason()) {
            case INVALID -> ofInvalid(message);
            case FORBIDDEN -> ofUnauthorized(message);
            case BUFFER_FULL -> ofOverloaded(message);
            case SEALED -> new HttpError(HttpResponseStatus.LOCKED, "sealed", message);
            case HISTORY_CHANGED ->
                new HttpError(HttpResponseStatus.GONE, "history-changed", message);
            case STORAGE_FULL ->
                new HttpError(HttpResponseStatus.INSUFFICIENT_STORAGE, "storage-full", message);
            case QUOTA_EXCEEDED -> new HttpError(TOO_MANY_REQUESTS, "quota-exceeded", message);
            case RATE_LIMITED ->
                new HttpError(TOO_MANY_REQUESTS, "rate-limited", message)
                    .withHeader(HttpHeaderNames.RETRY_AFTER, 1);
            case PREFIX_DELETING ->
                new HttpError(HttpResponseStatus.LOCKED, "prefix-deleting", message);
            default -> ofUnavailable(message);
          };
      default -> {
        LOGGER.error("An HTTP request failed", failure);
        yield new HttpError(
                INTERNAL_SERVER_ERROR, "internal", "internal error: see the server's log")
            .withUnknownOutcome();
      }
    };
  }

  public HttpError withUnknownOutcome() {
    outcome = "unknown";
    return this;
  }

  public HttpError withHeader(AsciiString name, Object value) {
    headers.add(name, value.toString());
    return this;
  }

  /**
   * Returns the form of this error for a producer's append with {@code sequence}. The stock
   * producer takes every 403 for a stale epoch and every 409 for a sequence gap, and would repeat
   * the request without end or delay. It reports a 401, and a 409 that expects its own sequence.
   */
  HttpError adaptToProducer(String sequence) {
    if (status.equals(HttpResponseStatus.FORBIDDEN) && !code.equals("stale-epoch")) {
      return new HttpError(HttpResponseStatus.UNAUTHORIZED, code, String.valueOf(getMessage()))
          .withHeader(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer error=\"insufficient_scope\"");
    }
    return status.equals(HttpResponseStatus.CONFLICT) && !code.equals("sequence-gap")
        ? withHeader(EXPECTED_SEQUENCE_HEADER, sequence)
        : this;
  }

  public HttpResponseStatus getStatus() {
    return status;
  }

  boolean isTemporary() {
    return status.equals(SERVICE_UNAVAILABLE) || status.equals(TOO_MANY_REQUESTS);
  }

  /**
   * Returns a body that makes an EventSource reconnect after a second. A blank line would reset its
   * last event id.
   */
  byte[] encodeRetryEvent() {
    return (":" + code + "\nretry:1000\n").getBytes(StandardCharsets.US_ASCII);
  }

  /** Adds the error's headers to {@code responseHeaders}, and returns its body. */
  byte[] encodeResponse(ResponseHeaders responseHeaders) {
    responseHeaders.addAll(headers);
    responseHeaders
        .add(OUTCOME_HEADER, outcome)
        .add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    return Json.encodeValue(
        json -> {
          json.writeStartObject();
          json.writeStringField("code", code);
          json.writeStringField("outcome", outcome);
          json.writeStringField("message", getMessage());
          json.writeEndObject();
        });
  }
}
