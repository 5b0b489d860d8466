package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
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
  @ExpectedToFail(
      value = "a receipt does not record the copy count of its commit",
      withExceptions = LowCopyCountError.class)
  void retryOfAWriteThatThePreviousPrimaryCommittedReportsThreeCopies() {
    addWitness();
    var append = appendWithLostResponse();
    replacePrimary();

    int copyCount = awaitRetry(append).copyCount();
    if (copyCount == 2) {
      throw new LowCopyCountError();
    }
    assertThat(copyCount).isEqualTo(3);
  }

  /** Tells the open bug from a failure of the setup. */
  private static final class LowCopyCountError extends AssertionError {
    private static final long serialVersionUID = 1;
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
    network.resetConnections(caller.machine(), primary.getMachine());
    return awaitResult(append);
  }
}
