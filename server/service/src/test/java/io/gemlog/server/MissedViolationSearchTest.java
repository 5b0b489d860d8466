package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.message.ClientMessage.Subscribe.Observation;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.ShardStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/**
 * A subscription has missed two updates of its property, at sequences 3 and 4, and a trim. Its new
 * primary has copied the log after a compaction.
 */
class MissedViolationSearchTest {
  private static final LogName NAME = LogName.of("log");
  private static final LogProperties OWNER = LogProperties.of(Map.of("owner", "a"));
  private static final StoredChange TRIM =
      new StoredChange(5, new LogChange.Reset(NAME, new LogState(true, 2, 1, OWNER)));

  @Test
  void isInconclusiveAfterATombstone() throws IOException {
    StoredChange tombstone = new StoredChange(4, LogChange.Append.ofErasedUpdates(NAME, 1));

    assertThat(searchChanges(List.of(tombstone, TRIM)).isInconclusive()).isTrue();
  }

  private static MissedViolationSearch searchChanges(List<StoredChange> changes)
      throws IOException {
    Simulation simulation = new Simulation(1);
    Settings settings =
        Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "test").with(NodeSettings.ID, 1);
    ShardStorage storage =
        DiskStorage.open(simulation.addMachine("server-1").startProcess().createContext(settings))
            .openShard(0);
    storage.beginTransfer(
        new ShardSnapshot(new Position(1, TRIM.sequence()), new ClientSessions().encode()));
    storage.addTransferPage(new ChangePage(changes, /* last= */ true));
    MissedViolationSearch search =
        new MissedViolationSearch(
            storage,
            NAME,
            new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, Existence.ANY, OWNER),
            new Observation(/* sequence= */ 1, /* lastEntryNumber= */ 1));
    CompletableFuture<Optional<LogState>> violation = new CompletableFuture<>();
    search.readPage(
        (_, _) -> false,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(Optional<LogState> result) {
            violation.complete(result);
          }

          @Override
          public void onUnavailable(String reason) {
            violation.completeExceptionally(new IOException(reason));
          }
        });
    simulation.awaitResult(violation, Duration.ofSeconds(10));
    return search;
  }
}
