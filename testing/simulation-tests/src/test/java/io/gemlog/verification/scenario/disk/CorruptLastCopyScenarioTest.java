package io.gemlog.verification.scenario.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.Position;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.witness.Segment;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.durability.DiskImage;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A block of a sole member is corrupt. See journal/K5-corrupt-last-copy.md. */
final class CorruptLastCopyScenarioTest extends ShardScenario {
  private static final int ENTRY_BYTES = 1_000;
  private static final int MAX_ENTRIES_PER_BLOCK = 5;
  private static final int MAX_RANDOM_ATTEMPTS = 10;

  private final Map<String, Long> lastEntryNumbers = new TreeMap<>(Map.of(LOG, 1L));

  CorruptLastCopyScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "2KiB")
            .with(StorageSettings.BLOCK_SIZE, "4KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 30));
  }

  @Test
  void intactEntriesGetTheirCopiesAfterASalvage() {
    continueAloneAndDamageFirstBlock();
    restart(backup1, backup2);

    salvageAsAdvised();

    forEachSoleMember(
        () ->
            assertThat(readSurvivingNumbers(LOG))
                .hasSizeBetween(81 - MAX_ENTRIES_PER_BLOCK, 80)
                .contains(1L, 81L));
    acceptLoss();
    assertSealed(client.append(LOG, encode("refused")));
    awaitResult(client.delete(LOG));
    assertThat(append("new").firstEntryNumber()).isGreaterThan(81);
  }

  @Test
  void salvageIsRefusedWhileAStoppedServerMayHaveACopy() {
    continueAloneAndDamageFirstBlock();
    waitForBlockedShard();

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().salvage(0)))
        .hasMessageContaining("needs no salvage");
  }

  @Test
  void salvageKeepsTheBlockWhileAServerDoesNotSupplyItsPart() {
    continueAloneAndDamageFirstBlock();
    restart(backup1, backup2);
    var fetches = messages.select(FetchChanges.class).from(primary).drop();

    waitUntil(() -> waitForBlockedShard().advisesSalvageOf(0));
    cluster.getAdmin().salvage(0);
    runFor(ofSeconds(400));
    assertThat(wasLogged("The salvage keeps the damaged blocks")).isTrue();
    fetches.stopDropping();
    salvageAsAdvised();

    forEachSoleMember(() -> assertThat(readSurvivingNumbers(LOG)).contains(1L, 81L));
  }

  @Test
  void statusSaysThatASalvageLacksDiskSpace() {
    continueAloneAndDamageFirstBlock();
    primary.getDisk().setCapacityBytes(100 << 20);
    restart(backup1, backup2);
    salvageAsAdvised();
    runFor(ofSeconds(15));

    assertThat(getBlockedShards())
        .anyMatch(
            blocked -> blocked.advisesSalvageOf(0) && blocked.reason().contains("headroomBytes=0"));
  }

  @Test
  void salvageTakesTheBlocksEntriesFromUncommittedRecordsAndSegments() {
    appendEntries(LOG, 1);
    continueAlone();
    assertThat(
            DiskImage.open(backup1)
                .orElseThrow()
                .storage()
                .openShard(0)
                .getLogState(LogName.of(LOG))
                .lastEntryNumber())
        .as("the committed entries of the backup")
        .isEqualTo(1);
    appendEntries(LOG, 1);
    var fetches = messages.select(FetchChanges.class).drop();
    restart(backup1);
    waitUntil(() -> getConfiguration().findWitness(backup1.getId()) != null);
    runFor(ofSeconds(1));
    appendEntries(LOG, 1);
    runFor(ofSeconds(1));
    continueAloneAndDamageFirstBlock();
    fetches.stopDropping();
    restart(backup1, backup2);

    salvageAsAdvised();

    forEachSoleMember(() -> assertThat(readSurvivingNumbers(LOG)).startsWith(1L, 2L, 4L));
  }

  @Test
  void salvageDoesNotFillTheGapWithAReplacedRecord() {
    storeUncommitted(List.of("replaced", "replaced"), backup1, backup2);
    continueAloneOn(backup1);
    salvageFirstBlockOf(backup1);

    assertThat(readSurvivingNumbers(LOG)).contains(1L, 81L).doesNotContain(2L, 3L);
    assertThat(readUnconfirmedEntries(LOG)).isEmpty();
  }

  @Test
  void salvageKeepsTheLastEntryBeforeAFailover() {
    appendEntries(LOG, 1);
    continueAloneOn(backup1);
    salvageFirstBlockOf(backup1);

    assertThat(readSurvivingNumbers(LOG)).contains(2L);
  }

  @Test
  void salvageKeepsTheLastEntryBeforeAFailoverAfterARestart() {
    appendEntries(LOG, 1);
    continueAloneOn(backup1);
    appendEntries(LOG, 40);
    powerOff(backup1);
    restart(backup1);
    salvageFirstBlockOf(backup1);

    assertThat(readSurvivingNumbers(LOG)).contains(2L);
  }

  @Test
  void salvageKeepsTheLastEntryBeforeAFailoverAfterManyRestarts() {
    failOverAndRestartManyTimes();

    salvageFirstBlockOf(backup1);

    assertThat(readSurvivingNumbers(LOG)).contains(2L);
  }

  /** The survivor's checkpoint loses that epoch, and then equals one after an upgrade. */
  @Test
  void salvageKeepsTheLastEntryBeforeAFailoverUnderAnEarlierVersion() throws IOException {
    failOverAndRestartManyTimes();
    powerOff(backup1);
    Storage storage =
        DiskStorage.open(backup1.getMachine().startProcess().createContext(backup1.getSettings()));
    storage.openShard(0).getSessions().dropOldEpochs();
    storage.requestErasure();
    waitUntil(() -> storage.getErasureStatus().completedPass() > 0);
    powerOff(backup1);
    restart(backup1);

    salvageFirstBlockOf(backup1);

    forEachSoleMember(
        () -> {
          assertThat(readSurvivingNumbers(LOG)).contains(1L).doesNotContain(2L);
          assertThat(readUnconfirmedEntries(LOG))
              .containsExactly("2=" + new String(createEntry(LOG, 2), UTF_8));
        });
  }

  private void failOverAndRestartManyTimes() {
    appendEntries(LOG, 1);
    continueAloneOn(backup1);
    appendEntries(LOG, 40);
    backup1.setSettings(backup1.getSettings().with(StorageSettings.COMPACTION_FAN_IN, 1_000));
    for (int count = 0; count < 64; count++) {
      powerOff(backup1);
      restart(backup1);
      appendEntries(LOG, 1);
    }
  }

  @Test
  void epochHistoryShrinksOnceTheShardIsAtFullStrength() {
    continueAlone();
    for (int count = 0; count < 70; count++) {
      powerOff(primary);
      restart(primary);
      appendEntries(LOG, 1);
    }
    assertThat(readEpochCommits(primary)).hasSizeGreaterThan(70);

    restart(backup1, backup2);
    runFor(ofSeconds(30));
    appendEntries(LOG, 80);
    runFor(ofSeconds(1));

    assertThat(getMembers())
        .hasSize(3)
        .allSatisfy(member -> assertThat(readEpochCommits(member)).hasSizeBetween(64, 65));
  }

  private static List<Position> readEpochCommits(ClusterNode server) {
    return DiskImage.open(server)
        .orElseThrow()
        .storage()
        .openShard(0)
        .getSessions()
        .getEpochCommits();
  }

  @Test
  void salvageKeepsAnEntryThatAReplacedRecordOfALaterEpochFollows() {
    appendEntries(LOG, 1);
    var records = messages.select(Replicate.class).from(backup1).drop();
    failOver(backup1);
    runFor(ofMillis(50));
    wipe(primary);
    continueAloneOn(backup2);
    records.stopDropping();
    salvageFirstBlockOf(backup2);

    assertThat(readSurvivingNumbers(LOG)).contains(2L);
  }

  @Test
  void salvagePassesACorruptBlockOfASegment() {
    continueAlone();
    appendEntries(LOG, 1);
    var fetches = messages.select(FetchChanges.class).drop();
    restart(backup1);
    waitUntil(() -> getConfiguration().findWitness(backup1.getId()) != null);
    runFor(ofSeconds(1));
    List<String> replicaRuns = listRuns(backup1);
    appendAndDamageFirstBlock(primary);
    listRuns(backup1).stream()
        .filter(run -> !replicaRuns.contains(run))
        .forEach(run -> backup1.getDisk().flipBit(run, /* bitIndex= */ 8_000));
    fetches.stopDropping();
    restart(backup2);

    salvageAsAdvised();
    runFor(ofSeconds(30));

    assertThat(getMembers()).hasSize(3);
    assertThat(readSurvivingNumbers(LOG)).hasSizeBetween(82 - MAX_ENTRIES_PER_BLOCK, 81);
  }

  /** The block may hold whole logs, trims, deletes and property updates. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void interruptedSalvageLosesOnlyTheBlockAndMembersAgree(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    continueAlone();
    writeRandomLogs(random);
    Map<String, LogState> states = new TreeMap<>();
    lastEntryNumbers
        .keySet()
        .forEach(log -> states.put(log, awaitResult(client.readLast(log, 0)).state()));
    for (int attempt = 0; !damageBlock(random, attempt); attempt++) {
      // The block had only obsolete changes, and was retired without a salvage.
      assertThat(attempt).isLessThan(MAX_RANDOM_ATTEMPTS);
      forEachSoleMember(() -> states.forEach(this::assertComplete));
      recoverCluster();
      continueAlone();
      wipe(backup1, backup2);
    }

    salvageAsAdvised();
    runFor(ofMillis(random.nextInt(seed % 2 == 0 ? 40 : 1_000)));
    powerOff(primary);
    restart(primary);
    runFor(ofSeconds(30));
    if (!getBlockedShards().isEmpty()) {
      salvageAsAdvised();
    }
    recoverCluster();

    long lostCount = 0;
    for (String log : states.keySet()) {
      LogState expected = states.get(log);
      assertThat(awaitSurvivingSlice(client.readLast(log, 0)).state())
          .isIn(expected, LogState.NEVER_WRITTEN);
      lostCount +=
          expected.lastEntryNumber()
              - expected.firstEntryNumber()
              + 1
              - readSurvivingNumbers(log).size();
    }
    assertThat(lostCount).isBetween(0L, (long) MAX_ENTRIES_PER_BLOCK);
    assertThat(getMembers().stream().map(this::describeLogs).distinct()).hasSize(1);
  }

  /**
   * Damages the sole member, starts the others, and returns whether the shard is blocked. Each
   * attempt adds a run with an obsolete witness segment, so all random attempts may miss the live
   * blocks. The attempt after them damages a live entry, which must block the shard.
   */
  private boolean damageBlock(SplittableRandom random, int attempt) {
    runFor(ofSeconds(5));
    if (attempt < MAX_RANDOM_ATTEMPTS) {
      damageRandomBlock(random);
    } else {
      damageLiveEntry();
    }
    restart(backup1, backup2);
    waitUntil(() -> !getBlockedShards().isEmpty() || getMembers().size() == 3);
    return !getBlockedShards().isEmpty();
  }

  private void damageRandomBlock(SplittableRandom random) {
    List<String> runs = listRuns(primary);
    String run = runs.get(random.nextInt(runs.size()));
    // The directory and the footer are in the last eighth.
    primary.getDisk().flipBit(run, random.nextLong(primary.getDisk().getFileSize(run) * 7));
  }

  /** Flips one bit that makes an entry unreadable in an image of the primary's disk. */
  private void damageLiveEntry() {
    for (String run : listRuns(primary)) {
      long endBitIndex = primary.getDisk().getFileSize(run) * 7;
      for (long bitIndex = 0; bitIndex < endBitIndex; bitIndex += ENTRY_BYTES * Byte.SIZE) {
        primary.getDisk().flipBit(run, bitIndex);
        Throwable failure = catchThrowable(() -> describeLogs(primary));
        if (failure != null) {
          assertThat(failure).hasStackTraceContaining("cannot read its disk");
          return;
        }
        primary.getDisk().flipBit(run, bitIndex);
      }
    }
    throw new AssertionError("No live entry is in runs=" + listRuns(primary));
  }

  private void assertComplete(String log, LogState expected) {
    LogSlice slice = awaitResult(client.read(log, expected.firstEntryNumber(), 1_000));
    assertThat(slice.state()).isEqualTo(expected);
    assertThat(slice.entries())
        .hasSize((int) (expected.lastEntryNumber() - expected.firstEntryNumber() + 1))
        .allSatisfy(entry -> assertThat(entry.data()).isEqualTo(createEntry(log, entry.number())));
  }

  private List<String> describeLogs(ClusterNode server) {
    DiskImage image = DiskImage.open(server).orElseThrow();
    assertThat(image.storage().getShards()).doesNotContain(Segment.getScratchKey(0));
    ShardStorage replica = image.openReplica(0);
    return lastEntryNumbers.keySet().stream()
        .map(LogName::of)
        .map(name -> replica.getLogState(name) + " " + decode(image.readEntries(replica, name)))
        .toList();
  }

  private void writeRandomLogs(SplittableRandom random) {
    int logCount = 1 + random.nextInt(40);
    for (int index = 0; index < 150; index++) {
      String log = "random/" + random.nextInt(logCount);
      long last = lastEntryNumbers.getOrDefault(log, 0L);
      switch (last == 0 ? -1 : random.nextInt(14)) {
        case 0 -> awaitResult(client.delete(log));
        case 1 -> awaitResult(client.trim(log, 1 + random.nextLong(last)));
        case 2 -> {
          LogProperties update = LogProperties.of(Map.of("key-" + index, "value"));
          awaitResult(client.appendBatchIf(log, WriteCondition.NONE, List.of(), update));
        }
        default -> appendEntries(log, 1);
      }
    }
  }

  private void continueAlone() {
    continueAloneOn(primary);
  }

  private void continueAloneOn(ClusterNode survivor) {
    listOtherServers(survivor).forEach(this::powerOff);
    waitForMembers(survivor);
  }

  private void continueAloneAndDamageFirstBlock() {
    continueAlone();
    appendAndDamageFirstBlock(primary);
  }

  private void salvageFirstBlockOf(ClusterNode member) {
    appendAndDamageFirstBlock(member);
    restart(primary, backup1, backup2);
    salvageAsAdvised();
  }

  private void appendAndDamageFirstBlock(ClusterNode member) {
    appendEntries(LOG, 80);
    runFor(ofSeconds(1));
    String firstRun =
        listRuns(member).stream().min(Comparator.comparingInt(String::length)).orElseThrow();
    member.getDisk().flipBit(firstRun, /* bitIndex= */ 1_000);
  }

  private void appendEntries(String log, int count) {
    for (int index = 0; index < count; index++) {
      awaitResult(client.append(log, createEntry(log, lastEntryNumbers.merge(log, 1L, Long::sum))));
    }
  }

  private List<Long> readSurvivingNumbers(String log) {
    List<Entry> entries = readSurvivingEntries(log);
    entries.forEach(entry -> assertThat(entry.data()).isEqualTo(createEntry(log, entry.number())));
    return entries.stream().map(Entry::number).toList();
  }

  private static byte[] createEntry(String log, long number) {
    return encode(
        log.equals(LOG) && number == 1
            ? "a"
            : Incompressible.createText(Objects.hash(log, number), ENTRY_BYTES));
  }
}
