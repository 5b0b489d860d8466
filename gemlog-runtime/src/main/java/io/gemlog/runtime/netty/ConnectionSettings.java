package io.gemlog.runtime.netty;

import io.gemlog.runtime.Setting;
import java.util.List;

/** The limits that a node's listener applies to clients. Other nodes are exempt. */
public final class ConnectionSettings {
  public static final Setting<Integer> MAX_CLIENT_CONNECTIONS =
      Setting.ofCount(
          "max-client-connections", "20000", "Clients beyond this many connections are refused.");
  public static final Setting<Long> MAX_CLIENT_BUFFER_BYTES =
      Setting.ofPositiveBytes(
          "max-client-buffer-bytes",
          "256MiB",
          "Unsent output and incomplete input of all clients, at most a quarter of the heap."
              + " Beyond it, the client that holds the most is disconnected.");
  public static final Setting<Long> CLIENT_STALL_TIMEOUT =
      Setting.ofNanos(
          "client-stall-timeout",
          "30s",
          "A client that takes this long to send or to read one frame is disconnected.");

  public static final List<Setting<?>> ALL =
      List.of(MAX_CLIENT_CONNECTIONS, MAX_CLIENT_BUFFER_BYTES, CLIENT_STALL_TIMEOUT);

  private ConnectionSettings() {}
}
