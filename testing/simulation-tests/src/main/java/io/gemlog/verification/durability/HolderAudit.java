package io.gemlog.verification.durability;

import static io.gemlog.verification.history.Invariant.P1_DURABILITY;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.Choices;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.durability.CopyLedger.AcknowledgedAppend;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Checks P1 without waiting for disks to fail. All other holders of an append could lose their
 * disks at any instant, so each holder that has its disk must have the append on it at every
 * instant.
 */
public record HolderAudit(CopyLedger ledger, Predicate<Member> hasLostDisk) {
  /** Checks a random one of {@code servers} at random times, until the simulation ends. */
  public void scheduleChecks(Simulation simulation, Choices choices, List<ClusterNode> servers) {
    simulation.schedule(
        choices.drawMillis(200, 5_000),
        () -> {
          checkServer(choices.drawElement(servers));
          scheduleChecks(simulation, choices, servers);
        });
  }

  private void checkServer(ClusterNode server) {
    for (int partition = 0; partition < server.getPartitionCount(); partition++) {
      checkPartition(server, partition);
    }
  }

  private void checkPartition(ClusterNode server, int partition) {
    int id = Partitions.getId(server.getId(), partition);
    List<AcknowledgedAppend> expected =
        ledger.selectAppends(holder -> holder.serverId() == id && !hasLostDisk.test(holder));
    if (!expected.isEmpty()) {
      DiskImage.open(server, partition).ifPresent(image -> checkImage(image, expected));
    }
  }

  private static void checkImage(DiskImage image, List<AcknowledgedAppend> expected) {
    Set<Long> tags = image.readTags();
    for (AcknowledgedAppend append : expected) {
      P1_DURABILITY.check(
          tags.contains(append.tag())
              || append.log().isRemovalPossible(append.result().lastEntryNumber() + 1),
          "the intact disk of %s lacks %s of log=%s, acknowledged under %s",
          image.server(),
          append.result(),
          append.log().getName(),
          append.configuration());
    }
  }
}
