package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Repeats one {@link EraseData} until each server has completed it. Owned by the loop. */
final class Erasure {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AdminOperation<String> operation;
  private final EventLoop loop;
  private final EraseData request;
  private final Map<Address, String> pendingServers = new LinkedHashMap<>();
  private int erasedCount;

  private Erasure(AdminOperation<String> operation, EventLoop loop, long viewIndex) {
    this.operation = operation;
    this.loop = loop;
    this.request = new EraseData(loop.getRandom().nextLong(1, Long.MAX_VALUE), viewIndex);
  }

  static void start(
      AdminOperation<String> operation, EventLoop loop, ClusterView view, List<Integer> serverIds) {
    if (view.getFeatureLevel() < 2) {
      operation.fail("erasure on request needs featureLevel=2: finish the upgrade first", false);
      return;
    }
    Erasure erasure = new Erasure(operation, loop, view.getIndex());
    for (int serverId : serverIds) {
      ServerInfo server = view.findServer(serverId);
      if (server == null) {
        operation.fail(ServerInfo.formatId(serverId) + " has never registered", false);
        return;
      }
      erasure.pendingServers.put(server.location().address(), ServerInfo.formatId(serverId));
    }
    erasure.pollServers();
  }

  private void pollServers() {
    operation.exchangeMessages(
        pendingServers.keySet(), request, reply -> false, this::handleReplies);
  }

  private void handleReplies(Exchange.Result result) {
    result.replies().forEach(this::handleReply);
    if (pendingServers.isEmpty()) {
      operation.future.complete(
          "trimmed, deleted and moved data is erased on "
              + erasedCount
              + (erasedCount == 1 ? " server" : " servers"));
    } else {
      loop.schedule(POLL_INTERVAL_NANOS, this::pollServers);
    }
  }

  private void handleReply(Address address, Message reply) {
    if (reply instanceof ClientMessage.Refusal refusal) {
      operation.fail(refusal.message(), false);
    } else if (reply instanceof AdminResult result && result.outcome() == Outcome.REFUSED) {
      operation.fail(pendingServers.get(address) + " " + result.text(), false);
    } else if (reply instanceof AdminResult result && result.outcome() == Outcome.DONE) {
      pendingServers.remove(address);
      erasedCount++;
    }
  }
}
