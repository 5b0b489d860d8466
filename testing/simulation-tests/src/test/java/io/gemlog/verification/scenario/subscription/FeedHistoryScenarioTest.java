package io.gemlog.verification.scenario.subscription;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.RejectedException;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** No cursor of the change feed continues in a history that may lack what it has passed. */
final class FeedHistoryScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> nodes = cluster.getNodes();

  private CompletableFuture<FeedPage> readAfter(String cursor) {
    return client.readChanges(FeedRequest.ofPrefix("").withCursor(cursor));
  }

  private void assertRefused(String cursor, String expectedCause) {
    assertThatThrownBy(() -> awaitResult(readAfter(cursor)))
        .hasMessageContaining(expectedCause)
        .cause()
        .isInstanceOfSatisfying(
            RejectedException.class,
            rejection ->
                assertThat(rejection.getReason())
                    .isEqualTo(RejectedException.Reason.HISTORY_CHANGED));
  }

  @Test
  void cursorBeyondRestoredDisksIsRefused() {
    String kept = awaitResult(readAfter(FeedRequest.START)).cursor();
    var oldDisks = nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    append("lost");
    String lost = awaitResult(readAfter(kept)).cursor();
    restartOnDisks(nodes, oldDisks);
    client = createCaller(cluster.getServerAddresses()).client();
    List.of("b", "c", "d").forEach(this::append);

    assertRefused(lost, "a recovery may have replaced");
    assertThat(awaitResult(readAfter(kept)).changes())
        .containsExactly(new ChangedLog(LOG, 1, 4, 0, false));
  }

  @Test
  void cursorOfARecreatedClusterIsRefused() {
    String cursor = awaitResult(readAfter(FeedRequest.START)).cursor();
    network.removeObserver(cluster.getMonitor()); // It would report the second history.
    restartOnEmptyDisks(nodes);
    awaitResult(cluster.getAdmin().bootstrap(1, 3));
    client = createCaller(cluster.getServerAddresses()).client();
    append("b");
    assertRefused(cursor, "another cluster");
  }

  @Test
  void salvageSealsTheFeedAndThenRefusesItsCursors() {
    String cursor = awaitResult(readAfter(FeedRequest.START)).cursor();
    removeBackup2();
    append("lost");
    wipe(primary, backup1);
    restart(primary, backup1, backup2);
    salvageAsAdvised();
    client = createCaller(cluster.getServerAddresses()).client();
    assertSealed(readAfter(cursor));

    acceptLoss();
    assertRefused(cursor, "a recovery may have replaced");
    assertThat(awaitResult(readAfter(FeedRequest.START)).changes())
        .extracting(ChangedLog::log)
        .containsExactly(LOG);
  }
}
