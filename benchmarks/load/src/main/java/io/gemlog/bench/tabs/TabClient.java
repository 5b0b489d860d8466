package io.gemlog.bench.tabs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.bench.result.Counter;
import io.gemlog.bench.tabs.TabSocket.Message;
import io.gemlog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The requests of one tab, as {@code @gemlog/client} sends them: producers and live reads. It must
 * change with that client. Owned by the loop.
 */
final class TabClient {
  private static final String AWARENESS_PARAMETER = "&awareness=default";
  private static final int MIN_READ_INTERVAL_MILLIS = 50;
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_ENTRIES = 10_000;
  private static final int PRODUCER_ID_BYTES = 15;
  private static final byte[] NO_BODY = new byte[0];

  private final TabContext context;
  private final NettyRuntime loop;
  private final TabConnector connector;
  private final String producerId;
  private final String token;
  private int lastEpoch;

  TabClient(TabContext context, NettyRuntime loop) {
    this.context = context;
    this.loop = loop;
    connector = new TabConnector(context, loop);
    token = context.endpoints.credentials().tokenSupplier().get();
    byte[] idBytes = new byte[PRODUCER_ID_BYTES];
    loop.getRandom().nextBytes(idBytes);
    producerId = Base64.getEncoder().encodeToString(idBytes);
  }

  static String formatTarget(String log) {
    return "/v1/stream/" + URLEncoder.encode(log, UTF_8) + "?absent=empty";
  }

  static String formatAwarenessTarget(String log) {
    return formatTarget(log) + AWARENESS_PARAMETER;
  }

  static String formatPresenceTarget(String log) {
    return "/v1/presence/" + URLEncoder.encode(log, UTF_8) + "?awareness=default";
  }

  /** Runs {@code task} after {@code delayMillis}, unless the tab has closed by then. */
  void scheduleTask(double delayMillis, Runnable task) {
    connector.scheduleTask(delayMillis, task);
  }

  void close() {
    connector.close();
  }

  /** Follows a log through consecutive live reads. {@code position} is a query parameter. */
  void subscribe(String target, String position, Consumer<LivePage> pageHandler) {
    new Follower(target, position, pageHandler).readLive();
  }

  RetriedRequest createRetriedRequest(
      Supplier<Message> requestFactory, RetriedRequest.FinalResponseHandler responseHandler) {
    return new RetriedRequest(connector, requestFactory, responseHandler);
  }

  Message createRequest(String method, String target, byte[] body) {
    Map<String, String> head = new LinkedHashMap<>();
    head.put(":method", method);
    head.put(":path", target);
    if (!token.isEmpty()) {
      head.put("authorization", "Bearer " + token);
    }
    return new Message(head, body);
  }

  static String describeError(String target, Message response) {
    return "target=%s: status=%d %s"
        .formatted(target, response.getStatus(), new String(response.body(), UTF_8));
  }

  private final class Follower {
    private final String target;
    private final Consumer<LivePage> pageHandler;
    private final String startPosition;
    private String nextOffset = "";

    Follower(String target, String startPosition, Consumer<LivePage> pageHandler) {
      this.target = target;
      this.startPosition = startPosition;
      this.pageHandler = pageHandler;
    }

    void readLive() {
      long startNanos = loop.getNanoTime();
      new RetriedRequest(
              connector,
              () -> {
                String position = nextOffset.isEmpty() ? startPosition : "offset=" + nextOffset;
                return createRequest(
                    "GET", target + "&format=entries&" + position + "&live=sse", NO_BODY);
              },
              (response, _) -> {
                if (response.getStatus() < 300) {
                  double elapsedMillis = (loop.getNanoTime() - startNanos) / 1e6;
                  scheduleTask(
                      Math.max(0, MIN_READ_INTERVAL_MILLIS - elapsedMillis), this::readLive);
                } else {
                  context.metrics.recordError(
                      Counter.OTHER_ERRORS, describeError(target, response));
                }
              })
          .setChunkHandler(this::handleChunk)
          .sendAttempt();
    }

    private void probeCluster() {
      new RetriedRequest(connector, () -> createRequest("HEAD", target, NO_BODY), (_, _) -> {})
          .sendAttempt();
    }

    private void handleChunk(byte[] chunk) {
      LivePage page;
      try {
        page = LivePage.parse(chunk);
      } catch (IOException e) {
        context.checker.getViolations().add("target=" + target + ": " + e.getMessage());
        return;
      }
      if (!target.endsWith(AWARENESS_PARAMETER)) {
        connector.recordPage(!page.entries().isEmpty(), this::probeCluster);
        if (nextOffset.isEmpty()) {
          connector.standby.addFollower();
        }
      }
      nextOffset = page.nextOffset();
      pageHandler.accept(page);
    }
  }

  /**
   * Appends to one log in order, one request at a time. The appends that arrive meanwhile form the
   * next. Each epoch starts with an empty append.
   */
  final class Producer {
    private final String target;
    private final Queue<CheckedAppend> queue = new ArrayDeque<>(1);
    private List<CheckedAppend> batch = List.of();
    private int epoch;
    private int sequence;

    Producer(String target) {
      this.target = target + "&format=length-prefixed";
    }

    void queueAppend(CheckedAppend append) {
      queue.add(append);
    }

    /** Fails the incomplete appends of a tab that has closed. */
    void abortAppends(String message) {
      batch.forEach(append -> append.handleFailure(message, true));
      queue.forEach(append -> append.handleFailure(message, false));
      batch = List.of();
      queue.clear();
    }

    void sendNextBatch() {
      if (!batch.isEmpty() || queue.isEmpty()) {
        return;
      }
      batch = new ArrayList<>(1);
      int sizeBytes = 0;
      do {
        batch.add(queue.remove());
        sizeBytes += Integer.BYTES + batch.getLast().data.length;
      } while (!queue.isEmpty()
          && batch.size() < MAX_BATCH_ENTRIES
          && sizeBytes + Integer.BYTES + queue.element().data.length <= MAX_BATCH_BYTES);
      ByteBuffer body = ByteBuffer.allocate(sizeBytes);
      batch.forEach(append -> body.putInt(append.data.length).put(append.data));
      sendWrite(body.array());
    }

    private void sendWrite(byte[] body) {
      new RetriedRequest(
              connector,
              () -> createWrite(body),
              (response, mayTakeEffect) -> handleResponse(body, response, mayTakeEffect))
          .setHedging(sequence == 0 ? RetriedRequest.Hedging.PING : RetriedRequest.Hedging.REPEAT)
          .sendAttempt();
    }

    private Message createWrite(byte[] body) {
      epoch = sequence == 0 ? ++lastEpoch : epoch;
      Message write = createRequest("POST", target, sequence == 0 ? NO_BODY : body);
      write.head().put("producer-id", producerId);
      write.head().put("producer-epoch", Integer.toString(epoch));
      write.head().put("producer-seq", Integer.toString(sequence));
      if (sequence == 1 && context.shape.yjs() && !target.contains(AWARENESS_PARAMETER)) {
        write.head().put("gemlog-snapshotted", "true");
      }
      return write;
    }

    private void handleResponse(byte[] body, Message response, boolean mayTakeEffect) {
      boolean succeeded = response.getStatus() < 300;
      boolean evicted = !mayTakeEffect && "0".equals(response.head().get("producer-expected-seq"));
      boolean hadEntries = sequence > 0;
      sequence = succeeded ? sequence + 1 : 0;
      if (succeeded ? !hadEntries : evicted) {
        sendWrite(body);
        return;
      }
      long firstNumber = Long.parseLong(response.head().getOrDefault("gemlog-first-entry", "0"));
      List<CheckedAppend> completed = batch;
      batch = List.of();
      for (int index = 0; index < completed.size(); index++) {
        CheckedAppend append = completed.get(index);
        if (succeeded) {
          append.handleSave(firstNumber == 0 ? 0 : firstNumber + index);
        } else {
          append.handleFailure(describeError(target, response), hadEntries && mayTakeEffect);
        }
      }
      sendNextBatch();
    }
  }
}
