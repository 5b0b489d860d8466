package io.gemlog.verification.scenario.membership;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.Change;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The shard has had two copies, and has regained the third as a witness. */
final class RetryCopyCountScenarioTest extends ShardScenario {
  private final ClusterNode spare = listSpareServers().getFirst();

  RetryCopyCountScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @BeforeEach
  void continueOnTwoCopies() {
    powerOff(spare);
    removeBackup2();
    assertThat(append("b").copyCount()).isEqualTo(2);
  }

  @Test
  void retryOfALaterWriteReportsThreeCopies() {
    addWitness();

    assertThat(awaitRetry(appendWithLostResponse())).isEqualTo(new Acknowledgment(3, 3, 3));
  }

  @Test
  void retryOfAnEarlierWriteReportsTwoCopies() {
    var append = appendWithLostResponse();
    addWitness();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 2));
  }

  @Test
  void retryOfAWriteThatTheNextPrimaryCommitsReportsThreeCopies() {
    addWitness();
    var acknowledgments = messages.select(Acknowledge.class).to(primary).drop();
    var append = client.append(LOG, encode("c"));
    waitUntil(acknowledgments::wasSent);
    replacePrimary();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 3));
  }

  @Test
  void retryOfAWriteThatThePreviousPrimaryCommittedReportsThreeCopies() {
    addWitness();
    var append = appendWithLostResponse();
    replacePrimary();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 3));
  }

  @Test
  void retryOfAnEarlierWriteReportsTwoCopiesAtTheNextPrimary() {
    var append = appendWithLostResponse();
    addWitness();
    replacePrimary();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 2));
  }

  @Test
  void retryOfAWriteThatWasPendingWhenTheWitnessArrivedReportsThreeCopies() {
    var responses = messages.select(WriteResult.class).drop();
    var acknowledgments = messages.select(Acknowledge.class).from(backup1).drop();
    var append = client.append(LOG, encode("c"));
    waitUntil(acknowledgments::wasSent);
    addWitness();
    acknowledgments.stopDropping();
    waitUntil(responses::wasSent);
    runFor(ofMillis(300));
    replacePrimary();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 3));
  }

  @Test
  void retryOfAWriteThatWasPendingWhenTheWitnessFailedReportsTwoCopies() {
    addWitness();
    powerOff(spare);
    var append = appendWithLostResponse();
    addWitness();
    replacePrimary();

    assertThat(awaitRetry(append)).isEqualTo(new Acknowledgment(3, 3, 2));
  }

  @Test
  void retriesReportTheCountsOfTheFirstResponsesUnderLoad() {
    var responses = messages.select(WriteResult.class).drop();
    Map<Long, CompletableFuture<Acknowledgment>> appends = new TreeMap<>();
    restart(spare);
    for (long number = 3; number < 40; number++) {
      appends.put(number, client.append(LOG, encode("c")));
      runFor(ofMillis(10));
      if (number == 30) {
        assertThat(getConfiguration().getCopyCount()).isEqualTo(3);
        powerOff(spare);
      }
    }
    waitUntil(responses.where(result -> result.lastEntryNumber() == 39)::wasSent);
    Map<Long, Integer> firstCounts = new TreeMap<>();
    responses
        .getSent()
        .forEach(result -> firstCounts.putIfAbsent(result.lastEntryNumber(), result.copyCount()));
    assertThat(firstCounts).hasSameSizeAs(appends).containsValues(2, 3);
    addWitness();
    replacePrimary();

    appends.forEach(
        (number, append) ->
            assertThat(awaitRetry(append).copyCount()).isEqualTo(firstCounts.get(number)));
  }

  @Test
  void firstResponseAfterAChangeDoesNotReportTheCountOfALaterCommit() {
    addWitness();
    assertThat(append("c").copyCount()).isEqualTo(3);
    powerOff(spare);
    waitUntil(() -> getConfiguration().getCopyCount() == 2);
    runFor(ofMillis(100));
    var counts =
        messages
            .select(Replicate.class)
            .where(message -> message.record().change() instanceof Change.CopyCount)
            .drop();
    var append = client.append(LOG, encode("d"));
    waitUntil(counts::wasSent);
    addWitness();
    counts.stopDropping();
    network.resetConnections(primary.getMachine(), backup1.getMachine());
    network.resetConnections(primary.getMachine(), spare.getMachine());

    assertThat(awaitResult(append)).isEqualTo(new Acknowledgment(4, 4, 2));
  }

  @Test
  void retryAfterARestartOfBothMembersReportsThreeCopies() {
    addWitness();
    var append = appendWithLostResponse();
    messages.select(RequestStream.class).drop();
    crash(primary);
    crash(backup1);
    restart(primary, backup1);
    waitUntil(
        () -> getConfiguration().members().size() == 1 && getConfiguration().getCopyCount() == 3);

    assertThat(awaitRetry(append).copyCount()).isEqualTo(3);
  }

  @Test
  @ExpectedToFail(
      value = "a restarted stream names the commit point before the record of the count",
      withExceptions = OpenBugError.class)
  void retryReportsThreeCopiesIfTheNextPrimaryMissedTheChangeOfTheCount() {
    var responses = messages.select(WriteResult.class).drop();
    var acknowledgments = messages.select(Acknowledge.class).from(backup1).drop();
    var append = client.append(LOG, encode("c"));
    waitUntil(acknowledgments::wasSent);
    addWitness();
    messages
        .select(Replicate.class)
        .from(primary)
        .where(message -> message.record().change() instanceof Change.CopyCount)
        .drop();
    messages.select(Commit.class).from(primary).drop();
    acknowledgments.stopDropping();
    waitUntil(responses::wasSent);
    assertThat(responses.getSent().getFirst().copyCount()).isEqualTo(3);
    var restarts = messages.select(StartStream.class).from(primary).to(backup1);
    network.resetConnections(primary.getMachine(), backup1.getMachine());
    waitUntil(restarts::wasSent);
    runFor(ofMillis(10));
    replacePrimary();

    Acknowledgment retry = awaitRetry(append);

    assertThat(retry).isIn(new Acknowledgment(3, 3, 2), new Acknowledgment(3, 3, 3));
    checkOpenBug(() -> assertThat(retry.copyCount()).isEqualTo(3));
  }

  private void addWitness() {
    restart(spare);
    waitUntil(() -> getConfiguration().getCopyCount() == 3);
    runFor(ofMillis(100));
  }

  /** The returning backup becomes a witness, so the shard stays below full strength. */
  private void replacePrimary() {
    messages.select(RequestStream.class).drop();
    restart(backup2);
    runFor(ofSeconds(1));
    powerOff(primary);
    waitForMembers(backup1);
  }

  private CompletableFuture<Acknowledgment> appendWithLostResponse() {
    var responses = messages.select(WriteResult.class).drop();
    var append = client.append(LOG, encode("c"));
    waitUntil(responses::wasSent);
    runFor(ofMillis(300));
    return append;
  }

  private Acknowledgment awaitRetry(CompletableFuture<Acknowledgment> append) {
    messages.stopDropping();
    for (ClusterNode server : cluster.getServers()) {
      network.resetConnections(caller.machine(), server.getMachine());
    }
    return awaitResult(append);
  }
}
