package io.gemlog.verification.scenario.rollback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import io.gemlog.verification.scenario.RecordingSubscriber;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The whole cluster loses entries that a running client has seen. */
final class ReplacedHistoryScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> nodes = cluster.getNodes();
  private final RecordingSubscriber subscriber = RecordingSubscriber.subscribe(client, LOG, 1);

  @Test
  void clientRefusesARecreatedCluster() {
    appendAndDisconnect();
    restartOnEmptyDisks(nodes);
    awaitResult(cluster.getAdmin().bootstrap(1, 3));
    awaitResult(createCaller(cluster.getServerAddresses()).client().append(LOG, encode("x")));

    assertClientRefuses("the cluster was recreated");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 1", "1, 3", "1, 10", "1, 20"})
  void clientRefusesARolledBackCluster(int startCountBefore, int startCountAfter) {
    var oldDisks = stopAndCopyDisks(nodes);
    restartCluster(startCountBefore);
    appendAndDisconnect();
    restartOnDisks(nodes, oldDisks);
    restartCluster(startCountAfter - 1);

    assertClientRefuses("the cluster was rolled back");
  }

  @Test
  void clientRefusesCopiesOfRunningNodesWithTheSameView() {
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    appendAndDisconnect();
    restartOnDisks(nodes, oldDisks);

    assertClientRefuses("the cluster was rolled back");
  }

  @ParameterizedTest
  @ValueSource(strings = {"acknowledgment", "conflict", "state", "delivery"})
  void oneResponseIsEvidenceOfARollback(String responseKind) {
    Caller observer = connectToPrimary();
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    GemlogClient writer = responseKind.equals("acknowledgment") ? observer.client() : client;
    assertEntryNumber(writer.append(LOG, encode("b")), 2);
    switch (responseKind) {
      case "conflict" ->
          assertFails(observer.client().appendIf(LOG, 1, encode("n")), ConflictException.class);
      case "state" -> awaitResult(observer.client().getLastEntryNumber(LOG));
      case "delivery" -> {
        List<Entry> entries = RecordingSubscriber.subscribe(observer.client(), LOG, 2).entries;
        waitUntil(() -> !entries.isEmpty());
      }
      default -> {}
    }
    network.partition(List.of(observer.machine()));
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(nodes, oldDisks);
    assertEntryNumber(
        createCaller(cluster.getServerAddresses()).client().append(LOG, encode("y")), 2);
    network.healAllLinks();

    assertIncompatible(observer.client().appendIf(LOG, 2, encode("stale")), "shard=0 may lack");
  }

  @Test
  void disconnectedClientContinuesAfterACrashLoop() {
    appendAndDisconnect();
    restartCluster(40);
    network.healAllLinks();

    assertEntryNumber(client.appendIf(LOG, 2, encode("c")), 3);
  }

  @Test
  void idleClientContinuesAfterMoreRecoveriesThanTheViewLists() {
    restartCluster(RecoveryHistory.getMaxLength(1) + 2);

    assertThat(getConfiguration().recoveries().lineage().ancestors())
        .noneMatch(ancestor -> ancestor.branchId() == 0);
    assertEntryNumber(client.appendIf(LOG, 1, encode("b")), 2);
  }

  @Test
  void disconnectedClientContinuesAfterMoreRecoveriesThanTheViewLists() {
    appendAndDisconnect();
    restartCluster(RecoveryHistory.getMaxLength(1) + 2);
    network.healAllLinks();

    assertEntryNumber(client.appendIf(LOG, 2, encode("c")), 3);
    waitUntil(() -> subscriber.entries.size() == 3);
  }

  @Test
  void clientRefusesARollbackThatPrecedesTheRecoveriesInTheView() {
    var oldDisks = stopAndCopyDisks(nodes);
    restartCluster(1);
    appendAndDisconnect();
    restartOnDisks(nodes, oldDisks);
    restartCluster(RecoveryHistory.getMaxLength(1) + 2);

    assertClientRefuses("the cluster was rolled back");
  }

  @Test
  void clientThatConnectsBeforeTheNewBootstrapRefusesIt() {
    appendAndDisconnect();
    network.healAllLinks();
    restartOnEmptyDisks(nodes);
    var append = client.append(LOG, encode("c"));
    runFor(Duration.ofSeconds(2));
    awaitResult(cluster.getAdmin().bootstrap(4, 3));

    assertIncompatible(append, "the cluster was recreated");
    assertIncompatible(subscriber.completion, "the cluster was recreated");
  }

  @Test
  void clientContinuesAfterManyRestartsAndAForcedRecovery() {
    appendAndDisconnect();
    restartCluster(10);
    restartOnEmptyDisks(cluster.getControllers());
    awaitResult(cluster.getAdmin().forceRecovery());
    network.healAllLinks();

    assertEntryNumber(client.appendIf(LOG, 2, encode("c")), 3);
    waitUntil(() -> subscriber.entries.size() == 3);
  }

  private void restartCluster(int count) {
    for (int index = 0; index < count; index++) {
      stopAndCopyDisks(nodes);
      startNodes(nodes);
    }
  }

  private void appendAndDisconnect() {

    append("b");
    waitUntil(() -> subscriber.entries.size() == 2);

    network.partition(List.of(caller.machine()));
    // The monitor would report the second history, which these tests create on purpose.
    network.removeObserver(cluster.getMonitor());
  }

  /** Brings the other history to the same entry number before the client reconnects. */
  private void assertClientRefuses(String expectedMessage) {
    GemlogClient newClient = createCaller(cluster.getServerAddresses()).client();
    assertEntryNumber(newClient.append(LOG, encode("y")), 2);
    network.healAllLinks();

    assertIncompatible(client.appendIf(LOG, 2, encode("stale")), expectedMessage);
    assertEntryNumber(newClient.append(LOG, encode("z")), 3);
    assertIncompatible(client.read(LOG, 3, 1), expectedMessage);
    assertIncompatible(subscriber.completion, expectedMessage);
    assertThat(decode(subscriber.entries)).containsExactly("a", "b");
  }

  private void assertIncompatible(CompletableFuture<?> request, String expectedMessage) {
    assertThatThrownBy(() -> awaitResult(request))
        .cause()
        .hasMessageContaining(expectedMessage)
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejection ->
                assertThat(rejection.getReason()).isEqualTo(RejectedException.Reason.INCOMPATIBLE));
  }
}
