package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interrupted, repeated and delayed salvages of replicas with different commit points, partial
 * transfers and segments, which the whole-cluster simulation rarely reaches. {@code
 * -Dscenario.runs=N} runs more schedules.
 */
final class RandomSalvageScenarioTest extends ShardScenario {
  private static final List<String> LOGS = List.of("x", "y", "z");
  private static final String NEW_LOG = "new";
  private static final int STEP_COUNT = 40;

  private final Map<String, Long> lastEntryNumbers = new HashMap<>();

  /** The untrimmed entries that were acknowledged with a copy on a server that keeps its disk. */
  private final Map<String, NavigableSet<Long>> intactNumbers = new HashMap<>();

  /** The entries that a reader has seen since a disk was last lost. */
  private final Map<String, List<Long>> observedNumbers = new HashMap<>();

  private SplittableRandom random;

  RandomSalvageScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(ReplicationSettings.HANDOFF_DELAY, "1s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.RECLAIM_INTERVAL, "1s"));
    LOGS.forEach(log -> intactNumbers.put(log, new TreeSet<>()));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 30));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void intactEntriesStayReadableAndMembersAgree(long seed) {
    random = new SplittableRandom(seed);
    loseSoleMemberAheadOfUnequalReplicas();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    salvageAsAdvised();
    injectFaults(/* losesDisks= */ seed % 2 == 1);
    messages.stopDropping();

    recoverAndCompareMembers();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void membersAgreeAlthoughOneOfThemIsDamaged(long seed) {
    random = new SplittableRandom(seed);
    loseSoleMemberAheadOfUnequalReplicas();
    recoverAsAdvised();
    ClusterNode damaged = getMembers().get(random.nextInt(getMembers().size()));
    for (String run : listRuns(damaged)) {
      long bitCount = damaged.getDisk().getFileSize(run) * Byte.SIZE;
      damaged.getDisk().flipBit(run, random.nextLong(Math.max(1, bitCount / 2)));
    }
    // From its next start, the scrub finds the damage that no read touches.
    damaged.setSettings(damaged.getSettings().with(StorageSettings.SCRUB_INTERVAL, "2s"));
    injectFaults(/* losesDisks= */ false);
    messages.stopDropping();
    powerOff(damaged);
    recoverAsAdvised();

    recoverAndCompareMembers();
  }

  private void recoverAndCompareMembers() {
    recoverAsAdvised();

    Set<List<LogState>> memberStates = new HashSet<>();
    forEachSoleMember(
        () -> {
          assertThat(LOGS).allMatch(log -> tryCheckLog(client, log));
          memberStates.add(LOGS.stream().map(this::readState).toList());
        });
    assertThat(memberStates).hasSize(1);
  }

  private LogState readState(String log) {
    return awaitResult(IncompleteLogException.acceptSurviving(client.readLast(log, 0), _ -> {}))
        .state();
  }

  private void loseSoleMemberAheadOfUnequalReplicas() {
    List<ClusterNode> others = new ArrayList<>(listOtherServers(primary));
    Collections.shuffle(others, random);
    // Equal and adjacent commit points are the difficult cases.
    int writeLimit = random.nextInt(4) == 0 ? 30 : 2;
    for (ClusterNode server : others) {
      writeLogs(random.nextInt(writeLimit));
      powerOff(server);
    }
    waitForMembers(primary);
    writeLogs(40);
    runFor(ofSeconds(4));
    for (ClusterNode server : others) {
      if (random.nextBoolean()) {
        transferPages(server, 1 + random.nextInt(12));
      }
      if (random.nextBoolean()) {
        writeLogsWithWitness(server);
      }
    }
    waitForMembers(primary);
    append("lost");
    wipe(primary);
    restart(primary);
  }

  private void writeLogsWithWitness(ClusterNode witness) {
    var fetches = messages.select(FetchChanges.class).drop();
    writeLogs(random.nextInt(3));
    restart(witness);
    waitUntil(() -> getConfiguration().findWitness(witness.getId()) != null);
    writeLogs(random.nextInt(10));
    powerOff(witness);
    fetches.stopDropping();
  }

  private void writeLogs(int writeCount) {
    for (int index = 0; index < writeCount; index++) {
      String log = LOGS.get(random.nextInt(LOGS.size()));
      long last = lastEntryNumbers.getOrDefault(log, 0L);
      NavigableSet<Long> intact = intactNumbers.get(log);
      switch (last == 0 ? -1 : random.nextInt(14)) {
        case 0 -> {
          awaitResult(client.delete(log));
          intact.clear();
        }
        case 1 -> {
          long first = 1 + random.nextLong(last);
          awaitResult(client.trim(log, first));
          intact.headSet(first).clear();
        }
        default -> {
          if (awaitResult(client.append(log, createEntry(log, last + 1))).copyCount() > 1) {
            intact.add(last + 1);
          }
          lastEntryNumbers.put(log, last + 1);
        }
      }
    }
  }

  private void injectFaults(boolean losesDisks) {
    for (int step = 0; step < STEP_COUNT; step++) {
      runFor(ofMillis(random.nextInt(random.nextBoolean() ? 5 : 2_500)));
      GemlogClient prober = client.withTimeout(ofMillis(300));
      if (random.nextBoolean() && LOGS.stream().allMatch(log -> tryCheckLog(prober, log))) {
        appendToNewLog(prober);
      }
      ClusterNode server = cluster.getServers().get(random.nextInt(cluster.getServers().size()));
      switch (random.nextInt(losesDisks ? 24 : 22)) {
        case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 -> restart(server);
        case 10, 11, 12, 13, 14 -> powerOff(server);
        case 15, 16, 17, 18 -> cluster.getAdmin().salvage(0);
        case 19 -> cluster.getAdmin().acceptLoss(0);
        case 20 -> messages.select(Salvage.class).drop();
        case 21 -> messages.stopDropping();
        case 22 -> replaceDisks(server);
        default -> replaceDisks(getMembers().toArray(ClusterNode[]::new));
      }
    }
  }

  private void replaceDisks(ClusterNode... servers) {
    wipe(servers);
    restart(servers);
    observedNumbers.clear();
    intactNumbers.values().forEach(Set::clear);
  }

  private void appendToNewLog(GemlogClient writer) {
    var append = writer.append(NEW_LOG, encode("data"));
    waitUntil(append::isDone);
    if (!append.isCompletedExceptionally()) {
      assertThat(append.join().firstEntryNumber())
          .isGreaterThan(lastEntryNumbers.getOrDefault(NEW_LOG, 0L));
      lastEntryNumbers.put(NEW_LOG, append.join().lastEntryNumber());
    }
  }

  /** Returns false if {@code log} is unavailable. */
  private boolean tryCheckLog(GemlogClient reader, String log) {
    List<Long> numbers = new ArrayList<>();
    LogSlice slice;
    do {
      var read = reader.read(log, numbers.isEmpty() ? 1 : numbers.getLast() + 1, 1_000);
      waitUntil(read::isDone);
      if (!read.isCompletedExceptionally()) {
        slice = read.join();
        assertThat(slice.state().firstEntryNumber())
            .isGreaterThan(lastEntryNumbers.getOrDefault(log, 0L) + 1);
      } else if (read.exceptionNow() instanceof IncompleteLogException incomplete) {
        slice = incomplete.getSurvivingSlice();
      } else {
        return false;
      }
      for (Entry entry : slice.entries()) {
        assertThat(entry.data()).isEqualTo(createEntry(log, entry.number()));
        numbers.add(entry.number());
      }
    } while (!slice.entries().isEmpty());
    assertThat(intactNumbers.get(log)).as(log).allMatch(numbers::contains);
    assertThat(numbers).as(log).isEqualTo(observedNumbers.computeIfAbsent(log, _ -> numbers));
    return true;
  }

  private static byte[] createEntry(String log, long entryNumber) {
    return encode(
        log + entryNumber + Incompressible.createText(Objects.hash(log, entryNumber), 1_000));
  }
}
