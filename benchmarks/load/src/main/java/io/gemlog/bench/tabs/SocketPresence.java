package io.gemlog.bench.tabs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.bench.result.Counter;
import io.gemlog.bench.tabs.TabSocket.Message;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.presence.PresenceFrame;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends what the browser client's PresenceSession sends for the Yjs provider. It must change with
 * that class. Owned by the loop.
 */
final class SocketPresence implements TabPresence {
  private static final long MIN_SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int ACKNOWLEDGMENT_BYTES = 16 << 10;
  private static final int MAX_FAILOVER_DELAY_MILLIS = 300;
  private static final int REPETITION_DELAY_MILLIS = 25;

  // The types of chunks, from docs/presence.md.
  private static final byte SET_VALUE = 0;
  private static final byte CLEAR_VALUE = 1;
  private static final byte ACKNOWLEDGE = 2;
  private static final int JOINED = 0;
  private static final int FRAME = 1;

  private final TabContext context;
  private final TabClient client;
  private final String target;
  private final CheckedPresence checker;
  private final String secret = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  private final RetriedRequest request;
  private int epoch;
  private boolean joined;
  private long connectionId;
  private int unacknowledgedBytes;
  private byte @Nullable [] value;
  private boolean changed;
  private long nextSendNanos = System.nanoTime();
  private boolean sendScheduled;
  private boolean removed;

  SocketPresence(TabContext context, TabClient client, Room room, long dueNanos) {
    this.context = context;
    this.client = client;
    target = TabClient.formatPresenceTarget(room.document().getName());
    checker =
        new CheckedPresence(
            context, room, task -> client.scheduleTask(CheckedPresence.GRACE_MILLIS, task));
    setState(dueNanos);
    request =
        client
            .createRetriedRequest(this::createRequest, (response, _) -> handleEnd(response))
            .setMaxFailoverDelayMillis(MAX_FAILOVER_DELAY_MILLIS)
            .setChunkHandler(this::handleChunk);
    request.sendAttempt();
  }

  private Message createRequest() {
    joined = false;
    unacknowledgedBytes = 0;
    Message message = client.createRequest("POST", target, takeValueChunk());
    message.head().put("gemlog-presence-secret", secret);
    message.head().put("gemlog-presence-epoch", Integer.toString(++epoch));
    return message;
  }

  private void handleEnd(Message response) {
    joined = false;
    if (response.getStatus() >= 300) {
      context.metrics.recordError(Counter.OTHER_ERRORS, TabClient.describeError(target, response));
    } else if (!removed) {
      client.scheduleTask(REPETITION_DELAY_MILLIS, request::sendAttempt);
    }
  }

  @Override
  public void setState(long dueNanos) {
    if (!removed) {
      value = checker.createValue(dueNanos);
      changed = true;
      sendLatestValue();
    }
  }

  @Override
  public void removeState() {
    if (!removed) {
      removed = true;
      checker.recordRemoval();
      value = null;
      if (joined) {
        request.sendChunk(takeValueChunk());
      }
    }
  }

  private void sendLatestValue() {
    long delayNanos = nextSendNanos - System.nanoTime();
    if (!joined || !changed || sendScheduled) {
      return;
    }
    if (delayNanos <= 0) {
      nextSendNanos = System.nanoTime() + MIN_SEND_INTERVAL_NANOS;
      request.sendChunk(takeValueChunk());
      return;
    }
    sendScheduled = true;
    client.scheduleTask(
        delayNanos / 1e6,
        () -> {
          sendScheduled = false;
          sendLatestValue();
        });
  }

  private byte[] takeValueChunk() {
    changed = false;
    context.metrics.incrementCounter(Counter.PRESENCE_UPDATES);
    return value == null
        ? new byte[] {CLEAR_VALUE}
        : ByteBuffer.allocate(1 + value.length).put(SET_VALUE).put(value).array();
  }

  private void handleChunk(byte[] chunk) {
    ByteReader reader = new ByteReader(chunk);
    try {
      switch (reader.readByte()) {
        case JOINED -> {
          connectionId = reader.readLong();
          joined = true;
          changed |= removed;
          sendLatestValue();
        }
        case FRAME -> {
          acknowledgeFrame(chunk.length);
          checker.checkFrame(PresenceFrame.readFrom(reader), connectionId);
        }
        default ->
            context.metrics.recordError(
                Counter.OTHER_ERRORS, new String(reader.readRemainingBytes(), UTF_8));
      }
    } catch (MalformedDataException e) {
      context.checker.getViolations().add("target=" + target + ": " + e.getMessage());
    }
  }

  private void acknowledgeFrame(int bytes) {
    unacknowledgedBytes += bytes;
    if (unacknowledgedBytes >= ACKNOWLEDGMENT_BYTES) {
      request.sendChunk(
          ByteBuffer.allocate(1 + Integer.BYTES)
              .put(ACKNOWLEDGE)
              .putInt(unacknowledgedBytes)
              .array());
      unacknowledgedBytes = 0;
    }
  }

  @Override
  public @Nullable String findLag() {
    return checker.findLag();
  }
}
