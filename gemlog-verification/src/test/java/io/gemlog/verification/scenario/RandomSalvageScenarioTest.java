package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Repeated and delayed salvages of replicas with different commit points and partial transfers,
 * which the whole-cluster simulation rarely reaches. {@code -Dscenario.runs=N} runs more schedules.
 */
final class RandomSalvageScenarioTest extends ShardScenario {
  private static final List<String> LOGS = List.of("x", "y", "z");
  private static final int STEP_COUNT = 40;
  private static final int MAX_FINAL_SALVAGES = 8;

  private final Map<String, Long> lastEntryNumbers = new HashMap<>();

  /** The latest state that a reader has seen since a disk was last lost. */
  private final Map<String, LogState> observedStates = new HashMap<>();

  private SplittableRandom random;

  RandomSalvageScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(ReplicationSettings.HANDOFF_DELAY, "1s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.RECLAIM_INTERVAL, "1s"));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void entryNumbersNeverFallAndMembersAgree(long seed) {
    random = new SplittableRandom(seed);
    sealWithUnequalReplicas();
    injectFaults(/* losesDisks= */ seed % 2 == 1);
    finishSalvages();

    Set<List<LogState>> memberStates = new HashSet<>();
    for (ClusterNode survivor : getMembers()) {
      recoverCluster();
      listOtherServers(survivor).forEach(this::powerOff);
      waitForMembers(survivor);
      memberStates.add(
          LOGS.stream()
              .map(log -> checkSlice(log, awaitResult(client.readLast(log, 1_000))))
              .toList());
    }
    assertThat(memberStates).hasSize(1);
  }

  private void sealWithUnequalReplicas() {
    List<ClusterNode> others = listOtherServers(primary);
    others.stream().filter(server -> !getMembers().contains(server)).forEach(this::powerOff);
    // Equal and adjacent commit points are the difficult cases.
    int writeLimit = random.nextInt(4) == 0 ? 30 : 2;
    for (ClusterNode backup : List.of(backup2, backup1)) {
      writeLogs(random.nextInt(writeLimit));
      powerOff(backup);
    }
    waitForMembers(primary);
    writeLogs(40);
    runFor(ofSeconds(4));
    others.stream().filter(_ -> random.nextBoolean()).forEach(this::transferSomePages);
    waitForMembers(primary);
    wipe(primary);
    restart(primary);
    salvageAsAdvised();
  }

  private void writeLogs(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      String log = LOGS.get(random.nextInt(LOGS.size()));
      long last = lastEntryNumbers.getOrDefault(log, 0L);
      switch (last == 0 ? -1 : random.nextInt(14)) {
        case 0 -> awaitResult(client.delete(log));
        case 1 -> awaitResult(client.trim(log, 1 + random.nextLong(last)));
        default -> {
          awaitResult(client.append(log, createEntry(log, last + 1)));
          lastEntryNumbers.put(log, last + 1);
        }
      }
    }
  }

  private void transferSomePages(ClusterNode learner) {
    var pages = messages.select(ChangesResult.class).to(learner);
    int pageCount = 1 + random.nextInt(12);
    restart(learner);
    for (int millis = 0; millis < 3_000 && pages.getSent().size() < pageCount; millis++) {
      runFor(ofMillis(1));
    }
    pages.drop();
    runFor(ofMillis(500));
    powerOff(learner);
    pages.stopDropping();
  }

  private void injectFaults(boolean losesDisks) {
    for (int step = 0; step < STEP_COUNT; step++) {
      ClusterNode server = cluster.getServers().get(random.nextInt(cluster.getServers().size()));
      switch (random.nextInt(losesDisks ? 23 : 22)) {
        case 0, 1, 2, 3, 4, 5, 6, 7 -> restart(server);
        case 8, 9, 10, 11, 12, 13 -> powerOff(server);
        case 14, 15, 16, 17, 18, 19 -> cluster.getAdmin().salvage(0);
        case 20 -> messages.select(Salvage.class).drop();
        case 21 -> messages.stopDropping();
        default -> {
          wipe(server);
          restart(server);
          observedStates.clear();
        }
      }
      runFor(ofMillis(random.nextInt(random.nextBoolean() ? 5 : 2_500)));
      if (random.nextBoolean()) {
        checkLogsIfAvailable();
      }
    }
  }

  private void finishSalvages() {
    messages.stopDropping();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(8));
    for (int count = 0; count < MAX_FINAL_SALVAGES && !getBlockedShards().isEmpty(); count++) {
      awaitResult(cluster.getAdmin().salvage(0));
      runFor(ofSeconds(8));
      checkLogsIfAvailable();
    }
    assertThat(getBlockedShards()).isEmpty();
    recoverCluster();
  }

  private void checkLogsIfAvailable() {
    for (String log : LOGS) {
      var read = client.withTimeout(ofMillis(300)).readLast(log, 1_000);
      waitUntil(read::isDone);
      if (read.isCompletedExceptionally()) {
        return;
      }
      checkSlice(log, read.join());
    }
  }

  private LogState checkSlice(String log, LogSlice slice) {
    LogState state = slice.state();
    assertThat(slice.entries().stream().map(Entry::data))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(state.firstEntryNumber(), state.lastEntryNumber())
                .mapToObj(number -> createEntry(log, number))
                .toList());
    LogState previous = observedStates.put(log, state);
    if (previous != null) {
      assertThat(state.firstEntryNumber()).isGreaterThanOrEqualTo(previous.firstEntryNumber());
      assertThat(state.lastEntryNumber()).isGreaterThanOrEqualTo(previous.lastEntryNumber());
    }
    return state;
  }

  private List<ClusterNode> listOtherServers(ClusterNode excluded) {
    return cluster.getServers().stream().filter(server -> !server.equals(excluded)).toList();
  }

  private static byte[] createEntry(String log, long entryNumber) {
    return encode(log + entryNumber + ".".repeat(1_000));
  }
}
