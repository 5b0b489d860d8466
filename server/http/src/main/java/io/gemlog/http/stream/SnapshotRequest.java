package io.gemlog.http.stream;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.SnapshotConflictException;
import io.gemlog.client.TrimmedException;
import io.gemlog.http.stream.format.EntryFormat;
import io.gemlog.http.stream.read.ReadCursor;
import io.gemlog.http.stream.read.ReadPacer;
import io.gemlog.http.stream.write.WriteRequest;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One request for the snapshots of a log. Owned by the loop. */
final class SnapshotRequest {
  static final String SNAPSHOT_PREFIX = "/v1/snapshot/";
  static final String LIST_PREFIX = "/v1/snapshots/";

  private static final AsciiString CONFIRMED = AsciiString.cached("gemlog-snapshot-confirmed");
  private static final AsciiString LOG_START = AsciiString.cached("gemlog-log-start");
  private static final AsciiString TIMESTAMP = AsciiString.cached("gemlog-snapshot-timestamp");
  private static final List<String> DISCARD_STATE_KEYS =
      Stream.concat(PropertySummary.KEYS.stream(), Stream.of(LogRevision.KEY)).toList();

  private final GemlogClient client;
  private final GemlogClient bulkClient;
  private final ReadPacer pacer;
  private final Exchange exchange;
  private final boolean lists;
  private final String log;
  private final @Nullable Long expectedRevision;

  /** Checks the method, the parameters and the token, or throws {@link HttpError}. */
  SnapshotRequest(
      GemlogClient client, GemlogClient bulkClient, ReadPacer pacer, Exchange exchange) {
    long writerEpoch = StreamHeaders.parseWriterEpoch(exchange);
    this.client = client.withWriterEpoch(writerEpoch);
    this.bulkClient = bulkClient.withWriterEpoch(writerEpoch);
    this.pacer = pacer;
    this.exchange = exchange;
    this.lists = exchange.getPath().startsWith(LIST_PREFIX);
    this.log = exchange.getPath().substring((lists ? LIST_PREFIX : SNAPSHOT_PREFIX).length());
    this.expectedRevision = StreamHeaders.parseRevision(exchange);
    exchange.getAuthorization().checkLog(checkRequest(), log);
  }

  /** Returns the operation that the token must permit. */
  private Operation checkRequest() {
    String method = exchange.getMethod().name();
    if (method.equals("GET") || method.equals("HEAD")) {
      checkParameters(lists ? Set.of("surviving") : Set.of("name", "at", "surviving"));
      return Operation.READ;
    }
    if (lists || !(method.equals("PUT") || method.equals("DELETE"))) {
      throw HttpError.ofMethod(
          exchange.getMethod(), lists ? "GET, HEAD" : "GET, HEAD, PUT, DELETE");
    }
    if (exchange.findHeader(HttpHeaderNames.IF_MATCH) != null) {
      throw StreamErrors.createUnsupported("If-Match on a snapshot");
    }
    checkParameters(method.equals("PUT") ? Set.of("name", "at", "confirm") : Set.of("name", "at"));
    return method.equals("PUT") && !exchange.hasParameter("confirm", "true")
        ? Operation.APPEND
        : Operation.MANAGE;
  }

  /** A misspelt name would otherwise select the latest snapshot. */
  private void checkParameters(Set<String> supported) {
    for (String parameter : exchange.getParameterNames()) {
      if (!supported.contains(parameter)) {
        throw StreamErrors.createUnsupported("parameter=" + parameter + " in this request");
      }
    }
    if ("".equals(exchange.findParameter("name"))) {
      throw HttpError.ofInvalid("parameter name is empty");
    }
  }

  /** The cluster must be known. */
  void start() {
    String offset = exchange.findParameter("at");
    LogCursor parsed =
        offset == null
            ? new LogCursor(SnapshotId.ANY_ENTRY_NUMBER, LogIdentity.ANY)
            : exchange.getOffsets().parseOffset("at", offset);
    var at =
        new LogCursor(
            parsed.entryNumber(), StreamHeaders.restrictIdentity(exchange, parsed.identity()));
    String name = Objects.toString(exchange.findParameter("name"), "");
    if (lists) {
      listSnapshots(at.identity());
    } else if (exchange.getMethod().name().equals("PUT")) {
      putSnapshot(name, at);
    } else {
      Runnable request = () -> readOrDiscard(new SnapshotId(name, at.entryNumber()), at.identity());
      if (at.identity().branchId() == LogIdentity.ANY_BRANCH) {
        request.run();
      } else {
        exchange.await(ReadCursor.verifyCursor(client, log, at), _ -> request.run());
      }
    }
  }

  private void putSnapshot(String name, LogCursor at) {
    boolean confirms = exchange.hasParameter("confirm", "true");
    if (at.entryNumber() == SnapshotId.ANY_ENTRY_NUMBER) {
      throw HttpError.ofInvalid("a snapshot needs the parameter at");
    }
    if (confirms && !name.isEmpty()) {
      throw HttpError.ofInvalid("parameters name and confirm exclude each other");
    }
    byte[] body = WriteRequest.getUnencodedBody(exchange);
    CompletableFuture<Acknowledgment> write =
        bulkClient.putSnapshotIf(log, getExpectedProperties(), name, at, confirms, body);
    exchange.replaceBodyWithCopy(body.length);
    exchange.await(
        write,
        _ -> exchange.respond(NO_CONTENT, exchange.createHeaders()),
        failure -> exchange.fail(translateFailure(unwrapFailure(failure))));
  }

  private LogProperties getExpectedProperties() {
    return expectedRevision == null
        ? LogProperties.EMPTY
        : LogRevision.toProperty(expectedRevision);
  }

  private Throwable translateFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure) {
      case SnapshotConflictException conflict ->
          switch (conflict.getReason()) {
            case LOG_ABSENT -> new HttpError(NOT_FOUND, "not-found", message);
            case BEYOND_END -> new HttpError(BAD_REQUEST, "offset-beyond-end", message);
            case NAME_TAKEN -> new HttpError(CONFLICT, "snapshot-exists", message);
            case SUPERSEDED -> new HttpError(CONFLICT, "snapshot-superseded", message);
          };
      case ConflictException conflict when StreamErrors.isUnexplainedConflict(conflict) ->
          expectedRevision == null
              ? HttpError.ofUnavailable("the log has changed meanwhile: " + message)
              : StreamErrors.createRevisionChanged(log, expectedRevision);
      case TrimmedException removal -> StreamErrors.createRemoved(removal);
      default -> StreamErrors.translateFence(failure);
    };
  }

  private void readOrDiscard(SnapshotId id, LogIdentity identity) {
    if (exchange.getMethod().name().equals("DELETE")) {
      discardSnapshot(id, identity);
      return;
    }
    submitRead(
        id.toString(),
        reader -> reader.readSnapshot(log, id),
        UnaryOperator.identity(),
        result -> respondWithSnapshot(id, identity, result));
  }

  private void discardSnapshot(SnapshotId id, LogIdentity identity) {
    WriteCondition condition =
        WriteCondition.NONE
            .withIdentity(LogIdentity.ofCreatedAfter(identity.maxCreatedAfter()))
            .withExpectedProperties(getExpectedProperties());
    exchange.await(
        client.discardSnapshotIf(log, condition, id),
        _ -> exchange.respond(NO_CONTENT, exchange.createHeaders()),
        failure -> {
          if (StreamErrors.isUnexplainedConflict(failure)) {
            exchange.await(
                client.getState(log, DISCARD_STATE_KEYS),
                state -> {
                  HttpError absence = createAbsence(id, identity, state);
                  StreamErrors.checkRevision(log, state, expectedRevision);
                  exchange.fail(absence);
                });
          } else {
            exchange.fail(StreamErrors.translateFence(failure));
          }
        });
  }

  private void respondWithSnapshot(SnapshotId id, LogIdentity identity, ReadPacer.Result result) {
    List<SnapshotInfo> found = new SnapshotCatalog(result.state().properties()).listSnapshots();
    if (found.isEmpty()) {
      throw createAbsence(id, identity, result.state());
    }
    SnapshotInfo info = found.getFirst();
    ResponseHeaders headers = createHeaders(identity, result.state());
    headers.add(StreamHeaders.NEXT_OFFSET, formatOffset(info, result.page().identity));
    headers.add(TIMESTAMP, info.timestampMillis());
    if (info.confirmed()) {
      headers.add(CONFIRMED, StreamHeaders.TRUE);
    }
    headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_OCTET_STREAM);
    exchange.respond(OK, headers, result.page().encodeBody(EntryFormat.BYTES));
  }

  /** Throws instead if the log is absent or deleted. */
  private HttpError createAbsence(SnapshotId id, LogIdentity identity, LogState state) {
    checkLog(identity, state);
    return new HttpError(NOT_FOUND, "not-found", "log=" + log + " has no " + id);
  }

  private void listSnapshots(LogIdentity identity) {
    submitRead(
        "list",
        reader -> reader.readWithProperties(log, 1, 0, 1, LogStart.ALL_KEYS),
        this::encodeList,
        result -> {
          ResponseHeaders headers = createHeaders(identity, result.state());
          headers.add(LOG_START, result.state().properties().getValue(LogStart.KEY));
          StreamHeaders.addFirstRetained(headers, result.state().firstEntryNumber());
          headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
          exchange.respond(OK, headers, result.page().encodeBody(EntryFormat.BYTES));
        });
  }

  /** Returns a slice whose only entry is the response, so that its memory is charged and shared. */
  private LogSlice encodeList(LogSlice slice) {
    byte[] body =
        Json.encodeValue(
            json -> {
              json.writeStartArray();
              for (SnapshotInfo info :
                  new SnapshotCatalog(slice.state().properties()).listSnapshots()) {
                json.writeStartObject();
                if (!info.name().isEmpty()) {
                  json.writeStringField("name", info.name());
                }
                json.writeStringField("offset", formatOffset(info, slice.getIdentity()));
                json.writeNumberField("entryNumber", info.entryNumber());
                json.writeNumberField("sizeBytes", info.sizeBytes());
                json.writeNumberField("timestampMillis", info.timestampMillis());
                json.writeBooleanField("confirmed", info.confirmed());
                json.writeEndObject();
              }
              json.writeEndArray();
            });
    return new LogSlice(
        slice
            .state()
            .withProperties(
                slice
                    .state()
                    .properties()
                    .selectKeys(PropertySummary.KEYS)
                    .merge(LogStart.of(slice.state()).toProperty())),
        List.of(new Entry(1, 0, body)),
        slice.branchId(),
        slice.range());
  }

  /** Reads in turn with the equal requests. No log has the name that the pacer gets. */
  private void submitRead(
      String subject,
      Function<GemlogClient, CompletableFuture<LogSlice>> read,
      UnaryOperator<LogSlice> encoder,
      Consumer<ReadPacer.Result> onResult) {
    boolean acceptsSurviving = exchange.hasParameter("surviving", "true");
    ReadPacer.Request request =
        bulk -> {
          CompletableFuture<LogSlice> slice = read.apply(bulk ? bulkClient : client);
          return (acceptsSurviving ? IncompleteLogException.acceptSurviving(slice, _ -> {}) : slice)
              .thenApply(encoder);
        };
    exchange.discardBody();
    exchange.await(
        pacer.submitRead(
            log + "\0" + subject,
            new ReadPacer.Range(ReadRange.ALL, 1, acceptsSurviving),
            exchange::isConnected,
            request),
        onResult);
  }

  private ResponseHeaders createHeaders(LogIdentity identity, LogState state) {
    checkLog(identity, state);
    ResponseHeaders headers = exchange.createHeaders();
    StreamHeaders.addCreatedAfter(headers, state.createdAfter());
    return headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
  }

  private void checkLog(LogIdentity identity, LogState state) {
    StreamErrors.checkExists(log, state);
    StreamErrors.checkNotDeleted(log, state, identity);
  }

  private String formatOffset(SnapshotInfo info, LogIdentity identity) {
    return exchange.getOffsets().formatOffset(LogCursor.of(info.entryNumber(), identity));
  }
}
