package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.protocol.message.TenantMessage.FetchRules;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Fetches a view with the tenant rules that were acknowledged before the call. The seeds may be cut
 * off from those, and the controllers down or out of reach, so it takes the highest view of the
 * controllers and of all members, once enough of them have responded. Owned by the loop.
 */
record CurrentRules(AdminOperation<?> operation, Consumer<ClusterView> next) {
  static void fetchView(AdminOperation<?> operation, Consumer<ClusterView> next) {
    operation.fetchView(new CurrentRules(operation, next)::pollNodes);
  }

  private void pollNodes(ClusterView known) {
    Set<Address> nodes = new LinkedHashSet<>(known.getControllers());
    for (int shard = 0; shard < known.getShardCount(); shard++) {
      nodes.addAll(listMembers(known, shard));
    }
    operation.exchangeMessages(
        nodes,
        new Ping(),
        reply -> false,
        result -> {
          Map<Address, Long> viewIndexes = new LinkedHashMap<>();
          result
              .replies()
              .forEach(
                  (address, reply) -> {
                    // A node that has just started knows nothing yet.
                    if (reply instanceof Pong pong && pong.viewIndex() > 0) {
                      viewIndexes.put(address, pong.viewIndex());
                    }
                  });
          fetchHighestView(known, viewIndexes);
        });
  }

  private void fetchHighestView(ClusterView known, Map<Address, Long> viewIndexes) {
    long highestIndex = viewIndexes.isEmpty() ? 1 : Collections.max(viewIndexes.values());
    operation.exchangeMessages(
        viewIndexes.keySet().stream().max(Comparator.comparing(viewIndexes::get)).stream().toList(),
        new FetchRules(),
        reply -> false,
        result -> {
          ClusterView view = new ClusterView();
          result.getReplies(ViewUpdate.class).forEach(update -> view.applyDelta(update.delta()));
          List<AdminResult> refusals = result.getReplies(AdminResult.class);
          if (!refusals.isEmpty()) {
            operation.fail(refusals.get(0).text(), false);
          } else if (view.getIndex() < highestIndex) {
            operation.retryStep(() -> pollNodes(known));
          } else if (hasEnoughResponses(view, viewIndexes.keySet())) {
            next.accept(view);
          } else {
            operation.retryStep(() -> pollNodes(view));
          }
        });
  }

  private static boolean hasEnoughResponses(ClusterView view, Set<Address> responders) {
    return hasMajority(view.getControllers(), responders)
        || (view.getShardCount() > 0
            && IntStream.range(0, view.getShardCount())
                .allMatch(shard -> hasMajority(listMembers(view, shard), responders)));
  }

  private static boolean hasMajority(List<Address> nodes, Set<Address> responders) {
    return 2 * nodes.stream().filter(responders::contains).count() > nodes.size();
  }

  private static List<Address> listMembers(ClusterView view, int shard) {
    return view.getShard(shard).members().stream()
        .map(Member::serverId)
        .map(id -> view.getServer(id).location().address())
        .toList();
  }
}
