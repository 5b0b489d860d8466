package io.gemlog.check.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscribers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * Follows one log through server-sent events as a browser does, resuming by {@code Last-Event-ID}.
 */
final class EventStreamReader {
  /** A short life exercises resumption, and ends a connection to a server that died silently. */
  private static final Duration CONNECTION_LIFETIME = Duration.ofSeconds(2);

  private static final Duration RECONNECTION_DELAY = Duration.ofMillis(20);

  private final HttpTransport transport;
  private final RecordingSubscriber subscriber;
  private String lastEventId = "";

  private EventStreamReader(HttpTransport transport, RecordingSubscriber subscriber) {
    this.transport = transport;
    this.subscriber = subscriber;
  }

  /**
   * Follows {@code log} from entry 1 on a thread of its own, until the returned subscriber is
   * cancelled or {@code transport} is closed.
   */
  static RecordingSubscriber followLog(
      HttpTransport transport, Recorder recorder, String log, RandomGenerator random) {
    RecordingSubscriber subscriber = recorder.createSubscriber(log, 1);
    EventStreamReader reader = new EventStreamReader(transport, subscriber);
    Thread.startVirtualThread(
        () -> {
          while (subscriber.isOpen() && !transport.isClosed()) {
            reader.readOneConnection(random);
            LockSupport.parkNanos(RECONNECTION_DELAY.toNanos());
          }
        });
    return subscriber;
  }

  /** Reads events from a random server until the connection ends. */
  private void readOneConnection(RandomGenerator random) {
    HttpRequest.Builder request =
        transport.createRequest(subscriber.getLog() + "?format=entries&live=sse&offset=-1", random);
    if (!lastEventId.isEmpty()) {
      request.header("Last-Event-ID", lastEventId);
    }
    try {
      HttpAnswer<InputStream> response =
          transport.sendGet(request.build(), BodySubscribers.ofInputStream());
      try (InputStream body = response.body()) {
        CompletableFuture.delayedExecutor(CONNECTION_LIFETIME.toNanos(), TimeUnit.NANOSECONDS)
            .execute(() -> abortBody(body));
        if (response.statusCode() == 200) {
          readEvents(new BufferedReader(new InputStreamReader(body, UTF_8)));
        }
      }
    } catch (IOException lostConnection) {
      // The next connection resumes after the last complete event.
    } catch (IllegalArgumentException malformedEvent) {
      subscriber.onError(malformedEvent);
    }
  }

  private void readEvents(BufferedReader reader) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line = reader.readLine(); line != null; line = reader.readLine()) {
      String[] nameAndValue = line.split(": ?", 2);
      if (nameAndValue.length == 2) {
        fields.merge(nameAndValue[0], nameAndValue[1], (head, tail) -> head + "\n" + tail);
      } else if (line.isEmpty()) {
        if ("data".equals(fields.get("event"))) {
          transport.parseEntries(fields.getOrDefault("data", "")).forEach(subscriber::onNext);
        }
        lastEventId = fields.getOrDefault("id", lastEventId);
        fields.clear();
      }
    }
  }

  private void abortBody(InputStream body) {
    try {
      body.close();
    } catch (IOException e) {
      subscriber.onError(e);
    }
  }
}
