package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedDisk;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.Incompressible;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The two partitions of a server have one shard each, and only the first has a large run. */
final class SharedVolumeScenarioTest extends ClusterScenario {
  private static final int ENTRY_BYTES = 10_000;
  private static final int OLD_ENTRY_COUNT = 1_200;
  private static final int FREE_BYTES = 12 << 20;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  SharedVolumeScenarioTest() {
    super(
        /* serverCount= */ 3,
        /* shardCount= */ 2,
        FullDiskScenarioTest.SETTINGS.with(NodeSettings.PARTITIONS, 2),
        Settings.DEFAULTS);
  }

  @Test
  void appendsToOnePartitionLeaveRoomForTheRewriteOfAnother() {
    List<String> oldLogs = selectLogs(0);
    List<String> newLogs = selectLogs(1);
    for (int index = 0; index < OLD_ENTRY_COUNT; index++) {
      assertThat(tryAppend(oldLogs, index)).isTrue();
    }
    runFor(ofSeconds(30));
    SimulatedDisk disk = cluster.getServer(1).getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + FREE_BYTES);
    runFor(ofSeconds(2));

    assertThat(IntStream.range(0, FREE_BYTES / ENTRY_BYTES).allMatch(i -> tryAppend(newLogs, i)))
        .isFalse();
    runFor(ofSeconds(15));

    assertThat(cluster.getMonitor().getShards()).allMatch(shard -> shard.members().size() == 3);
    oldLogs.subList(0, 2).forEach(log -> awaitResult(client.delete(log)));
    runFor(ofSeconds(15));
    assertThat(awaitResult(client.append(newLogs.getFirst(), encode("a"))).copyCount())
        .isEqualTo(3);
  }

  private List<String> selectLogs(int shard) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "log/" + index)
        .filter(log -> cluster.getMonitor().getShardOf(log).shard() == shard)
        .limit(8)
        .toList();
  }

  /** Returns false if the disk is full. */
  private boolean tryAppend(List<String> logs, int index) {
    var append =
        client.append(
            logs.get(index % logs.size()), Incompressible.createBytes(index, ENTRY_BYTES));
    waitUntil(append::isDone);
    if (append.isCompletedExceptionally()) {
      assertThat(((RejectedException) append.exceptionNow()).getReason())
          .isEqualTo(RejectedException.Reason.STORAGE_FULL);
    }
    return !append.isCompletedExceptionally();
  }
}
