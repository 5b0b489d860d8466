package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.Role;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks each server until its view has reached an index, for a limited time. Owned by the loop. */
final class ViewConfirmation {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * @param serverIds the servers that did not confirm
   * @param isolatedShard a shard whose members may all be running without the index, or null
   */
  record Result(List<Integer> serverIds, @Nullable Integer isolatedShard) {}

  private final AdminOperation<?> operation;
  private final ClusterView view;
  private final long viewIndex;
  private final Consumer<Result> next;
  private final SortedMap<Integer, Address> pendingServers = new TreeMap<>();
  private boolean finished;

  private ViewConfirmation(
      AdminOperation<?> operation, ClusterView view, long viewIndex, Consumer<Result> next) {
    this.operation = operation;
    this.view = view;
    this.viewIndex = viewIndex;
    this.next = next;
  }

  /** Passes to {@code next} the servers of {@code view} that did not confirm {@code viewIndex}. */
  static void start(
      AdminOperation<?> operation, ClusterView view, long viewIndex, Consumer<Result> next) {
    ViewConfirmation confirmation = new ViewConfirmation(operation, view, viewIndex, next);
    for (ServerInfo server : view.getServers()) {
      if (server.hasDiskOf(server.toMember())) {
        confirmation.pendingServers.put(server.id(), server.location().address());
      }
    }
    operation.getLoop().schedule(TIMEOUT_NANOS, confirmation::finish);
    List.copyOf(confirmation.pendingServers.keySet()).forEach(confirmation::pollServer);
    confirmation.finishIfConfirmed();
  }

  /** Each server has its own exchange, so that a paused one delays no other's answer. */
  private void pollServer(int serverId) {
    Address address = pendingServers.get(serverId);
    if (finished || address == null) {
      return;
    }
    operation.exchangeMessages(
        List.of(address),
        new Ping(),
        reply -> false,
        result -> {
          Hello sender = result.hellos().get(address);
          if (sender != null
              && sender.role() == Role.SERVER
              && sender.id() == serverId
              && result.getReplies(Pong.class).stream()
                  .anyMatch(pong -> pong.viewIndex() >= viewIndex)) {
            pendingServers.remove(serverId);
            finishIfConfirmed();
          } else {
            operation.retryStep(() -> pollServer(serverId));
          }
        });
  }

  private void finishIfConfirmed() {
    if (pendingServers.isEmpty()) {
      finish();
    }
  }

  private void finish() {
    if (!finished) {
      finished = true;
      next.accept(new Result(listServerIds(pendingServers.keySet()), findIsolatedShard()));
    }
  }

  /**
   * A single server loses its lease, but several can renew each other's. A refused connection
   * proves no stop, since a firewall causes one too.
   */
  private @Nullable Integer findIsolatedShard() {
    Set<Integer> silentIds = pendingServers.keySet();
    if (listServerIds(silentIds).size() < 2) {
      return null;
    }
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      List<Member> members = view.getShard(shard).members();
      if (!members.isEmpty()
          && members.stream().allMatch(member -> silentIds.contains(member.serverId()))) {
        return shard;
      }
    }
    return null;
  }

  private static List<Integer> listServerIds(Set<Integer> partitionIds) {
    return partitionIds.stream().map(Partitions::getServerId).distinct().sorted().toList();
  }
}
