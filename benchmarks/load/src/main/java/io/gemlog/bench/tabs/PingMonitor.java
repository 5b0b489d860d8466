package io.gemlog.bench.tabs;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Pings a socket's server, and closes the socket if it is silent, when the browser client's
 * HealthMonitor would. Times are in milliseconds. Owned by the loop.
 */
final class PingMonitor {
  private static final int TICK_MILLIS = 50;
  private static final int IDLE_TICK_MILLIS = 1500;
  private static final int ACTIVITY_WINDOW_MILLIS = 30_000;
  private static final int SILENT_TICKS_BEFORE_PING = 2;
  private static final int BUSY_SILENT_TICKS_BEFORE_PING = 9;
  private static final int ACTIVE_SILENT_TICKS_BEFORE_PING = 15;
  private static final int IDLE_SILENT_TICKS_BEFORE_PING = 19;
  private static final int PING_TIMEOUT_MILLIS = 200;
  private static final int RESPONSE_TIMEOUT_MILLIS = 750;
  private static final int MAX_ROUND_TRIP_MILLIS = 1000;
  private static final int PACKET_BYTES = 1400;
  private static final int MIN_TRANSFER_BYTES_PER_MILLI = 4;
  private static final long NOT_RECEIVED = -1;

  private record Ping(
      long position,
      long bytesInTransit,
      boolean probes,
      long sentMillis,
      int requestId,
      Runnable pongHandler) {}

  private final EventLoop loop;
  private final TabSocket socket;
  private final int timeoutFactor;
  private final long createdMillis;
  private final Deque<Ping> pings = new ArrayDeque<>(2);

  /** Identifies the latest timer, since the loop cancels none. It is 0 unless the monitor runs. */
  private int timerId;

  private boolean tickingSlowly;
  private long sentBytes;
  private long acknowledgedBytes;
  private long drainedMillis;
  private long activeUntilMillis;
  private long roundTripMillis;
  private boolean awaitingPong;
  private int reportedRequestId;
  private int silentTickCount;
  private int oldestRequestId;
  private int oldestRequestTickCount;
  private long oldestReceivedMillis = NOT_RECEIVED;

  PingMonitor(EventLoop loop, TabSocket socket, int timeoutFactor) {
    this.loop = loop;
    this.socket = socket;
    this.timeoutFactor = timeoutFactor;
    createdMillis = getMillis();
  }

  void start() {
    roundTripMillis = getMillis() - createdMillis;
    sendProbe();
    scheduleTick();
  }

  void stop() {
    timerId = 0;
  }

  void recordInput() {
    silentTickCount = 0;
  }

  void recordProgress(int requestId) {
    if (requestId == socket.findOldestUnansweredId()) {
      reportedRequestId = requestId;
      oldestReceivedMillis = NOT_RECEIVED;
    }
  }

  void recordActivity() {
    activeUntilMillis = getMillis() + ACTIVITY_WINDOW_MILLIS;
    resumeQuickTicks();
  }

  boolean isActive() {
    return getMillis() < activeUntilMillis;
  }

  void resumeQuickTicks() {
    if (tickingSlowly && timerId != 0) {
      scheduleTick();
    }
  }

  /** {@code position} counts the sent bytes that the response acknowledges. */
  void recordResponse(long elapsedMillis, long position) {
    roundTripMillis = Math.min(roundTripMillis, elapsedMillis);
    acknowledgedBytes = Math.max(acknowledgedBytes, position);
  }

  long getSentBytes() {
    return sentBytes;
  }

  void recordOutput(int sizeBytes) {
    drainedMillis = getMillis() + (getBytesInTransit() + sizeBytes) / MIN_TRANSFER_BYTES_PER_MILLI;
    sentBytes += sizeBytes;
  }

  long getBytesInTransit() {
    return Math.min(
        sentBytes - acknowledgedBytes,
        Math.max(0, drainedMillis - getMillis()) * MIN_TRANSFER_BYTES_PER_MILLI);
  }

  /** Returns the sent bytes that are not acknowledged, and that no ping follows. */
  long getUncoveredBytes() {
    return sentBytes - Math.max(acknowledgedBytes, pings.isEmpty() ? 0 : pings.getLast().position);
  }

  /** Sends a ping that has no timeout. */
  void sendPing(Runnable pongHandler) {
    writePing(/* probes= */ false, pongHandler);
  }

  private void sendProbe() {
    awaitingPong = true;
    silentTickCount = 0;
    oldestRequestTickCount = 0;
    writePing(/* probes= */ true, () -> {});
  }

  private void writePing(boolean probes, Runnable pongHandler) {
    pings.add(
        new Ping(
            sentBytes, getBytesInTransit(), probes, getMillis(), oldestRequestId, pongHandler));
    socket.writePing();
  }

  void handlePong() {
    Ping ping = pings.remove();
    acknowledgedBytes = Math.max(acknowledgedBytes, ping.position);
    if (!ping.probes) {
      ping.pongHandler.run();
      return;
    }
    awaitingPong = false;
    long previousMillis = roundTripMillis;
    roundTripMillis = getMillis() - ping.sentMillis;
    if (ping.requestId != 0 && ping.requestId == socket.findOldestUnansweredId()) {
      if (oldestReceivedMillis == NOT_RECEIVED) {
        oldestReceivedMillis = getMillis();
      } else if (ping.sentMillis - oldestReceivedMillis >= scaleTimeout(RESPONSE_TIMEOUT_MILLIS)) {
        socket.close("the server did not answer a request");
      }
    } else if (roundTripMillis > 2 * previousMillis + PING_TIMEOUT_MILLIS) {
      sendProbe();
    }
  }

  private int getTicksBeforePing() {
    if (oldestRequestId != 0) {
      return reportedRequestId == oldestRequestId
          ? BUSY_SILENT_TICKS_BEFORE_PING
          : SILENT_TICKS_BEFORE_PING;
    }
    return tickingSlowly ? IDLE_SILENT_TICKS_BEFORE_PING : ACTIVE_SILENT_TICKS_BEFORE_PING;
  }

  /** The ticks of one millisecond share a wake-up of the loop. */
  private void scheduleTick() {
    int id = ++timerId;
    tickingSlowly = !awaitingPong && socket.findOldestUnansweredId() == 0 && !isActive();
    long dueMillis = getMillis() + (tickingSlowly ? IDLE_TICK_MILLIS : TICK_MILLIS);
    loop.schedule(
        MILLISECONDS.toNanos(dueMillis) - loop.getNanoTime(),
        () -> {
          if (id == timerId) {
            handleTick();
          }
        });
  }

  private void handleTick() {
    silentTickCount++;
    int requestId = socket.findOldestUnansweredId();
    if (requestId != 0 && requestId == oldestRequestId) {
      oldestRequestTickCount++;
    } else {
      oldestRequestId = requestId;
      oldestRequestTickCount = 0;
      oldestReceivedMillis = NOT_RECEIVED;
    }
    if (awaitingPong) {
      long transferMillis =
          Math.max(
                  0,
                  Math.min(
                          pings.element().position - acknowledgedBytes,
                          pings.element().bytesInTransit)
                      - PACKET_BYTES)
              / MIN_TRANSFER_BYTES_PER_MILLI;
      if ((long) silentTickCount * TICK_MILLIS
          >= scaleTimeout(PING_TIMEOUT_MILLIS) + transferMillis) {
        socket.reportSilence();
      }
    } else if (Math.max(silentTickCount, oldestRequestTickCount) >= getTicksBeforePing()) {
      sendProbe();
    }
    if (timerId != 0) {
      scheduleTick();
    }
  }

  private long scaleTimeout(long baseMillis) {
    return timeoutFactor * baseMillis + 2 * getRoundTripMillis();
  }

  long getRoundTripMillis() {
    return Math.min(roundTripMillis, MAX_ROUND_TRIP_MILLIS);
  }

  private long getMillis() {
    return loop.getNanoTime() / 1_000_000;
  }
}
