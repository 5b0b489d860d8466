package io.gemlog.verification.fault;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.fault.LossBudget.Loss;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Operator commands in the middle of other faults, whether or not the status asks for them. */
record OperatorFaults(
    FaultContext context, LossBudget budget, DiskFaults disks, NetworkFaults network) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OperatorFaults.class);

  /** Exceeds the time after which the controllers no longer count a silent server as running. */
  private static final Duration SILENCE = Duration.ofSeconds(4);

  void drainServer(ClusterNode faultyNode) {
    if (faultyNode.isServer()) {
      logOutcome("drain", getAdmin().drain(faultyNode.getId()));
      context.scheduleRepair(() -> getAdmin().undrain(faultyNode.getId()));
    }
  }

  /** Decommissions a server, and returns it to service with an empty disk. */
  void decommissionServer(ClusterNode faultyNode) {
    if (faultyNode.isServer()) {
      logOutcome("decommission", getAdmin().decommission(faultyNode.getId()))
          .thenAccept(
              succeeded ->
                  context.scheduleFault(
                      Duration.ZERO,
                      () -> {
                        if (succeeded) {
                          disks.wipeDisk(faultyNode);
                        }
                        getAdmin().undrain(faultyNode.getId());
                      }));
    }
  }

  /** Declares a disk lost whose server is down, or is only cut off and still serves its clients. */
  void declareLost(ClusterNode faultyNode) {
    if (!faultyNode.isServer()) {
      return;
    }
    Duration absence = SILENCE.plus(context.drawDuration());
    if (context.choices.drawBoolean(0.5)) {
      network.isolateFromNodes(faultyNode, absence);
    } else {
      faultyNode.setDowntime(absence);
      faultyNode.getMachine().crash();
    }
    context.scheduleFault(
        SILENCE,
        () -> {
          if (budget.tryAcquire(faultyNode, Loss.EMPTY_DISK)) {
            faultyNode.markDeclaredLost();
            logOutcome("declare-lost", getAdmin().declareLost(faultyNode.getId()));
          }
        });
  }

  /** The controllers must refuse this for a shard that does not need it. */
  void salvageShard() {
    List<ShardConfiguration> shards = context.cluster.getMonitor().getShards();
    List<ShardConfiguration> salvageable =
        shards.stream().filter(shard -> budget.isStranded(shard.shard())).toList();
    int shard = context.choices.drawElement(salvageable.isEmpty() ? shards : salvageable).shard();
    logOutcome("salvage", getAdmin().salvage(shard));
  }

  private AdminClient getAdmin() {
    return context.cluster.getAdmin();
  }

  private static CompletableFuture<Boolean> logOutcome(
      String command, CompletableFuture<String> result) {
    return result.handle(
        (text, failure) -> {
          String template = command + (failure == null ? " succeeded: {}" : " failed: {}");
          LOGGER.debug(template, failure == null ? text : failure.getMessage());
          return failure == null;
        });
  }
}
