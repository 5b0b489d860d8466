package io.gemlog.verification.scenario;

import io.gemlog.verification.scenario.ClusterScenario.Caller;
import java.time.Duration;

/** Clock faults of a whole cluster. Servers ignore those of a single node. */
public final class WallClocks {
  private WallClocks() {}

  /** Moves the wall clocks of all nodes, and waits until the servers have read them. */
  public static void jumpAllClocks(ClusterScenario scenario, Duration jump) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().getClock().jumpWallClock(jump));
    scenario.runFor(Duration.ofMillis(1_100));
  }

  /** Returns a client that dates its writes to the current primary {@code skew} ahead. */
  public static Caller connectWithSkew(ShardScenario scenario, Duration skew) {
    jumpAllClocks(scenario, skew);
    Caller caller = scenario.connectToPrimary();
    jumpAllClocks(scenario, skew.negated());
    return caller;
  }
}
