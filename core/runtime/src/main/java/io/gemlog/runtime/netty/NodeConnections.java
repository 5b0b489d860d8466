package io.gemlog.runtime.netty;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connections of one loop to other nodes, which it also reads between its tasks for clients. A
 * selector would report the clients' sockets too, and reading those as often would cost the loop
 * more than their requests do. Owned by the loop. See journal/saves-first.md.
 */
final class NodeConnections {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

  /** Keeps the reads of empty sockets below a twentieth of the time. */
  private static final long INTERVAL_NANOS_PER_CONNECTION = TimeUnit.MICROSECONDS.toNanos(20);

  private final List<NettyConnection> connections = new ArrayList<>();
  private @Nullable Channel datagramChannel;
  private long lastReadNanos;

  void addConnection(NettyConnection connection) {
    connections.removeIf(NettyConnection::isClosed);
    connections.add(connection);
  }

  void setDatagramChannel(Channel channel) {
    datagramChannel = channel;
  }

  /** Starts the next interval. */
  void recordRead() {
    lastReadNanos = System.nanoTime();
  }

  /**
   * A loop that lacks capacity has a {@code backlogNanos} above 0, and serves the nodes less often.
   */
  boolean isReadDue(long backlogNanos) {
    return !connections.isEmpty()
        && System.nanoTime() - lastReadNanos
            >= Math.max(
                MIN_INTERVAL_NANOS + backlogNanos / 4,
                INTERVAL_NANOS_PER_CONNECTION * connections.size());
  }

  void readConnections(Transport transport) {
    // A handler may add or remove connections. The selector reports any that this skips.
    for (int index = 0; index < connections.size(); index++) {
      connections.get(index).readInput(transport);
    }
    if (datagramChannel != null && datagramChannel.isOpen()) {
      transport.readChannel(datagramChannel);
    }
  }
}
