package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ForkRequest;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.http.stream.StreamApi;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.PercentEncoding;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.runtime.security.Operation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The log and the position that the Stream-Fork headers of a PUT select. Owned by the loop. */
public final class ForkSource {
  private final GemlogClient client;
  private final ForkScheduler scheduler;
  private final Executor loop;
  private final Exchange exchange;
  private final String log;
  private final @Nullable LogCursor offset;

  /** The messages of a JSON log after the offset, or else the bytes of the entry after it. */
  private final long subOffset;

  private LogState state = LogState.NEVER_WRITTEN;
  private LogIdentity identity = LogIdentity.ANY;
  private long endNumber;
  private LogProperties origin = LogProperties.EMPTY;

  /** Why only a fork that is already complete can satisfy the request, or null. */
  private @Nullable HttpError absence;

  private ForkSource(
      GemlogClient client, ForkScheduler scheduler, Executor loop, Exchange exchange, String path) {
    this.client = client;
    this.scheduler = scheduler;
    this.loop = loop;
    this.exchange = exchange;
    this.log = parsePath(path);
    exchange.getAuthorization().checkLog(Operation.READ, log);
    String subOffsetText = exchange.findHeader(StreamHeaders.FORK_SUB_OFFSET);
    subOffset =
        subOffsetText == null
            ? 0
            : StreamHeaders.parseNumber(StreamHeaders.FORK_SUB_OFFSET, subOffsetText);
    offset = parseOffset(exchange);
  }

  /** Passes the source of a PUT to {@code action}, or null if the request is no fork. */
  public static void resolveSource(
      GemlogClient client,
      ForkScheduler scheduler,
      Executor loop,
      Exchange exchange,
      Consumer<@Nullable ForkSource> action) {
    String path = exchange.findHeader(StreamHeaders.FORKED_FROM);
    if (path != null) {
      ForkSource source = new ForkSource(client, scheduler, loop, exchange, path);
      exchange.await(
          client.readWithProperties(source.log, 1, 0, 1, PropertySummary.KEYS),
          slice -> {
            if (slice.state().exists()) {
              action.accept(source.selectPosition(slice));
            } else {
              source.findCompleteFork(slice.state(), action);
            }
          });
    } else if (exchange.findHeader(StreamHeaders.FORK_OFFSET) != null
        || exchange.findHeader(StreamHeaders.FORK_SUB_OFFSET) != null) {
      throw HttpError.ofInvalid(
          "Stream-Fork-Offset and Stream-Fork-Sub-Offset need Stream-Forked-From");
    } else {
      action.accept(null);
    }
  }

  /** A proxy may have removed the start of the request's own path, and leaves that of this one. */
  private static String parsePath(String path) {
    int start = path.indexOf(StreamApi.STREAM_PREFIX);
    String name =
        start < 0 || !path.matches("[!-~&&[^?#]]*")
            ? null
            : PercentEncoding.tryDecode(
                path.substring(start + StreamApi.STREAM_PREFIX.length()).getBytes(US_ASCII));
    if (name == null) {
      throw HttpError.ofInvalid(
          "Stream-Forked-From=\"%s\" is not the path %sNAME"
              .formatted(path, StreamApi.STREAM_PREFIX));
    }
    return name;
  }

  /** The protocol has only 400 for an offset that no stream of the server can have. */
  private static @Nullable LogCursor parseOffset(Exchange exchange) {
    String text = exchange.findHeader(StreamHeaders.FORK_OFFSET);
    try {
      return text == null ? null : exchange.getOffsets().parseOffset("Stream-Fork-Offset", text);
    } catch (HttpError error) {
      throw HttpError.ofInvalid(String.valueOf(error.getMessage()));
    }
  }

  /** Lets the target stand for the absent source if this request repeats its fork. */
  private void findCompleteFork(LogState absent, Consumer<? super ForkSource> action) {
    HttpError error =
        ForkLinks.isReserved(absent)
            ? new HttpError(CONFLICT, "deleted", "the source log=" + log + " was deleted")
            : new HttpError(NOT_FOUND, "not-found", "log=" + log + " does not exist");
    String name = exchange.getPath().substring(StreamApi.STREAM_PREFIX.length());
    List<String> keys = new ArrayList<>(PropertySummary.KEYS);
    keys.add(ForkProperties.ORIGIN);
    exchange.await(
        client.getState(name, keys),
        target -> {
          String stored = target.properties().getValue(ForkProperties.ORIGIN);
          if (!target.exists() || !stored.endsWith("/" + formatPosition() + "\n" + log)) {
            throw error;
          }
          state = target;
          origin = target.properties().selectKeys(List.of(ForkProperties.ORIGIN));
          absence = error;
          action.accept(this);
        });
  }

  private String formatPosition() {
    return offset == null ? "end" : offset.entryNumber() + "+" + subOffset;
  }

  private ForkSource selectPosition(LogSlice slice) {
    state = slice.state();
    identity = slice.getIdentity();
    origin = ForkLinks.createOrigin(log, state.createdAfter() + "/" + formatPosition());
    endNumber = offset == null ? state.lastEntryNumber() : offset.entryNumber();
    long neededCount = getContentType().isJson() ? subOffset : Math.min(subOffset, 1);
    if (neededCount > state.lastEntryNumber() - endNumber) {
      throw HttpError.ofInvalid(
          "the fork at entryNumber=%d and Stream-Fork-Sub-Offset=%d is beyond lastEntryNumber=%d of log=%s"
              .formatted(endNumber, subOffset, state.lastEntryNumber(), log));
    }
    return this;
  }

  ContentType getContentType() {
    return ContentType.of(state);
  }

  /** Returns the source's TTL or expiry time. */
  LogProperties getExpiry() {
    return state
        .properties()
        .selectKeys(
            List.of(LifecycleProperties.TTL_SECONDS, LifecycleProperties.EXPIRES_AT_MILLIS));
  }

  /** Returns what tells a repetition of this request from another fork. */
  LogProperties getOrigin() {
    return origin;
  }

  /**
   * Creates {@code target} once there is memory for the copy. The link is a write to the source, so
   * only a caller who may manage that gets one.
   */
  CompletableFuture<Acknowledgment> createFork(
      String target, long writerEpoch, List<byte[]> entries, LogProperties properties) {
    if (absence != null) {
      throw absence;
    }
    long addedBytes = getContentType().isJson() ? 0 : Math.min(subOffset, Limits.MAX_BATCH_BYTES);
    var lease = scheduler.new Lease(loop, addedBytes + EntryBatch.of(entries).encoded().length);
    return lease
        .awaitPermit()
        .thenCompose(
            _ -> {
              if (!exchange.isConnected()) {
                throw HttpError.ofUnavailable("the client disconnected before the fork");
              }
              return copyEntries(target, writerEpoch, entries, properties, lease);
            })
        .whenComplete((_, _) -> lease.close())
        .thenCompose(
            created ->
                exchange.getAuthorization().permitsLog(Operation.MANAGE, log)
                    ? new ForkLinks(client)
                        .tryAddFork(log, identity, target)
                        .thenApply(_ -> created)
                    : CompletableFuture.completedFuture(created));
  }

  private CompletableFuture<Acknowledgment> copyEntries(
      String target,
      long writerEpoch,
      List<byte[]> entries,
      LogProperties properties,
      ForkScheduler.Lease lease) {
    boolean json = getContentType().isJson();
    LogCursor at = LogCursor.of(endNumber + (json ? subOffset : 0), identity);
    CompletableFuture<LogCursor> verification =
        offset == null || offset.identity().equals(LogIdentity.ANY)
            ? CompletableFuture.completedFuture(at)
            : client.verifyCursor(log, offset);
    return verification
        .thenCompose(
            _ ->
                json || subOffset == 0
                    ? CompletableFuture.completedFuture(entries)
                    : client
                        .read(log, endNumber + 1, 1)
                        .thenApply(next -> addPartialEntry(next, entries)))
        .thenCompose(
            added ->
                client
                    .withWriterEpoch(writerEpoch)
                    .fork(
                        new ForkRequest(log, target, at, added, properties, lease::awaitNextStep)));
  }

  /** If a trim has removed that entry, the fork then fails at the position before it. */
  private List<byte[]> addPartialEntry(LogSlice next, List<byte[]> entries) {
    byte[] data = next.entries().isEmpty() ? new byte[0] : next.entries().getFirst().data();
    if (subOffset > data.length) {
      throw HttpError.ofInvalid(
          "Stream-Fork-Sub-Offset=%d exceeds the bytes=%d of entryNumber=%d of log=%s"
              .formatted(subOffset, data.length, endNumber + 1, log));
    }
    List<byte[]> all = new ArrayList<>(List.of(Arrays.copyOf(data, (int) subOffset)));
    all.addAll(entries);
    return all;
  }
}
