package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogException;
import io.gemlog.client.IncompleteListingException;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What clients see after a salvage of a log that had four entries, of which one has survived. */
final class SealedLogScenarioTest extends ShardScenario {
  private static final String LOST_LOG = "lost-log";
  private static final long LAST_ISSUED_NUMBER = 4;

  private final RecordingSubscriber earlySubscriber = RecordingSubscriber.subscribe(client, LOG, 1);

  @BeforeEach
  void loseThreeEntries() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    List.of("b", "c", "d").forEach(this::append);
    awaitResult(client.append(LOST_LOG, encode("x")));
    assertThat(earlySubscriber.entries).hasSize(4);
    wipe(primary);
    restart(primary, backup1, backup2);
    salvageAsAdvised();
  }

  @Test
  void noReadReportsAnEnd() {
    for (String log : List.of(LOG, LOST_LOG)) {
      assertSealed(client.getLastEntryNumber(log));
      assertSealed(client.getState(log));
      assertSealed(client.read(log, 1, 10));
      assertSealed(client.read(log, 3, 10));
      assertSealed(client.readLast(log, 1));
    }
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");
  }

  @Test
  void listingIsIncompleteUntilTheLossIsAccepted() {
    var listing = client.list("");
    assertSealed(listing);
    assertThat(((IncompleteListingException) listing.exceptionNow()).getSurvivingPage().names())
        .containsExactly(LOG);
    assertSealed(client.listPage(LOST_LOG, "", 10));

    acceptLoss();

    assertThat(awaitResult(client.list(""))).containsExactly(LOG);
  }

  @Test
  void subscriptionsFailAfterTheSurvivingEntries() {
    RecordingSubscriber lateSubscriber = RecordingSubscriber.subscribe(client, LOG, 1);

    assertSealed(earlySubscriber.completion);
    assertSealed(lateSubscriber.completion);
    assertThat(decode(lateSubscriber.entries)).containsExactly("a");
  }

  @Test
  void everyWriteOfAPipelineIsRejectedAsSealed() {
    waitForNewPrimary();
    var writes =
        List.of(
            client.append(LOG, encode("n")),
            client.appendIf(LOG, 1, encode("o")),
            client.append(LOST_LOG, encode("p")),
            client.trim(LOG, 2),
            client.delete(LOG));

    writes.forEach(this::assertSealed);
  }

  @Test
  void deepPipelineFromADistantClientIsRejectedBeforeItsTimeout() {
    waitForNewPrimary();
    cluster
        .getServers()
        .forEach(
            server -> network.setExtraDelay(server.getMachine(), caller.machine(), ofMillis(50)));

    var appends = IntStream.range(0, 1_000).mapToObj(_ -> client.append(LOG, encode("n"))).toList();

    appends.forEach(this::assertSealed);
  }

  @Test
  void acceptedLossReturnsNamesToServiceWithNewNumbers() {
    acceptLoss();

    assertFails(client.appendIf(LOST_LOG, 1, encode("stale")), ConflictException.class);
    assertThat(awaitResult(client.append(LOST_LOG, encode("y"))).firstEntryNumber())
        .isGreaterThan(1);
    assertFails(
        RecordingSubscriber.subscribe(client, LOST_LOG, 2).completion, GemlogException.class);
    assertThat(awaitResult(client.append("unused", encode("z"))).copyCount()).isEqualTo(3);
  }

  @Test
  void subscriptionTestsItsConditionAgainstTheReportedStateOfAReopenedName() {
    acceptLoss();
    long last = awaitResult(client.getLastEntryNumber(LOST_LOG));
    RecordingSubscriber current = new RecordingSubscriber();
    RecordingSubscriber stale = new RecordingSubscriber();

    client
        .subscribeWhile(LOST_LOG, last + 1, WriteCondition.ofLastEntryNumber(last))
        .subscribe(current);
    client.subscribeWhile(LOST_LOG, last + 1, WriteCondition.ofLastEntryNumber(0)).subscribe(stale);
    runFor(ofMillis(500));

    assertThat(current.completion).isNotDone();
    assertFails(stale.completion, ConflictException.class);
  }

  @Test
  void survivingLogStaysSealedUntilItIsDeleted() {
    acceptLoss();
    waitForNewPrimary();
    assertSealed(client.append(LOG, encode("refused")));
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");

    awaitResult(client.delete(LOG));

    for (long number = 1; number <= LAST_ISSUED_NUMBER; number++) {
      assertFails(client.appendIf(LOG, number, encode("stale")), ConflictException.class);
      assertFails(
          RecordingSubscriber.subscribe(client, LOG, number + 1).completion, GemlogException.class);
    }
    assertThat(append("n").firstEntryNumber()).isGreaterThan(LAST_ISSUED_NUMBER);
    forEachSoleMember(
        () ->
            assertThat(decode(awaitResult(client.readLast(LOG, 9)).entries()))
                .containsExactly("n"));
  }

  @Test
  void secondLossReusesNoNumberOfTheReopenedName() {
    acceptLoss();
    powerOff(backup1, backup2);
    waitForMembers(primary);
    long lostNumber = awaitResult(client.append(LOST_LOG, encode("y"))).lastEntryNumber();
    wipe(primary);
    restart(primary, backup1, backup2);
    salvageAsAdvised();
    assertSealed(client.getState(LOST_LOG));

    acceptLoss();

    assertThat(awaitResult(client.append(LOST_LOG, encode("z"))).firstEntryNumber())
        .isGreaterThan(lostNumber);
  }

  /** A write on the connection to the primary that lost power would rightly end as unknown. */
  private void waitForNewPrimary() {
    assertSealed(client.getState(LOG));
  }
}
