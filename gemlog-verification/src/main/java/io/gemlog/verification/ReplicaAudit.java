package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.P1_DURABILITY;
import static io.gemlog.verification.history.Invariant.P2_AGREEMENT;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.history.LogHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cuts the power of every machine, and then reads each member's disk without a server: every one of
 * them must hold every entry by itself.
 */
record ReplicaAudit(Simulation simulation, SimulatedCluster cluster, List<LogHistory> logs) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaAudit.class);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  void checkReplicas() {
    cluster.getNodes().forEach(ClusterNode::endSupervision);
    simulation.getMachines().forEach(SimulatedMachine::losePower);
    Map<String, LogState> sealedStates = new HashMap<>();
    cluster.getServers().forEach(server -> checkServer(server, sealedStates));
  }

  private void checkServer(ClusterNode server, Map<String, LogState> sealedStates) {
    SimulatedProcess process = server.getMachine().startProcess();
    Storage storage;
    try {
      storage = DiskStorage.open(process.createContext(server.getSettings()));
    } catch (IOException e) {
      P1_DURABILITY.check(server.isCorrupted(), "%s cannot open its storage: %s", server, e);
      return;
    }
    if (storage.getRecoveredState().damaged()) {
      P1_DURABILITY.check(server.isCorrupted(), "%s has a damaged disk", server);
      LOGGER.debug("The audit skips {}, whose recovery found the flipped bit", server);
      return;
    }
    storage.setListener(new IdleListener());
    for (LogHistory log : logs) {
      ShardConfiguration shard = cluster.getMonitor().getShardOf(log.getName());
      if (shard.findMember(server.getId()) != null) {
        ShardStorage replica = storage.openShard(shard.shard());
        long endSequence =
            shard.isSealed()
                ? shard.recovery().getSealedPosition().sequence()
                : replica.getLastSequence();
        P1_DURABILITY.check(
            endSequence <= replica.getLastSequence(), "%s ends before %s", server, shard);
        while (replica.getCommitSequence() < endSequence) {
          replica.commitNextRecord();
        }
        checkLog(server, replica, log);
        if (shard.isSealed()) {
          LogState state = replica.getLogState(LogName.of(log.getName()));
          LogState expected = sealedStates.computeIfAbsent(log.getName(), _ -> state);
          P2_AGREEMENT.check(
              state.equals(expected),
              "%s holds the sealed log=%s with %s, another member with %s",
              server,
              log.getName(),
              state,
              expected);
        }
      }
    }
  }

  private void checkLog(ClusterNode server, ShardStorage replica, LogHistory log) {
    LogName name = LogName.of(log.getName());
    LogState state = replica.getLogState(name);
    P1_DURABILITY.check(
        state.lastEntryNumber() >= log.getBounds().lastEntryNumber(),
        "%s holds log=%s with %s, below %s",
        server,
        name,
        state,
        log.getBounds());
    CompletableFuture<List<Entry>> entries = new CompletableFuture<>();
    if (state.firstEntryNumber() > state.lastEntryNumber()) {
      entries.complete(List.of());
    } else {
      replica.readEntries(
          name,
          state.firstEntryNumber(),
          state.lastEntryNumber(),
          Integer.MAX_VALUE,
          new ShardStorage.Callback<>() {
            @Override
            public void onResult(List<Entry> result) {
              entries.complete(result);
            }

            @Override
            public void onUnavailable(String reason) {
              throw P1_DURABILITY.createViolation(
                  "%s cannot read log=%s: %s", server, name, reason);
            }
          });
    }
    log.observeSlice(
        new LogSlice(state, simulation.awaitResult(entries, READ_TIMEOUT)),
        1L,
        Integer.MAX_VALUE,
        log.getBounds());
  }

  private static final class IdleListener implements Storage.Listener {
    @Override
    public void onShardDurable(int shard) {}

    @Override
    public void onShardDamaged(int shard) {}
  }
}
