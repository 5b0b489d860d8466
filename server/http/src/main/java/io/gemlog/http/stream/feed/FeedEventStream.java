package io.gemlog.http.stream.feed;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.ReaderLimit;
import io.gemlog.http.stream.read.EventStream;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends the change feed as server-sent events, one for each page. It requests a page once the
 * socket has accepted the previous one, so the changes of a slow client coalesce. Owned by the
 * loop.
 */
final class FeedEventStream implements Flow.Subscriber<FeedPage> {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A longer Last-Event-ID might exceed the limit of the request's headers. */
  private static final int MAX_ID_CHARACTERS = 6000;

  /**
   * The id of an event with a longer cursor. Without an id, an EventSource would reconnect at the
   * cursor of its URL, and skip changes if that is {@code now}.
   */
  private static final String LONG_CURSOR_ID = "cursor-too-long";

  private static final byte[] DATA_FIELD = "data:".getBytes(US_ASCII);

  private final GemlogClient client;
  private final Exchange exchange;
  private final FeedRequest request;
  private final ReaderLimit readerLimit;
  private final FeedProbe probe;
  private final FeedMemory.Reservation reservation;
  private Flow.@Nullable Subscription subscription;
  private @Nullable Future<?> checkTimer;
  private boolean started;
  private boolean sending;
  private boolean overdue;
  private boolean released;

  /** Admits the reader, or throws {@link HttpError}. */
  FeedEventStream(
      GemlogClient client,
      Exchange exchange,
      FeedRequest request,
      FeedMemory memory,
      ReaderLimit readerLimit,
      FeedProbe probe) {
    this.client = client;
    this.exchange = exchange;
    this.request = request;
    this.readerLimit = readerLimit;
    this.probe = probe;
    this.reservation = memory.reserveSmallPage(client, request);
    try {
      readerLimit.admitReader();
    } catch (HttpError refusal) {
      reservation.release();
      throw refusal;
    }
  }

  void start(long firstPageTimeoutNanos, long lifetimeNanos) {
    exchange.discardBody();
    exchange.setDisconnectHandler(this::release);
    exchange.setDrainHandler(this::endResponse);
    long tokenNanos = exchange.getAuthorization().getRemainingNanos();
    scheduleCheck(firstPageTimeoutNanos, Math.min(lifetimeNanos, tokenNanos));
    subscribeAfter(request.cursor());
  }

  private void subscribeAfter(String cursor) {
    client.subscribeToChanges(reservation.limitRequest(request).withCursor(cursor)).subscribe(this);
  }

  private void scheduleCheck(long firstPageNanos, long remainingNanos) {
    long delayNanos = Math.min(CHECK_INTERVAL_NANOS, remainingNanos);
    checkTimer =
        exchange.schedule(
            delayNanos,
            () -> {
              if (remainingNanos <= delayNanos
                  || (!started && firstPageNanos <= delayNanos)
                  || exchange.getAuthorization().mustEndLiveRead()) {
                endResponse();
              } else {
                scheduleCheck(firstPageNanos - delayNanos, remainingNanos - delayNanos);
              }
            });
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    if (released) {
      newSubscription.cancel();
    } else {
      newSubscription.request(1);
    }
  }

  /** An exception ends the subscription through {@link #onError}. */
  @Override
  public void onNext(FeedPage page) {
    if (exchange.getAuthorization().mustEndLiveRead()) {
      endResponse();
      return;
    }
    Content event = Content.ofBytes(encodeEvent(page));
    exchange.checkCapacity(event); // A refusal of the first page still has a status.
    if (!started) {
      started = true;
      probe.addStream(this);
      exchange.startStreaming(EventStream.createEventHeaders(exchange));
    }
    sending = true;
    String backlogCursor = page.upToDate() ? null : page.cursor();
    exchange.sendChunk(event, () -> continueAfterPage(backlogCursor));
  }

  static byte[] encodeEvent(FeedPage page) {
    String id = page.cursor().length() <= MAX_ID_CHARACTERS ? page.cursor() : LONG_CURSOR_ID;
    byte[] suffix = ("\nid:" + id + "\n\n").getBytes(US_ASCII);
    byte[] json = FeedApi.encodePage(page);
    return ByteBuffer.allocate(DATA_FIELD.length + json.length + suffix.length)
        .put(DATA_FIELD)
        .put(json)
        .put(suffix)
        .array();
  }

  /** Returns the cursor of the event with {@code id}, or throws {@link HttpError}. */
  static String parseEventId(String id) {
    if (id.equals(LONG_CURSOR_ID)) {
      throw HttpError.ofInvalid(
          "Last-Event-ID=%s stands for a cursor of more than %d characters: omit the header, and send the cursor of the last page as the body of a POST"
              .formatted(id, MAX_ID_CHARACTERS));
    }
    return id;
  }

  private void continueAfterPage(@Nullable String backlogCursor) {
    sending = false;
    if (overdue) {
      endResponse();
    } else if (backlogCursor != null && !released && reservation.tryEnlargePage()) {
      requireNonNull(subscription).cancel();
      subscribeAfter(backlogCursor);
    } else {
      requireNonNull(subscription).request(1);
    }
  }

  /** Once the status is sent, the client learns of a failure from its next request. */
  @Override
  public void onError(Throwable failure) {
    if (started) {
      endResponse();
    } else if (!released) {
      release();
      exchange.fail(failure);
    }
  }

  @Override
  public void onComplete() {
    endResponse();
  }

  void endResponse() {
    overdue = true;
    if (!started) {
      onError(HttpError.ofUnavailable("a shard has not answered the change feed in time"));
    } else if (!sending && !released) {
      release();
      exchange.endStreaming();
    }
  }

  private void release() {
    if (!released) {
      released = true;
      probe.removeStream(this);
      reservation.release();
      readerLimit.releaseReader();
      requireNonNull(checkTimer).cancel(false);
      if (subscription != null) {
        subscription.cancel();
      }
    }
  }
}
