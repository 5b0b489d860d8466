package io.gemlog.bench.tabs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import io.gemlog.runtime.netty.NettyRuntime;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent requests on one WebSocket, like the browser client's Connection. Owned by the loop.
 */
final class TabSocket {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final ObjectReader HEAD_READER =
      MAPPER.readerFor(new TypeReference<Map<String, String>>() {});
  private static final byte[] NO_BYTES = new byte[0];
  private static final int PREFIX_BYTES = 7;
  private static final int MAX_PART_BYTES = 16 << 10;

  // The kinds of messages, from docs/http.md.
  private static final int PART = 0;
  private static final int END = 1;
  private static final int CHUNK_END = 2;
  private static final int PING = 4;
  private static final int HELLO = 5;
  private static final int DRAINING = 6;
  private static final int HEARTBEAT = 7;
  private static final int WATCH = 8;
  private static final int SUSPICION = 9;

  private static final int SUSPICION_TIMEOUT_MILLIS = 15;
  private static final int MAX_IN_TRANSIT_BYTES = 4 << 10;

  /** A request or a response. Its head has the pseudo-headers. */
  record Message(Map<String, String> head, byte[] body) {
    int getStatus() {
      return Integer.parseInt(head.getOrDefault(":status", "0"));
    }
  }

  /** Receives the answer to one request. */
  interface ResponseHandler {
    void onChunk(byte[] chunk);

    /** {@code response} is null if the socket has closed, or the server has aborted it. */
    void onResponse(@Nullable Message response);
  }

  private static final class OpenRequest {
    final ResponseHandler handler;
    final long startNanos = System.nanoTime();

    /** The sent bytes that a response acknowledges, apart from the head. */
    final long position;

    Map<String, String> head = Map.of();
    @Nullable ByteArrayOutputStream parts;
    boolean answered;

    OpenRequest(ResponseHandler handler, long position) {
      this.position = position;
      this.handler = handler;
    }
  }

  final Endpoints.Server server;
  private final Consumer<TabSocket> helloHandler;
  private final Consumer<TabSocket> lossHandler;
  private final NettyRuntime loop;
  private final WebSocketChannel channel;
  private final PingMonitor monitor;
  private final Map<Integer, OpenRequest> requests = new LinkedHashMap<>(4);
  private int lastRequestId;
  private long inputCount;
  private @Nullable String instanceId;
  private @Nullable String domainId;

  /** 0 if the server watches no others. */
  private int serverId;

  private @Nullable TabSocket watched;
  private Runnable clusterProbe = () -> {};

  /** Null if silence closes the socket. */
  private @Nullable Consumer<TabSocket> silenceHandler;

  /** Runs at the next input or loss. Null unless a silence has been reported. */
  private @Nullable Runnable silenceEndHandler;

  /** Why the socket takes no further request, or null. */
  private @Nullable String lossReason;

  TabSocket(
      NettyRuntime runtime,
      Endpoints endpoints,
      Endpoints.Server server,
      int timeoutFactor,
      Consumer<TabSocket> helloHandler,
      Consumer<TabSocket> lossHandler) {
    this.server = server;
    loop = runtime;
    this.helloHandler = helloHandler;
    this.lossHandler = lossHandler;
    monitor = new PingMonitor(runtime, this, timeoutFactor);
    channel = new WebSocketChannel(runtime, endpoints, server, this::handleMessage, this::close);
  }

  @Nullable String findLossReason() {
    return lossReason;
  }

  void recordActivity() {
    monitor.recordActivity();
  }

  /** Returns the id of the request. */
  int sendRequest(Message request, ResponseHandler handler) {
    requests.put(
        ++lastRequestId,
        new OpenRequest(
            handler, monitor.getSentBytes() + Math.min(request.body.length, MAX_PART_BYTES)));
    monitor.resumeQuickTicks();
    byte[] body = request.body;
    if (body.length > MAX_PART_BYTES) {
      request.head.put("content-length", Integer.toString(body.length));
    }
    byte[] head;
    try {
      head = MAPPER.writeValueAsBytes(request.head);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    int requestId = lastRequestId;
    int offset = 0;
    do {
      int length = Math.min(body.length - offset, MAX_PART_BYTES);
      int kind = offset + length < body.length ? PART : END;
      sendMessage(kind, requestId, offset == 0 ? head : NO_BYTES, body, offset, length);
      offset += length;
      pingIfUncovered();
    } while (offset < body.length);
    return requestId;
  }

  void sendChunk(int requestId, byte[] chunk) {
    if (requests.containsKey(requestId)) {
      sendMessage(CHUNK_END, requestId, NO_BYTES, chunk, 0, chunk.length);
      pingIfUncovered();
    }
  }

  private void pingIfUncovered() {
    if (monitor.getUncoveredBytes() >= MAX_PART_BYTES) {
      sendPing(() -> {});
    }
  }

  void sendPing(Runnable pongHandler) {
    monitor.sendPing(pongHandler);
  }

  void writePing() {
    sendMessage(PING, 0, NO_BYTES, NO_BYTES, 0, 0);
  }

  long getRoundTripMillis() {
    return monitor.getRoundTripMillis();
  }

  boolean isBusy() {
    return lossReason != null || monitor.getBytesInTransit() > MAX_IN_TRANSIT_BYTES;
  }

  boolean isActive() {
    return monitor.isActive();
  }

  /** Sends a ping. The result tells whether the socket is open, and has had no input since. */
  BooleanSupplier startSilenceTest() {
    long initialInputCount = inputCount;
    sendPing(() -> {});
    return () -> lossReason == null && inputCount == initialInputCount;
  }

  void setClusterProbe(Runnable probe) {
    clusterProbe = probe;
  }

  boolean supportsWatches() {
    return serverId != 0;
  }

  void watchServer(TabSocket main) {
    if (!main.equals(watched)
        && supportsWatches()
        && main.supportsWatches()
        && main.lossReason == null) {
      watched = main;
      sendMessage(WATCH, main.serverId, NO_BYTES, NO_BYTES, 0, 0);
    }
  }

  private void testWatchedServer() {
    TabSocket main = watched;
    watched = null;
    if (main == null) {
      return;
    }
    if (main.isBusy()) {
      watchServer(main);
      return;
    }
    BooleanSupplier isSilent = main.startSilenceTest();
    loop.schedule(
        MILLISECONDS.toNanos(2 * main.getRoundTripMillis() + SUSPICION_TIMEOUT_MILLIS),
        () -> {
          if (lossReason == null) {
            sendPing(
                () -> {
                  if (isSilent.getAsBoolean()) {
                    main.close("the server is silent, and another suspects it");
                  } else if (main.lossReason == null) {
                    main.clusterProbe.run();
                  }
                });
            if (watched == null) {
              watchServer(main);
            }
          }
        });
  }

  /** {@code handler} must call {@link #setSilenceEndHandler}. */
  void setSilenceHandler(Consumer<TabSocket> handler) {
    silenceHandler = handler;
  }

  void setSilenceEndHandler(Runnable handler) {
    silenceEndHandler = handler;
  }

  void reportSilence() {
    if (silenceHandler == null || lossReason != null) {
      close("the server did not answer a ping");
    } else if (silenceEndHandler == null) {
      silenceHandler.accept(this);
    }
  }

  private void endSilence() {
    Runnable handler = silenceEndHandler;
    silenceEndHandler = null;
    if (handler != null) {
      handler.run();
    }
  }

  boolean sharesServerWith(TabSocket other) {
    return Objects.equals(instanceId, other.instanceId);
  }

  boolean sharesDomainWith(TabSocket other) {
    return domainId != null && domainId.equals(other.domainId);
  }

  private static Map<String, String> parseHead(ByteBuf head) {
    try {
      return HEAD_READER.readValue(ByteBufUtil.getBytes(head));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void sendMessage(
      int kind, int requestId, byte[] head, byte[] body, int offset, int length) {
    int sizeBytes = PREFIX_BYTES + head.length + length;
    monitor.recordOutput(sizeBytes);
    channel.sendMessage(
        channel
            .allocateBuffer(sizeBytes)
            .writeByte(kind)
            .writeInt(requestId)
            .writeShort(head.length)
            .writeBytes(head)
            .writeBytes(body, offset, length));
  }

  /** Returns 0 if every request has had an answer. */
  int findOldestUnansweredId() {
    for (Map.Entry<Integer, OpenRequest> request : requests.entrySet()) {
      if (!request.getValue().answered) {
        return request.getKey();
      }
    }
    return 0;
  }

  private void handleMessage(ByteBuf message) {
    inputCount++;
    monitor.recordInput();
    endSilence();
    int kind = message.readUnsignedByte();
    int requestId = message.readInt();
    ByteBuf head = message.readSlice(message.readUnsignedShort());
    switch (kind) {
      case HELLO -> {
        Map<String, String> hello = parseHead(head);
        instanceId = hello.get("instanceId");
        domainId = hello.get("domainId");
        serverId = Integer.parseInt(hello.getOrDefault("serverId", "0"));
        monitor.start();
        helloHandler.accept(this);
      }
      case PING -> monitor.handlePong();
      case HEARTBEAT -> monitor.recordProgress(requestId);
      case SUSPICION -> testWatchedServer();
      case DRAINING -> reportLoss("the server is stopping");
      default -> handleResponsePart(kind, requestId, head, ByteBufUtil.getBytes(message));
    }
    // The open requests of a stopping server complete, while the tab connects to another.
    if (lossReason != null && findOldestUnansweredId() == 0) {
      close(lossReason);
    }
  }

  private void handleResponsePart(int kind, int requestId, ByteBuf head, byte[] part) {
    OpenRequest request = requests.get(requestId);
    if (request == null) {
      return;
    }
    if (!request.answered) {
      request.answered = true;
      monitor.recordResponse(
          (System.nanoTime() - request.startNanos) / 1_000_000, request.position);
    }
    if (head.isReadable()) {
      request.head = parseHead(head);
    }
    byte[] body = part;
    if (kind == PART || request.parts != null) {
      ByteArrayOutputStream parts =
          request.parts == null ? new ByteArrayOutputStream() : request.parts;
      parts.writeBytes(part);
      request.parts = kind == PART ? parts : null;
      body = kind == PART ? NO_BYTES : parts.toByteArray();
    }
    if (kind == CHUNK_END) {
      request.handler.onChunk(body);
    } else if (kind != PART) {
      requests.remove(requestId);
      request.handler.onResponse(kind == END ? new Message(request.head, body) : null);
    }
  }

  private void reportLoss(String reason) {
    if (lossReason == null) {
      lossReason = reason;
      endSilence();
      lossHandler.accept(this);
    }
  }

  void close(String reason) {
    reportLoss(reason);
    monitor.stop();
    channel.close();
    List<OpenRequest> abortedRequests = List.copyOf(requests.values());
    requests.clear();
    abortedRequests.forEach(request -> request.handler.onResponse(null));
  }
}
