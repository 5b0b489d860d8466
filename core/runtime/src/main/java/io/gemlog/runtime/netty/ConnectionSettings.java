package io.gemlog.runtime.netty;

import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Setting;
import java.util.List;

/** The limits that a node's listener applies to clients. Other nodes are exempt. */
public final class ConnectionSettings {
  public static final Setting<Integer> MAX_CLIENT_CONNECTIONS =
      Setting.ofCount(
              "max-client-connections",
              Setting.AUTOMATIC,
              "Clients beyond this many connections, or a quarter of the file descriptor limit, are refused.")
          .withAutomaticValue(MemoryShare.CLIENT_CONNECTIONS.toCount(4 << 10));
  public static final Setting<Long> MAX_CLIENT_BUFFER_BYTES =
      Setting.ofPositiveBytes(
              "max-client-buffer-bytes",
              Setting.AUTOMATIC,
              "Unsent output and incomplete input of all clients. At the limit, reads wait, and stalled clients are disconnected.")
          .withAutomaticValue(MemoryShare.CLIENT_BUFFERS.toSize());
  public static final Setting<Long> CLIENT_STALL_TIMEOUT =
      Setting.ofPositiveNanos(
          "client-stall-timeout",
          "30s",
          "A client that takes this long to send or to read one frame is disconnected.");

  public static final List<Setting<?>> ALL =
      List.of(MAX_CLIENT_CONNECTIONS, MAX_CLIENT_BUFFER_BYTES, CLIENT_STALL_TIMEOUT);

  private ConnectionSettings() {}
}
