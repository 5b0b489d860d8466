package io.gemlog.http.presence;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.ReaderLimit;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The presence rooms of one event loop. Owned by that loop. See docs/presence.md. */
public final class PresenceApi {
  private static final AsciiString SECRET = AsciiString.cached("gemlog-presence-secret");
  private static final AsciiString EPOCH = AsciiString.cached("gemlog-presence-epoch");
  private static final Pattern SECRET_PATTERN = Pattern.compile("[0-9a-f]{16}");
  private static final Pattern EPOCH_PATTERN = Pattern.compile("[0-9]{1,15}");
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Yjs removes a state that has not been renewed for this long. */
  private static final long AWARENESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  final GemlogClient client;
  final EventLoop loop;
  final PresenceMemory memory;
  final ReaderLimit readerLimit;
  private final long logMarkerNanos;
  private final Map<String, SharedRoom> roomsByName = new HashMap<>();

  /** The rooms that have had a marker or a token. */
  private final Set<SharedRoom> expiringRooms = new LinkedHashSet<>();

  /** {@code client} must run on {@code loop}. */
  public PresenceApi(
      GemlogClient client,
      EventLoop loop,
      Settings settings,
      PresenceMemory memory,
      ReaderLimit readerLimit) {
    this.client = client;
    this.loop = loop;
    this.memory = memory;
    this.readerLimit = readerLimit;
    // A provider makes at least one read in each lifetime of a live read.
    this.logMarkerNanos = settings.get(HttpSettings.SSE_LIFETIME) + AWARENESS_TIMEOUT_NANOS;
    loop.execute(() -> loop.scheduleRepeatedly(SWEEP_INTERVAL_NANOS, this::removeExpiredStates));
  }

  /** Serves an authorized request to join the presence of {@code log}. */
  public void joinRoom(Exchange exchange, String log) {
    if (!exchange.isOnWebSocket()) {
      throw HttpError.ofInvalid("presence needs a request on the WebSocket /v1/socket");
    }
    if (!isValidName(log)) {
      throw HttpError.ofInvalid("log=" + log + " is not 1 to 512 bytes without control characters");
    }
    long secret = Long.parseUnsignedLong(getHeader(exchange, SECRET, SECRET_PATTERN), 16);
    long epoch = Long.parseLong(getHeader(exchange, EPOCH, EPOCH_PATTERN));
    byte[] value = PresenceTab.parseValue(exchange.getBody());
    exchange.startStreaming(exchange.createHeaders());
    if (!readerLimit.tryAdmitReader()) {
      refuseRequest(exchange, readerLimit.describeRefusal());
      return;
    }
    SharedRoom room = findOrOpenRoom(log);
    if (room == null) {
      readerLimit.releaseReader();
      refuseRequest(exchange, memory.describeRefusal());
      return;
    }
    if (exchange.getAuthorization().findSubject() != null) {
      expiringRooms.add(room);
    }
    PresenceTab tab = new PresenceTab(room, exchange, secret, epoch, value);
    room.addTab(tab);
    tab.start();
  }

  /** A status of 503 would make the client move its edits to another server. */
  private static void refuseRequest(Exchange exchange, String message) {
    exchange.sendChunk(PresenceChunks.encodeRefusal(message), exchange::endStreaming);
  }

  /** Tells the providers that use presence to exchange their states through {@code log} too. */
  public void recordAwarenessLogUse(String log) {
    SharedRoom room = isValidName(log) ? findOrOpenRoom(log) : null;
    if (room != null) {
      room.keepLogMarker(loop.getNanoTime() + logMarkerNanos);
      expiringRooms.add(room);
    }
  }

  private static boolean isValidName(String log) {
    try {
      LogName.of(log);
      return true;
    } catch (IllegalArgumentException invalid) {
      return false;
    }
  }

  private static String getHeader(Exchange exchange, AsciiString name, Pattern pattern) {
    String value = exchange.findHeader(name);
    if (value == null || !pattern.matcher(value).matches()) {
      throw HttpError.ofInvalid("header " + name + " does not match " + pattern);
    }
    return value;
  }

  /** Returns null if memory is short. */
  private @Nullable SharedRoom findOrOpenRoom(String log) {
    SharedRoom room = roomsByName.get(log);
    if (room == null && memory.tryAddBytes(SharedRoom.BASE_BYTES)) {
      room = new SharedRoom(this, log);
      roomsByName.put(log, room);
    }
    return room;
  }

  void removeRoom(SharedRoom room) {
    roomsByName.remove(room.name);
    expiringRooms.remove(room);
  }

  private void removeExpiredStates() {
    long nowNanos = loop.getNanoTime();
    List.copyOf(expiringRooms).forEach(room -> room.removeExpiredStates(nowNanos));
  }
}
