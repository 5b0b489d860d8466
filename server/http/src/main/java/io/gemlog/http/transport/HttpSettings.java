package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The settings of a data server's HTTP API. */
public final class HttpSettings {
  private static final int AUTOMATIC_PORT = 0;
  private static final int NO_PORT = -1;

  /** The memory of a connection or a stream with a live reader. */
  private static final int CONNECTION_BYTES = 4 << 10;

  static final Setting<Integer> PORT =
      new Setting<>(
          "http-port",
          "auto",
          "Port of the HTTP API: a number, auto for the port of address plus 1, or off.",
          HttpSettings::parsePort);
  static final Setting<Set<String>> CORS_ORIGINS =
      new Setting<>(
          "cors-origins",
          "",
          "Origins whose pages may use the HTTP API, separated by commas, or * for all.",
          CorsPolicy::parseOrigins);
  static final Setting<Set<String>> HOSTS =
      new Setting<>(
          "http-hosts",
          "",
          "Public DNS names by which clients address a server without credentials, separated by commas, or * for all.",
          HostPolicy::parseHosts);
  public static final Setting<List<String>> YJS_PREFIXES =
      new Setting<>(
          "http-yjs-prefixes",
          "yjs/",
          "Prefixes of the logs that the stock Yjs provider edits, separated by commas, or * for all.",
          HttpSettings::parsePrefixes);
  public static final Setting<Long> LONG_POLL_TIMEOUT =
      Setting.ofPositiveNanos(
          "long-poll-timeout", "20s", "How long a long-poll waits for an entry.");
  public static final Setting<Long> SSE_LIFETIME =
      Setting.ofPositiveNanos(
          "sse-lifetime",
          "60s",
          "An SSE response ends after at most this long, and the client reconnects. On a WebSocket,"
              + " this applies only to awareness logs.");
  public static final Setting<Long> OPERATION_TIMEOUT =
      Setting.ofPositiveNanos(
          "http-operation-timeout",
          "10s",
          "How long the HTTP API retries a read or write in the cluster. A producer's append gets five times as long.");
  static final Setting<Long> TRANSFER_TIMEOUT =
      Setting.ofPositiveNanos(
          "http-transfer-timeout",
          "20s",
          "How long an HTTP client may take to send a request or to receive a response. A body that keeps arriving at 32 KiB/s may take longer.");
  static final Setting<Long> IDLE_TIMEOUT =
      Setting.ofPositiveNanos(
          "http-idle-timeout",
          "2m",
          "An HTTP connection without a request is closed after this long.");
  static final Setting<Long> DRAIN_DELAY =
      Setting.ofNanos(
          "http-drain-delay",
          "5s",
          "How long a stopping server with recent HTTP clients keeps serving after /ready fails.");
  static final Setting<Long> DRAIN_TIMEOUT =
      Setting.ofNanos(
          "http-drain-timeout",
          "15s",
          "How long a stopping server then waits for open HTTP requests.");
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofCount(
              "http-max-connections",
              Setting.AUTOMATIC,
              "Open HTTP connections. The limit is lowered to fit in at most 3/4 of the file descriptor limit.")
          .withAutomaticValue(MemoryShare.HTTP_CONNECTIONS.toCount(CONNECTION_BYTES));
  static final Setting<Integer> MAX_STREAMS =
      Setting.ofCount(
              "http-max-streams",
              Setting.AUTOMATIC,
              "Open HTTP/2 and WebSocket requests, over all connections.")
          .withAutomaticValue(MemoryShare.HTTP_CONNECTIONS.toCount(CONNECTION_BYTES));
  public static final Setting<Integer> MAX_LIVE_READERS =
      Setting.ofCount(
              "http-max-live-readers",
              Setting.AUTOMATIC,
              "Open SSE, long-poll and presence requests.")
          .withAutomaticValue(
              settings -> Long.toString(Math.max(1, settings.get(MAX_STREAMS) * 5L / 6)));
  static final Setting<Integer> MAX_THREADS =
      Setting.ofCount(
          "http-max-threads",
          "16",
          "Event loops of the HTTP API, at most one per core. A further one starts when each has"
              + " 1,024 connections.");
  public static final Setting<Long> BUFFER_SIZE =
      Setting.ofPositiveBytes(
              "http-buffer-size",
              Setting.AUTOMATIC,
              "Memory for HTTP request bodies and unsent responses, over all connections.")
          .withAutomaticValue(MemoryShare.HTTP_BUFFERS.toSize());

  public static final List<Setting<?>> ALL =
      List.of(
          PORT,
          CORS_ORIGINS,
          HOSTS,
          YJS_PREFIXES,
          LONG_POLL_TIMEOUT,
          SSE_LIFETIME,
          OPERATION_TIMEOUT,
          TRANSFER_TIMEOUT,
          IDLE_TIMEOUT,
          DRAIN_DELAY,
          DRAIN_TIMEOUT,
          MAX_CONNECTIONS,
          MAX_STREAMS,
          MAX_LIVE_READERS,
          MAX_THREADS,
          BUFFER_SIZE);

  private HttpSettings() {}

  /** Returns the address to listen on, or null if the API is off. */
  public static @Nullable Address findBindAddress(Settings settings) {
    Address node = NodeSettings.getBindAddress(settings);
    int port = settings.get(PORT);
    return port == NO_PORT
        ? null
        : new Address(node.host(), port == AUTOMATIC_PORT ? node.port() + 1 : port);
  }

  /** Returns the elements of a comma-separated list, in lower case. */
  static Set<String> splitList(String text) {
    return Arrays.stream(text.toLowerCase(Locale.ROOT).split(",", -1))
        .map(String::strip)
        .filter(element -> !element.isEmpty())
        .collect(Collectors.toSet());
  }

  /** Bounds the requests to the cluster, which may outlive the HTTP requests that caused them. */
  public static int getMaxPendingRequests(Settings settings) {
    return 2 * Math.max(settings.get(MAX_CONNECTIONS), settings.get(MAX_STREAMS));
  }

  private static List<String> parsePrefixes(String text) {
    return Arrays.stream(text.split(",", -1))
        .map(String::strip)
        .filter(prefix -> !prefix.isEmpty())
        .map(prefix -> prefix.equals("*") ? "" : prefix)
        .toList();
  }

  private static int parsePort(String text) {
    return switch (text) {
      case "auto" -> AUTOMATIC_PORT;
      case "off" -> NO_PORT;
      default -> {
        checkArgument(
            text.matches("[1-9][0-9]{0,4}") && Integer.parseInt(text) <= 0xffff,
            "expected a port number, auto or off");
        yield Integer.parseInt(text);
      }
    };
  }
}
