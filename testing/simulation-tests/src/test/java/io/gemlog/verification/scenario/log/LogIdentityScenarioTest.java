package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No cursor or subscription continues in a recreated log, or in a replaced history. */
final class LogIdentityScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> nodes = cluster.getNodes();

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void caughtUpSubscriberLearnsOfADelete(long fromEntryNumber, boolean disconnected) {
    Caller observer = connectToPrimary();
    var subscriber = RecordingSubscriber.subscribe(observer.client(), LOG, fromEntryNumber);
    runFor(ofSeconds(1));
    if (disconnected) {
      network.partition(List.of(observer.machine()));
      failOver(backup1);
    }

    awaitResult(client.delete(LOG));
    if (disconnected) {
      append("recreated");
      network.healAllLinks();
    }

    assertFails(subscriber.completion, DeletedException.class);
    assertThat(decode(subscriber.entries)).doesNotContain("recreated");
  }

  @Test
  void subscribersAtTheBackupsLearnOfADelete() {
    var redirections =
        messages.select(Refusal.class).where(sent -> sent.code() == RefusalCode.USE_BACKUP);
    List<RecordingSubscriber> subscribers = new ArrayList<>();
    for (int clientIndex = 0; clientIndex < 8; clientIndex++) {
      GemlogClient observer = connectToPrimary().client();
      for (int index = 0; index < 100; index++) {
        subscribers.add(RecordingSubscriber.subscribe(observer, LOG, 1 + index % 2));
      }
    }
    runFor(ofSeconds(1));
    assertThat(redirections.wasSent()).isTrue();

    awaitResult(client.delete(LOG));

    subscribers.forEach(subscriber -> assertFails(subscriber.completion, DeletedException.class));
  }

  @Test
  void subscriberOfADeletedNameFollowsTheNextLog() {
    awaitResult(client.delete(LOG));
    var subscriber = RecordingSubscriber.subscribe(client, LOG, 2);
    runFor(ofSeconds(1));
    failOver(backup1);

    append("b");

    waitUntil(() -> subscriber.entries.size() == 1);
    assertThat(subscriber.completion).isNotDone();
  }

  @Test
  void cursorAtTheEndOfADeletedLogIsNotTheStartOfItsSuccessor() {
    LogCursor end = awaitResult(client.read(LOG, 1, 1)).getCursor();
    awaitResult(client.delete(LOG));
    LogCursor start =
        awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), LogProperties.EMPTY))
            .cursor();

    assertThat(start.entryNumber()).isEqualTo(end.entryNumber());
    assertFails(appendAt(client, end), ConflictException.class);
    assertFails(client.verifyCursor(LOG, end), DeletedException.class);
    assertFails(subscribeAfter(client, end).completion, DeletedException.class);
    var subscriber = subscribeAfter(client, start);
    assertEntryNumber(appendAt(client, start), 2);
    waitUntil(() -> subscriber.entries.size() == 1);
  }

  @Test
  void subscriptionAfterACursorOutlastsTheTimeout() {
    LogCursor cursor = append("b").cursor();
    append("c");
    powerOff(primary, backup1, backup2);

    var subscriber = subscribeAfter(client.withTimeout(Duration.ofSeconds(1)), cursor);
    runFor(Duration.ofSeconds(5));
    recoverCluster();

    waitUntil(() -> !subscriber.entries.isEmpty() || subscriber.completion.isDone());
    assertThat(decode(subscriber.entries)).containsExactly("c");
  }

  @Test
  void createdAfterSurvivesATrimACompactionAndACatchUp() {
    powerOff(backup2);
    awaitResult(client.delete(LOG));
    List.of("b", "c", "d").forEach(this::append);
    awaitResult(client.trim(LOG, 4));
    eraseTrimmedEntries(primary, backup1);

    forEachSoleMember(
        () -> assertThat(awaitResult(client.getState(LOG)).createdAfter()).isEqualTo(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void cursorBeyondRestoredDisksIsRefused(int rewrittenCount) {
    LogCursor kept = append("b").cursor();
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    LogCursor lost = append("lost").cursor();
    restartOnDisks(nodes, oldDisks);
    GemlogClient restarted = createCaller(cluster.getServerAddresses()).client();
    for (int index = 0; index < rewrittenCount; index++) {
      awaitResult(restarted.append(LOG, encode("other")));
    }

    assertHistoryChanged(restarted.verifyCursor(LOG, lost));
    assertHistoryChanged(subscribeAfter(restarted, lost).completion);
    assertFails(appendAt(restarted, lost), ConflictException.class);
    assertThat(awaitResult(restarted.verifyCursor(LOG, kept)).entryNumber()).isEqualTo(2);
  }

  @Test
  void cursorIsJudgedAfterMoreRecoveriesThanTheViewLists() {
    LogCursor kept = append("b").cursor();
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    LogCursor lost = append("lost").cursor();
    restartOnDisks(nodes, oldDisks);
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      stopAndCopyDisks(nodes);
      startNodes(nodes);
    }
    GemlogClient restarted = createCaller(cluster.getServerAddresses()).client();
    awaitResult(restarted.append(LOG, encode("other")));

    assertThat(awaitResult(restarted.verifyCursor(LOG, kept)).entryNumber()).isEqualTo(2);
    assertHistoryChanged(restarted.verifyCursor(LOG, lost));
  }

  @Test
  void cursorOfAReplacedEntryIsRefusedAfterItsSuccessorIsTrimmed() {
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    LogCursor lost = append("lost").cursor();
    restartOnDisks(nodes, oldDisks);
    client = createCaller(cluster.getServerAddresses()).client();
    append("other");
    awaitResult(client.trim(LOG, 3));

    assertHistoryChanged(client.verifyCursor(LOG, lost));
    eraseTrimmedEntries(primary, backup1, backup2);
    assertHistoryChanged(client.verifyCursor(LOG, lost));
  }

  @Test
  void cursorContinuesAfterRecoveriesAndATrimUpToIt() {
    List<LogCursor> cursors = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      cursors.add(append("b").cursor());
      stopAndCopyDisks(nodes);
      startNodes(nodes);
    }
    assertThat(cursors).extracting(cursor -> cursor.identity().branchId()).doesNotHaveDuplicates();
    LogCursor end = cursors.getLast();

    assertEntryNumber(appendAt(client, awaitResult(client.verifyCursor(LOG, end))), 5);
    for (LogCursor cursor : cursors) {
      awaitResult(client.verifyCursor(LOG, cursor));
      awaitResult(client.trim(LOG, cursor.entryNumber() + 1));
      awaitResult(client.verifyCursor(LOG, cursor));
    }
    assertFails(client.verifyCursor(LOG, cursors.getFirst()), TrimmedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorAtErasedTrimIsVerifiedAfterRestart(boolean lostByRollback) {
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    LogCursor cursor = append("b").cursor();
    var newDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    restartOnDisks(nodes, lostByRollback ? oldDisks : newDisks);
    GemlogClient restarted = createCaller(cluster.getServerAddresses()).client();
    awaitResult(restarted.append(LOG, encode("c")));
    awaitResult(restarted.append(LOG, encode("d")));
    awaitResult(restarted.trim(LOG, 3));
    eraseTrimmedEntries(primary, backup1, backup2);

    if (lostByRollback) {
      assertHistoryChanged(restarted.verifyCursor(LOG, cursor));
    } else {
      assertThat(awaitResult(restarted.verifyCursor(LOG, cursor)).entryNumber()).isEqualTo(2);
    }
  }

  private void eraseTrimmedEntries(ClusterNode... servers) {
    List<Integer> serverIds = Stream.of(servers).map(ClusterNode::getId).toList();
    awaitResult(cluster.getAdmin().eraseRemovedData(serverIds, ofSeconds(30)));
  }

  private static CompletableFuture<Acknowledgment> appendAt(GemlogClient writer, LogCursor cursor) {
    return writer.appendBatchIf(
        LOG, WriteCondition.ofCursor(cursor), List.of(encode("x")), LogProperties.EMPTY);
  }

  private static RecordingSubscriber subscribeAfter(GemlogClient reader, LogCursor cursor) {
    RecordingSubscriber subscriber = new RecordingSubscriber();
    reader.subscribeAfter(LOG, cursor).subscribe(subscriber);
    return subscriber;
  }

  private void assertHistoryChanged(CompletableFuture<?> future) {
    assertThatThrownBy(() -> awaitResult(future))
        .cause()
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejection ->
                assertThat(rejection.getReason())
                    .isEqualTo(RejectedException.Reason.HISTORY_CHANGED));
  }
}
