package io.gemlog.client.admin;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Repeats one {@link EraseData} until each server has completed it, and all then confirm that in
 * one round. A server that has finished may still copy removed entries from one that has not, and
 * then starts again. Owned by the loop.
 */
final class Erasure {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AdminOperation<String> operation;
  private final EventLoop loop;
  private final EraseData request;
  private final Map<Integer, Address> pendingServers = new LinkedHashMap<>();
  private final Map<Integer, Address> allServers = new LinkedHashMap<>();
  private int serverCount;

  /** Whether every server has completed the request, and none has withdrawn that since. */
  private boolean confirming;

  private Erasure(AdminOperation<String> operation, EventLoop loop, long viewIndex) {
    this.operation = operation;
    this.loop = loop;
    this.request = new EraseData(loop.getRandom().nextLong(1, Long.MAX_VALUE), viewIndex);
  }

  static void start(
      AdminOperation<String> operation, EventLoop loop, ClusterView view, List<Integer> serverIds) {

    Erasure erasure = new Erasure(operation, loop, view.getIndex());
    for (int serverId : serverIds) {
      ServerInfo server = view.findServer(serverId);
      if (server == null) {
        operation.fail(ServerInfo.formatId(serverId) + " has never registered", false);
        return;
      }
      for (int partition = 0; partition < server.location().partitionCount(); partition++) {
        erasure.allServers.put(
            Partitions.getId(serverId, partition),
            server.location().address().withPartition(partition));
      }
    }
    erasure.serverCount = Set.copyOf(serverIds).size();
    erasure.startRound();
  }

  private void startRound() {
    pendingServers.putAll(allServers);
    pollServers();
  }

  private void pollServers() {
    operation.exchangeMessages(
        pendingServers.values(), request, reply -> false, this::handleReplies);
  }

  private void handleReplies(Exchange.Result result) {
    result
        .replies()
        .forEach(
            (address, reply) -> handleReply(requireNonNull(result.hellos().get(address)), reply));
    if (!pendingServers.isEmpty()) {
      confirming = false;
      loop.schedule(POLL_INTERVAL_NANOS, this::pollServers);
    } else if (!confirming) {
      confirming = true;
      startRound();
    } else {
      operation.future.complete(
          "trimmed, deleted and moved data is erased on "
              + serverCount
              + (serverCount == 1 ? " server" : " servers"));
    }
  }

  /** Another node may have taken the address of a stopped server. */
  private void handleReply(Hello sender, Message reply) {
    int serverId = (int) sender.id();
    if (sender.role() != Role.SERVER || !pendingServers.containsKey(serverId)) {
      return;
    }
    if (reply instanceof ClientMessage.Refusal refusal) {
      operation.fail(refusal.message(), false);
    } else if (reply instanceof AdminResult result && result.outcome() == Outcome.REFUSED) {
      operation.fail(ServerInfo.formatId(serverId) + " " + result.text(), false);
    } else if (reply instanceof AdminResult result && result.outcome() == Outcome.DONE) {
      pendingServers.remove(serverId);
    }
  }
}
