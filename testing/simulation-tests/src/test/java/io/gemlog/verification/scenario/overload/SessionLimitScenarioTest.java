package io.gemlog.verification.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sessions of a shard always fit in memory, and in the snapshot that a learner needs. */
final class SessionLimitScenarioTest extends ShardScenario implements ConnectionHandler {
  private final List<Refusal> refusals = new ArrayList<>();

  SessionLimitScenarioTest() {
    super(3, SERVER_SETTINGS.with(MemoryShare.BUDGET, "302MiB"));
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 5_000})
  void clientsThatNeverReleaseOutcomesAreRefused(int writesPerClient) {
    SimulatedProcess process = simulation.addMachine("writer").startProcess();
    for (long clientId = 1; refusals.isEmpty(); clientId++) {
      assertThat(clientId * writesPerClient).isLessThan(300_000);
      Connection connection = process.getNetwork().connect(primary.getAddress(), this);
      connection.send(
          new Hello(SessionMessage.PROTOCOL_VERSION, "", Role.CLIENT, clientId, 0, 0, ""));
      for (long id = 1; id <= writesPerClient; id++) {
        connection.send(
            new Write(
                id,
                0,
                0,
                1,
                process.getClockMillis(),
                LogName.of(LOG),
                WriteCondition.NONE,
                new WriteOperation.Trim(1)));
      }
      simulation.schedule(Duration.ofSeconds(1), connection::close);
      runFor(Duration.ofNanos(20_000L * writesPerClient));
    }

    assertThat(refusals.getFirst().code()).isEqualTo(RefusalCode.OVERLOADED);
    assertThat(refusals.getFirst().message()).contains("client session bytes");
    append("b");
    var snapshots =
        messages.select(SnapshotResult.class).where(result -> result.snapshot() != null);
    wipe(backup2);
    recoverCluster();
    assertThat(snapshots.getSent().getLast().snapshot().sessions())
        .hasSizeBetween(1 << 20, Limits.MAX_FRAME_BYTES);
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof Refusal refusal) {
      refusals.add(refusal);
    }
  }

  @Override
  public void onClose(boolean refused, String reason) {}
}
