package io.gemlog.http.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SilenceProbesTest {
  private final Set<Integer> watchedIds = new HashSet<>();
  private final Set<Integer> silentIds = new HashSet<>();
  private final List<Integer> pingedIds = new ArrayList<>();
  private final List<Integer> reportedIds = new ArrayList<>();
  private boolean acceptsReports = true;
  private final SilenceProbes probes =
      new SilenceProbes(watchedIds::contains, id -> acceptsReports && reportedIds.add(id));

  private void addWatchedServers(int serverCount) {
    IntStream.rangeClosed(1, serverCount).forEach(probes::addServer);
    IntStream.rangeClosed(1, serverCount).forEach(watchedIds::add);
  }

  private void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      probes.handleTick(
          serverId -> {
            pingedIds.add(serverId);
            return () -> silentIds.contains(serverId);
          });
    }
  }

  @Test
  void reportsEachSilenceOfThreeTicksOnce() {
    addWatchedServers(3);
    for (int silentTicks : List.of(2, 3, 2, 100)) {
      silentIds.clear();
      runTicks(1);
      silentIds.add(2);
      runTicks(silentTicks);
    }
    assertThat(reportedIds).containsExactly(2, 2);
  }

  @Test
  void repeatsARefusedReport() {
    addWatchedServers(1);
    silentIds.add(1);
    acceptsReports = false;
    runTicks(10);
    acceptsReports = true;
    runTicks(1);
    assertThat(reportedIds).containsExactly(1);
  }

  @Test
  void pingsFiveWatchedServersPerTickInTurn() {
    addWatchedServers(400);
    watchedIds.removeIf(serverId -> serverId % 2 == 0);
    silentIds.add(399);
    runTicks(40);
    assertThat(pingedIds).containsExactlyInAnyOrderElementsOf(watchedIds);
    runTicks(3);
    assertThat(reportedIds).containsExactly(399);
  }
}
