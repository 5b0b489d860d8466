package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The time by several nodes, so that one wrong clock has no effect. It was read during the call.
 *
 * @param wallMillis the median of their wall clocks
 * @param latestMillis the time by which the servers test tokens, which may be later
 */
record ClusterTime(long wallMillis, long latestMillis) {
  /** Each server reports a median of its own. */
  private static final int MAX_SERVER_COUNT = 7;

  /** Passes the time to {@code next} on the loop. */
  static void fetch(AdminOperation<?> operation, ClusterView view, Consumer<ClusterTime> next) {
    List<Address> servers =
        new ArrayList<>(
            view.getServers().stream()
                .filter(server -> Partitions.getPartition(server.id()) == 0)
                .filter(server -> server.hasDiskOf(server.toMember()))
                .map(server -> server.location().address())
                .toList());
    while (servers.size() > MAX_SERVER_COUNT) {
      servers.remove(operation.getLoop().getRandom().nextInt(servers.size()));
    }
    operation.exchangeMessages(
        Stream.concat(servers.stream(), view.getControllers().stream()).toList(),
        new Ping(),
        reply -> false,
        result -> {
          if (result.getReplies(Pong.class).isEmpty()) {
            operation.retryStep(() -> fetch(operation, view, next));
            return;
          }
          long wallMillis = findMedian(result.hellos().values().stream().map(Hello::clockMillis));
          long serverMillis =
              findMedian(
                  servers.stream()
                      .map(result.replies()::get)
                      .filter(Pong.class::isInstance)
                      .map(reply -> ((Pong) reply).clockMillis()));
          next.accept(new ClusterTime(wallMillis, Math.max(wallMillis, serverMillis)));
        });
  }

  /** Returns the later of two middle values, or 0 without any. */
  private static long findMedian(Stream<Long> times) {
    List<Long> sorted = times.sorted().toList();
    return sorted.isEmpty() ? 0 : sorted.get(sorted.size() / 2);
  }
}
