package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.Retention;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.RecordingFeedSubscriber;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Forks that take one write for each entry. */
final class ForkScenarioTest extends ShardScenario {
  private static final String FORK = "fork";

  private final List<String> entries = new ArrayList<>(List.of("a"));
  private GemlogClient forker;

  @BeforeEach
  void fillSource() {
    for (String data : List.of("b", "c", "d", "e")) {
      append(data);
      entries.add(data);
    }
    SimulatedProcess process = simulation.addMachine("forker").startProcess();
    forker =
        GemlogClient.builder(cluster.getServerAddresses())
            .timeout(ofSeconds(5))
            .maxResultBytes(1)
            .build(process, process.getNetwork());
  }

  /** Leaves the entries 1 to 3 staged. */
  private void interruptFork() {
    var lastWrites =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork fork
                        && fork.firstEntryNumber() > 3)
            .drop();
    CompletableFuture<Acknowledgment> fork = forker.fork(LOG, FORK);
    waitUntil(fork::isCompletedExceptionally);
    assertThat(lastWrites.wasSent()).isTrue();
    lastWrites.stopDropping();
  }

  private List<String> readFork() {
    return decode(awaitResult(client.read(FORK, 1, 100)).entries());
  }

  @Test
  void stagedForkIsInvisibleAndContinuesAfterAFailover() {
    var subscriber = RecordingSubscriber.subscribe(client, FORK, 1);
    var feed = new RecordingFeedSubscriber(client, FeedRequest.ofPrefix(FORK));
    runFor(ofSeconds(1));
    interruptFork();
    failOver(backup1);
    assertThat(awaitResult(client.getState(FORK))).isEqualTo(LogState.NEVER_WRITTEN);
    assertThat(awaitResult(client.list(""))).containsExactly(LOG);
    assertFails(client.setRetention(FORK, Retention.ALL), ConflictException.class);
    assertThat(subscriber.entries).isEmpty();
    assertThat(feed.listLogs()).isEmpty();

    var writes =
        messages.select(Write.class).where(write -> write.operation().entries().count() > 0);
    Acknowledgment fork = awaitResult(forker.fork(LOG, FORK));
    assertThat(List.of(fork.firstEntryNumber(), fork.lastEntryNumber())).containsExactly(1L, 5L);
    assertThat(writes.getSent()).hasSize(3); // The conflict, and entries 4 and 5.
    assertThat(readFork()).isEqualTo(entries);
    assertThat(awaitResult(client.getState(FORK)).properties()).isEqualTo(LogProperties.EMPTY);
    runFor(ofSeconds(1));
    assertThat(decode(subscriber.entries)).isEqualTo(entries);
    assertThat(feed.pages.stream().flatMap(page -> page.changes().stream()))
        .containsExactly(new ChangedLog(FORK, 1, 5, 0, false));
  }

  @Test
  void plainAppendToAStagedForkReachesNoSubscriber() {
    var subscriber = RecordingSubscriber.subscribe(client, FORK, 4);
    var lastStagedWrites =
        messages
            .select(Write.class)
            .where(
                write ->
                    write.operation() instanceof WriteOperation.Fork fork
                        && fork.firstEntryNumber() == 3);
    runFor(ofSeconds(1));
    interruptFork();
    var staged = (WriteOperation.Fork) lastStagedWrites.getSent().getLast().operation();
    var isStaged =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER,
            WriteCondition.Existence.ANY,
            ForkProperties.toStagingUpdates(staged.stagedChecksum()));

    awaitResult(client.appendBatchIf(FORK, isStaged, List.of(encode("x")), LogProperties.EMPTY));
    runFor(ofSeconds(1));

    assertThat(subscriber.entries).isEmpty();
  }

  @Test
  void subscriberGetsAForkWhoseLastWriteHasNoEntry() {
    interruptFork();
    var subscriber = RecordingSubscriber.subscribe(client, FORK, 1);
    runFor(ofSeconds(1));
    awaitResult(forker.fork(LOG, FORK, LogCursor.ofEntryNumber(3)));
    waitUntil(() -> subscriber.entries.size() == 3);
  }

  @Test
  void concurrentEqualForksCreateOne() {
    var forks = List.of(forker.fork(LOG, FORK), forker.fork(LOG, FORK));
    waitUntil(() -> forks.stream().allMatch(CompletableFuture::isDone));
    assertThat(forks).filteredOn(CompletableFuture::isCompletedExceptionally).hasSize(1);
    assertThat(readFork()).isEqualTo(entries);
  }

  @Test
  void forkOfOtherEntriesDoesNotContinueAStagedOne() {
    interruptFork();
    awaitResult(
        client.appendBatch("other", List.of(encode("a"), encode("b"), encode("x"), encode("y"))));
    assertFails(forker.fork("other", FORK), ConflictException.class);
    awaitResult(forker.fork(LOG, FORK));
    assertThat(readFork()).isEqualTo(entries);
  }

  @Test
  void appendReplacesAStagedForkAndReusesNoNumber() {
    interruptFork();
    assertEntryNumber(client.append(FORK, encode("own")), 4);
    assertThat(readFork()).containsExactly("own");
    assertThat(awaitResult(client.getState(FORK)).properties()).isEqualTo(LogProperties.EMPTY);
    assertFails(forker.fork(LOG, FORK), ConflictException.class);
  }

  @Test
  void deletedNameAcceptsOnlyHigherNumbers() {
    awaitResult(client.appendBatch(FORK, List.of(encode("x"), encode("y"))));
    awaitResult(client.delete(FORK));
    assertFails(forker.fork(LOG, FORK), ConflictException.class);
    awaitResult(client.trim(LOG, 4));
    assertFails(forker.fork(LOG, FORK, LogCursor.ofEntryNumber(2)), TrimmedException.class);
    assertThat(awaitResult(forker.fork(LOG, FORK)).firstEntryNumber()).isEqualTo(4);
    assertThat(readFork()).containsExactly("d", "e");
  }

  @Test
  void forkOfATrimmedDocumentHasItsSnapshot() {
    awaitResult(client.putSnapshot(LOG, LogCursor.ofEntryNumber(4), encode("abcd")));
    awaitResult(client.trim(LOG, 3));
    assertThatThrownBy(() -> awaitResult(forker.fork(LOG, FORK, LogCursor.ofEntryNumber(3))))
        .hasMessageContaining("has no snapshot for its trimmed entries");
    awaitResult(forker.fork(LOG, FORK));
    assertThat(readFork()).containsExactly("c", "d", "e");
    assertThat(awaitResult(client.getSnapshot(FORK)).orElseThrow().data())
        .isEqualTo(encode("abcd"));
  }

  @Test
  void forkInheritsTheExpiryAndNoOtherProperty() {
    updateProperty(LifecycleProperties.TTL_SECONDS, "600");
    updateProperty("owner", "ada");
    updateProperty(LifecycleProperties.CLOSED, "true");
    awaitResult(forker.fork(LOG, FORK));
    assertThat(awaitResult(client.getState(FORK)).properties().values())
        .isEqualTo(Map.of(LifecycleProperties.TTL_SECONDS, "600"));
  }

  @Test
  void fencedNameNeedsItsEpoch() {
    long epoch = awaitResult(client.fence(FORK));
    assertFails(forker.fork(LOG, FORK), FencedException.class);
    awaitResult(forker.withWriterEpoch(epoch).fork(LOG, FORK));
    assertThat(readFork()).isEqualTo(entries);
  }

  @Test
  void appendCannotStageALog() {
    assertThatThrownBy(() -> updateProperty(ForkProperties.STAGED, "1"))
        .hasMessageContaining("only a fork changes property=");
  }

  @Test
  void deletedNameKeepsItsLinksOnEveryReplica() {
    LogProperties links =
        LogProperties.of(Map.of(ForkProperties.LINKED, "true", ForkProperties.FORKS, FORK));
    powerOff(backup2);
    awaitResult(client.deleteKeeping(LOG, WriteCondition.NONE, links));
    forEachSoleMember(
        () -> assertThat(awaitResult(client.getState(LOG)).properties()).isEqualTo(links));
    awaitResult(client.delete(LOG));
    assertThat(awaitResult(client.getState(LOG))).isEqualTo(LogState.ofDeleted(5));
  }
}
