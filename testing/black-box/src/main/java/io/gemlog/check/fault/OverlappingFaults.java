package io.gemlog.check.fault;

import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Kills, pauses and restarts random nodes without waiting, so that faults interrupt recovery. */
final class OverlappingFaults {
  private static final int STEP_COUNT = 24;
  private static final int MAX_FAILED_NODE_COUNT = 4;
  private static final Duration MAX_STEP_DELAY = Duration.ofMillis(600);

  private OverlappingFaults() {}

  /**
   * Leaves some nodes killed or paused, in addition to {@code initialFaultyNodes}. With {@code
   * clockJumps}, a clock jumps at each step.
   */
  static void injectFaults(
      LocalCluster cluster,
      List<LocalNode> initialFaultyNodes,
      @Nullable ClockJumps clockJumps,
      RandomGenerator random)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = cluster.getNodes();
    List<LocalNode> failed = new ArrayList<>(initialFaultyNodes);
    for (int step = 0; step < STEP_COUNT; step++) {
      Thread.sleep(random.nextLong(MAX_STEP_DELAY.toMillis()));
      if (clockJumps != null) {
        clockJumps.shiftRandomClock(random);
      }
      if (random.nextInt(MAX_FAILED_NODE_COUNT) < failed.size()) {
        LocalNode node = failed.remove(random.nextInt(failed.size()));
        node.resume();
        cluster.startNode(node.getId());
        continue;
      }
      LocalNode node = nodes.get(random.nextInt(nodes.size()));
      if (random.nextBoolean()) {
        node.kill();
      } else {
        node.pause();
      }
      failed.add(node);
    }
  }
}
