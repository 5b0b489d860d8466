package io.gemlog.http.transport;

import io.gemlog.client.ClusterObserver.SilenceTester;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Pings the watched servers in turn. The view does not show the failure of a server that is already
 * suspended or has no shard, or any while the controllers are down. Silence is counted in ticks, so
 * a pause of this process does not count. Owned by the loop. See
 * journal/watches-without-a-verdict.md.
 */
final class SilenceProbes {
  static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Above the highest threshold of a suspension, so that overload causes no further notices. */
  private static final int TIMEOUT_TICKS = 3;

  private static final int MAX_PINGS_PER_TICK = 5;

  private static final class Probe {
    final int serverId;

    /** Null unless the latest ping was unanswered at the last tick. */
    @Nullable BooleanSupplier isSilent;

    int silentTicks;
    boolean reported;

    Probe(int serverId) {
      this.serverId = serverId;
    }
  }

  private final IntPredicate isWatched;
  private final IntPredicate reporter;
  private final Map<Integer, Probe> probesByServerId = new HashMap<>();

  /** All probes, in the order of their next pings. */
  private final Queue<Probe> turns = new ArrayDeque<>();

  private final List<Probe> pinged = new ArrayList<>();

  /** {@code reporter} gets each silence of a server, at each tick until it returns true. */
  SilenceProbes(IntPredicate isWatched, IntPredicate reporter) {
    this.isWatched = isWatched;
    this.reporter = reporter;
  }

  void addServer(int serverId) {
    if (!probesByServerId.containsKey(serverId)) {
      Probe probe = new Probe(serverId);
      probesByServerId.put(serverId, probe);
      turns.add(probe);
    }
  }

  /** Returns whether most servers that were pinged at the previous tick have sent anything. */
  boolean handleTick(SilenceTester tester) {
    turns.forEach(this::checkProbe);
    boolean mostAnswered =
        2 * pinged.stream().filter(probe -> probe.isSilent == null).count() > pinged.size();
    pinged.clear();
    for (int count = turns.size(); count > 0 && pinged.size() < MAX_PINGS_PER_TICK; count--) {
      Probe probe = turns.remove();
      turns.add(probe);
      if (isWatched.test(probe.serverId)) {
        pinged.add(probe);
        probe.isSilent = tester.startSilenceTest(probe.serverId);
      }
    }
    return mostAnswered;
  }

  private void checkProbe(Probe probe) {
    if (probe.isSilent == null || !probe.isSilent.getAsBoolean()) {
      probe.isSilent = null;
      probe.silentTicks = 0;
      probe.reported = false;
    } else if (!probe.reported && ++probe.silentTicks >= TIMEOUT_TICKS) {
      probe.reported = reporter.test(probe.serverId);
    }
  }
}
