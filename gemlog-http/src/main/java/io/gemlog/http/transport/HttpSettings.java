package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Address;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The settings of a data server's HTTP API. */
public final class HttpSettings {
  private static final int AUTOMATIC_PORT = 0;
  private static final int NO_PORT = -1;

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
  public static final Setting<Long> LONG_POLL_TIMEOUT =
      Setting.ofNanos("long-poll-timeout", "20s", "How long a long-poll waits for an entry.");
  public static final Setting<Long> SSE_LIFETIME =
      Setting.ofNanos(
          "sse-lifetime",
          "60s",
          "An SSE response ends after at most this long, and the client reconnects.");
  public static final Setting<Long> OPERATION_TIMEOUT =
      Setting.ofPositiveNanos(
          "http-operation-timeout",
          "10s",
          "How long the HTTP API retries a read or write in the cluster.");
  static final Setting<Long> TRANSFER_TIMEOUT =
      Setting.ofNanos(
          "http-transfer-timeout",
          "20s",
          "How long an HTTP client may take to send a request or to receive a response.");
  static final Setting<Long> IDLE_TIMEOUT =
      Setting.ofNanos(
          "http-idle-timeout",
          "2m",
          "An HTTP connection without a request is closed after this long.");
  static final Setting<Integer> MAX_CONNECTIONS =
      Setting.ofCount(
          "http-max-connections",
          "30000",
          "Open HTTP connections. The limit is lowered to fit in 7/8 of the file descriptor limit.");
  static final Setting<Integer> MAX_STREAMS =
      Setting.ofCount("http-max-streams", "30000", "Open HTTP/2 requests, over all connections.");
  public static final Setting<Integer> MAX_LIVE_READERS =
      Setting.ofCount("http-max-live-readers", "25000", "Open SSE and long-poll requests.");
  static final Setting<Integer> MAX_THREADS =
      Setting.ofCount(
          "http-max-threads",
          "2",
          "Event loops of the HTTP API, at most one per core. A further one starts when each has"
              + " 1,024 connections.");
  static final Setting<Long> BUFFER_SIZE =
      Setting.ofPositiveBytes(
          "http-buffer-size",
          "32MiB",
          "Memory for HTTP request bodies and unsent responses, over all connections.");

  public static final List<Setting<?>> ALL =
      List.of(
          PORT,
          CORS_ORIGINS,
          LONG_POLL_TIMEOUT,
          SSE_LIFETIME,
          OPERATION_TIMEOUT,
          TRANSFER_TIMEOUT,
          IDLE_TIMEOUT,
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
