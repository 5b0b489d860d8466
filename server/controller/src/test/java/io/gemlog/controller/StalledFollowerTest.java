package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StalledFollowerTest {
  private static final String LOG_FILE = "raft.log";

  /** More than MicroRaft keeps before a snapshot. */
  private static final int RETAINED_ENTRY_COUNT = 500;

  @Test
  void statusShowsTheLagOfAFollowerWhoseLinkIsStalled() {
    SimulatedGroup group = new SimulatedGroup(1, 3).bootstrapCluster(4);
    group.awaitFullGroup();
    int leaderIndex = group.getLeaderIndex();
    int followerIndex = (leaderIndex + 1) % 3;
    group
        .simulation
        .getNetwork()
        .cutLink(group.machines.get(leaderIndex), group.machines.get(followerIndex));
    for (int decision = 0; decision < 20; decision++) {
      assertThat(group.tryDecide(SimulatedGroup.TIMEOUT)).isTrue();
    }

    List<ControllerStatus> controllers = group.awaitResult(group.admin.getStatus()).controllers();
    assertThat(controllers.get(followerIndex).lagEntryCount()).isGreaterThanOrEqualTo(20);
    assertThat(controllers.get(leaderIndex).lagEntryCount()).isZero();
  }

  @Test
  void rejoinsIfTheLogTakesFiveSecondsToArrive() {
    SimulatedGroup group = new SimulatedGroup(1, 3).bootstrapCluster(5_000);
    group.awaitFullGroup();
    int followerIndex = (group.getLeaderIndex() + 1) % 3;
    group.machines.get(followerIndex).crash();
    group.decideAllShards();
    long logBytes = group.machines.get(group.getLeaderIndex()).getDisk().getFileSize(LOG_FILE);
    for (SimulatedMachine machine : group.machines) {
      group.simulation.getNetwork().limitBandwidth(machine, logBytes / 5);
    }

    group.startController(followerIndex);
    group.simulation.runFor(Duration.ofMinutes(2));

    group.awaitFullGroup();
  }

  @Test
  void rejoinsSoonAfterAPartitionDuringALargeBatch() {
    SimulatedGroup group = new SimulatedGroup(1, 3).bootstrapCluster(5_000);
    group.awaitFullGroup();
    int leaderIndex = group.getLeaderIndex();
    // As under TCP's retransmission backoff, only a new connection works once the link heals.
    group
        .simulation
        .getNetwork()
        .stallStreams(
            group.machines.get(leaderIndex),
            group.machines.get((leaderIndex + 1) % 3),
            Duration.ofHours(1));
    group.decideAllShards();
    group.decideAllShards();
    group.simulation.runFor(Duration.ofMinutes(1));

    group.simulation.getNetwork().healAllLinks();

    group.awaitFullGroup();
  }

  @Test
  void catchesUpAfterCopyingANewerSnapshotThanTheLeaders() {
    SimulatedGroup group = new SimulatedGroup(1, 5).bootstrapCluster(5_000);
    // Among equal logs a starting controller copies the first, which must not be the leader's.
    group.machines.getFirst().crash();
    group.checkProgress();
    group.startController(0);
    group.awaitFullGroup();
    int leaderIndex = group.getLeaderIndex();
    int[] followers = IntStream.range(0, 5).filter(index -> index != leaderIndex).toArray();
    group.machines.get(followers[1]).crash();
    for (int decision = 0; decision < RETAINED_ENTRY_COUNT; decision++) {
      assertThat(group.tryDecide(SimulatedGroup.TIMEOUT)).isTrue();
    }
    group.decideAllShards();
    group.decideAllShards();

    // The new disk starts its snapshot interval later than the leader's.
    SimulatedMachine replaced = group.machines.get(followers[0]);
    replaced.crash();
    replaced.getDisk().wipe();
    group.startController(followers[0]);
    group.simulation.runFor(Duration.ofSeconds(5));
    long previousBytes;
    do {
      previousBytes = replaced.getDisk().getFileSize(LOG_FILE);
      group.decideAllShards();
      group.simulation.runFor(Duration.ofMillis(100));
    } while (replaced.getDisk().getFileSize(LOG_FILE) >= previousBytes);
    group.startController(followers[1]);
    group.awaitFullGroup();

    long term = group.servers.getFirst().getLeaderTerm();
    group.machines.get(followers[2]).crash();
    group.machines.get(followers[3]).crash();
    group.checkProgress();
    assertThat(group.servers.getFirst().getLeaderTerm()).isEqualTo(term);
  }
}
