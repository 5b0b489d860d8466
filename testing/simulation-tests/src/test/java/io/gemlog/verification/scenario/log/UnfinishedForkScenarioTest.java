package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Failures;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.simulation.FileSearch;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Forks of the entries "a" to "d" that take one write for each, and lose their last one. */
final class UnfinishedForkScenarioTest extends ShardScenario {
  private static final String FORK = "fork";

  private final SimulatedMachine forkerMachine = simulation.addMachine("forker");
  private GemlogClient forker;

  @BeforeEach
  void fillSource() {
    List.of("b", "c", "d").forEach(this::append);
    SimulatedProcess process = forkerMachine.startProcess();
    forker =
        GemlogClient.builder(cluster.getServerAddresses())
            .timeout(ofSeconds(5))
            .maxResultBytes(1)
            .build(process, process.getNetwork());
  }

  private void interruptForks(String source, List<String> targets) {
    var publications =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork fork
                        && fork.stagedChecksum().isEmpty())
            .drop();
    var forks = targets.stream().map(target -> forker.fork(source, target)).toList();
    waitUntil(() -> forks.stream().allMatch(CompletableFuture::isCompletedExceptionally));
    assertThat(publications.wasSent()).isTrue();
    publications.stopDropping();
  }

  private void interruptFork() {
    interruptForks(LOG, List.of(FORK));
  }

  private List<String> readFork() {
    return decode(awaitResult(client.read(FORK, 1, 100)).entries());
  }

  private LogStart readStart() {
    return LogStart.of(awaitResult(client.getState(FORK, LogStart.ALL_KEYS)));
  }

  /** Every such record of one size has the same CRC32C. */
  private static byte[] createChecksummedRecord(int value) {
    ByteBuffer record = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putInt(value);
    var checksum = new CRC32C();
    checksum.update(record.array(), 0, 4);
    return record.putInt((int) checksum.getValue()).array();
  }

  @Test
  void writesThatCreateNothingKeepTheCopy() {
    interruptFork();
    assertFails(
        client.putSnapshot(FORK, LogCursor.ofEntryNumber(1), encode("s")), ConflictException.class);
    assertFails(
        client.discardSnapshotIf(FORK, WriteCondition.NONE, SnapshotId.ofName("v")),
        ConflictException.class);
    var forbidden =
        client.appendBatchIf(
            FORK,
            WriteCondition.NONE,
            List.of(),
            LogProperties.of(Map.of(ForkProperties.STAGED, "1")));
    waitUntil(forbidden::isCompletedExceptionally);
    awaitResult(client.trim(FORK, 3));
    long epoch = awaitResult(client.fence(FORK));

    awaitResult(forker.withWriterEpoch(epoch).fork(LOG, FORK));
    assertThat(readFork()).containsExactly("a", "b", "c", "d");
  }

  @Test
  void writerThatSawTheAbsentNameCreatesItsLog() {
    interruptFork();
    assertWriterCreatesLog();
  }

  @Test
  void expiredCopyIsNoDelete() {
    var writes = messages.select(Write.class);
    interruptFork();
    // The condition of the lost write reaches the staged log, whose TTL is a day.
    WriteCondition staged = writes.getSent().getLast().condition();
    awaitResult(
        client.appendBatchIf(
            FORK,
            staged,
            List.of(),
            LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "1"))));
    runFor(ofSeconds(5));
    assertThat(wasLogged("Deleting the expired log")).isTrue();
    assertThat(awaitResult(client.getState(FORK))).isEqualTo(LogState.NEVER_WRITTEN);
    failOver(backup1);
    assertWriterCreatesLog();
  }

  @Test
  @ExpectedToFail(
      value = "a name never reuses the entry numbers of a discarded copy",
      withExceptions = OpenBugError.class)
  void deletedCopyCanBeRepeated() {
    interruptFork();
    awaitResult(client.delete(FORK));
    Throwable failure = awaitResult(forker.fork(LOG, FORK).handle((_, cause) -> cause));
    if (failure != null) {
      assertThat(Failures.unwrapFailure(failure))
          .isInstanceOf(ConflictException.class)
          .hasMessageContaining("has used entry numbers through 3");
    }
    OpenBugError.checkOpenBug(() -> assertThat(failure).isNull());
    assertThat(readFork()).containsExactly("a", "b", "c", "d");
  }

  private CompletableFuture<?> startErasure() {
    return cluster.getAdmin().eraseRemovedData(List.of(1, 2, 3), ofSeconds(60));
  }

  private boolean isStored(String text) {
    return cluster.getServers().stream()
        .anyMatch(server -> !FileSearch.findFilesWith(server.getMachine(), text).isEmpty());
  }

  private void createSecretLog() {
    for (int count = 0; count < 4; count++) {
      awaitResult(client.append("private", encode("confidential text")));
    }
  }

  @Test
  void forkOfADeletedSourceLeavesNothingToAnErasure() {
    createSecretLog();
    var thirdReads =
        messages.select(Read.class).where(read -> read.range().fromEntryNumber() == 3).drop();
    var fork = forker.withTimeout(ofSeconds(30)).fork("private", FORK);
    waitUntil(thirdReads::wasSent);
    awaitResult(client.delete("private"));
    var erasure = startErasure();
    runFor(ofSeconds(1));

    thirdReads.stopDropping();
    network.resetConnections(forkerMachine, primary.getMachine());

    assertThatThrownBy(() -> awaitResult(fork)).hasCauseInstanceOf(DeletedException.class);
    awaitResult(erasure);
    assertThat(isStored("confidential text")).isFalse();
    assertThat(awaitResult(client.getState(FORK))).isEqualTo(LogState.NEVER_WRITTEN);
  }

  @Test
  void erasureNamesAnAbandonedCopy() {
    createSecretLog();
    interruptForks("private", List.of(FORK));
    awaitResult(client.delete("private"));

    assertThatThrownBy(() -> awaitResult(startErasure())).hasMessageContaining("[" + FORK + "]");

    awaitResult(client.delete(FORK));
    awaitResult(startErasure());
    assertThat(isStored("confidential text")).isFalse();
  }

  private void assertWriterCreatesLog() {
    var unwritten = WriteCondition.ofLastEntryNumber(0).withIdentity(LogIdentity.ofCreatedAfter(0));
    assertEntryNumber(
        client.appendBatchIf(FORK, unwritten, List.of(encode("own")), LogProperties.EMPTY), 4);
    forEachSoleMember(
        () -> {
          assertThat(awaitResult(client.getState(FORK)))
              .isEqualTo(new LogState(true, 4, 4, LogProperties.EMPTY));
          assertThat(readStart()).isEqualTo(LogStart.START);
        });
  }

  @Test
  void snapshotOfTheCopyIsInvisibleAndGoesWithIt() {
    awaitResult(client.putSnapshot(LOG, LogCursor.ofEntryNumber(2), encode("ab")));
    awaitResult(client.trim(LOG, 3));
    interruptFork();
    assertThat(awaitResult(client.getSnapshot(FORK))).isEmpty();
    awaitResult(client.append(FORK, encode("own")));
    assertThat(awaitResult(client.getSnapshot(FORK))).isEmpty();
  }

  @Test
  void copyContinuesAfterATrimOfItsSource() {
    interruptFork();
    awaitResult(client.trim(LOG, 2));
    awaitResult(forker.fork(LOG, FORK));
    assertThat(readFork()).containsExactly("b", "c", "d");
    assertThat(readStart()).isEqualTo(LogStart.TRIMMED);
  }

  @Test
  void copyRestartsAfterATrimOfAllThatItHas() {
    interruptFork();
    append("e");
    awaitResult(client.trim(LOG, 4));
    awaitResult(forker.fork(LOG, FORK));
    assertThat(readFork()).containsExactly("d", "e");
  }

  @Test
  void copyOfAnotherSourceWithEqualChecksumsIsNotContinued() {
    awaitResult(
        client.appendBatch("x", List.of(createChecksummedRecord(1), createChecksummedRecord(2))));
    awaitResult(
        client.appendBatch("y", List.of(createChecksummedRecord(3), createChecksummedRecord(4))));
    interruptForks("x", List.of(FORK));
    assertFails(forker.fork("y", FORK), ConflictException.class);
  }

  @Test
  void snapshotWithAnEqualChecksumIsNoRepetition() {
    LogCursor at = LogCursor.ofEntryNumber(1);
    var puts =
        IntStream.of(1, 1, 2)
            .mapToObj(
                value -> client.putNamedSnapshot(LOG, "v", at, createChecksummedRecord(value)))
            .toList();
    awaitResult(puts.get(1));
    assertFails(puts.get(2), ConflictException.class);
    failOver(backup1);
    awaitResult(client.putNamedSnapshot(LOG, "v", at, createChecksummedRecord(1)));
    assertFails(
        client.putNamedSnapshot(LOG, "v", at, createChecksummedRecord(2)), ConflictException.class);
  }

  @Test
  void feedReportsTheDeleteBeforeTheCopy() {
    awaitResult(client.appendBatch(FORK, List.of()));
    FeedPage before = awaitResult(client.readChanges(FeedRequest.ofPrefix(FORK)));
    awaitResult(client.delete(FORK));
    interruptFork();
    FeedPage after =
        awaitResult(client.readChanges(FeedRequest.ofPrefix(FORK).withCursor(before.cursor())));
    assertThat(after.changes()).containsExactly(new ChangedLog(FORK, 1, 0, 0, true));
  }

  @Test
  void listingPassesMoreCopiesThanOnePageHolds() {
    interruptForks(LOG, IntStream.range(0, 2100).mapToObj(index -> "copy/" + index).toList());
    assertThat(awaitResult(client.listPage("", "", 10)).names()).containsExactly(LOG);
  }

  @Test
  void salvageDoesNotPublishTheCopy() {
    interruptFork();
    runFor(ofSeconds(1));
    powerOff(backup1, backup2);
    waitForMembers(primary);
    append("lost");
    wipe(primary);
    restart(primary, backup1, backup2);
    salvageAsAdvised();
    LogSlice sealed = awaitSurvivingSlice(client.read(FORK, 1, 10));
    assertThat(sealed.state().exists()).isFalse();
    assertThat(sealed.entries()).isEmpty();
    acceptLoss();
    assertThat(awaitResult(client.list(""))).containsExactly(LOG);
    awaitResult(client.append(FORK, encode("own")));
    assertThat(readFork()).containsExactly("own");
  }
}
