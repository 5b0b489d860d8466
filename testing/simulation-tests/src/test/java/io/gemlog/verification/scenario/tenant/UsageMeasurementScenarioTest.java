package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The usage that a primary derives from its writes equals what the next one reads from disk. */
final class UsageMeasurementScenarioTest extends ShardScenario {
  private static final int LOG_COUNT = 100;
  private static final int OPERATIONS_PER_LOG = 8;

  private enum Operation {
    APPEND,
    UPDATE_PROPERTY,
    REMOVE_PROPERTY,
    TRIM_ONE,
    TRIM_ALL,
    DELETE,
    RESERVE,
    FENCE,
    FORK,
    STAGED_FORK,
    SNAPSHOT,
    VERSION,
    DISCARD
  }

  private final TenantAdmin tenants = cluster.getAdmin().getTenants();
  private final Map<String, List<Operation>> operationsByLog = new LinkedHashMap<>();

  @Test
  void newMeasurementAgreesWithTheRunningSums() {
    List.of("b", "c", "d").forEach(this::append);
    awaitResult(client.trim(LOG, 3));
    SimulatedProcess process = simulation.addMachine("forker").startProcess();
    GemlogClient forker =
        GemlogClient.builder(cluster.getServerAddresses())
            .maxResultBytes(1)
            .build(process, process.getNetwork());
    var random = new Random(1);
    for (int index = 0; index < LOG_COUNT; index++) {
      String log = "tenant-%d/log".formatted(index);
      operationsByLog.put(log, new ArrayList<>());
      awaitResult(
          tenants.setQuota(log, new QuotaLimits(index % 2 == 0 ? 100L : null, 1_000_000L, null)));
    }
    runFor(ofSeconds(1));
    for (int round = 0; round < OPERATIONS_PER_LOG; round++) {
      operationsByLog.forEach(
          (log, operations) -> {
            var operation = Operation.values()[random.nextInt(Operation.values().length)];
            var write =
                startOperation(
                    operation == Operation.STAGED_FORK ? forker : client, log, operation);
            if (awaitResult(write.handle((_, failure) -> failure == null))) {
              operations.add(operation);
            }
          });
    }
    List<String> expected = readUsages();

    failOver(backup1);

    assertThat(readUsages()).isEqualTo(expected);
    // The erasure merges the runs, and a query without a quota measures again.
    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(2, 3), ofSeconds(60)));
    operationsByLog
        .keySet()
        .forEach(log -> awaitResult(tenants.setQuota(log, new QuotaLimits(null, null, null))));
    assertThat(readUsages()).isEqualTo(expected);
  }

  private List<String> readUsages() {
    runFor(ofSeconds(3));
    return operationsByLog.entrySet().stream()
        .map(
            entry -> {
              var usage = awaitResult(tenants.getUsage(entry.getKey()));
              return "%s %s logCount=%d bytes=%d"
                  .formatted(entry.getKey(), entry.getValue(), usage.logCount(), usage.bytes());
            })
        .toList();
  }

  private CompletableFuture<?> startOperation(
      GemlogClient caller, String log, Operation operation) {
    var state = awaitResult(client.getState(log));
    GemlogClient writer =
        state.getWriterEpoch() == 0 ? caller : caller.withWriterEpoch(state.getWriterEpoch());
    LogCursor end = LogCursor.ofEntryNumber(state.lastEntryNumber());
    return switch (operation) {
      case APPEND -> writer.appendBatch(log, List.of(encode("one"), encode("two")));
      case UPDATE_PROPERTY -> updateProperty(writer, log, "v".repeat(300));
      case REMOVE_PROPERTY -> updateProperty(writer, log, "");
      case TRIM_ONE -> writer.trim(log, state.firstEntryNumber() + 1);
      case TRIM_ALL -> writer.trim(log, state.lastEntryNumber() + 1);
      case DELETE -> writer.delete(log);
      case RESERVE ->
          writer.deleteKeeping(
              log, WriteCondition.NONE, LogProperties.of(Map.of(ForkProperties.LINKED, "true")));
      case FENCE -> caller.fence(log);
      case FORK, STAGED_FORK -> writer.fork(LOG, log);
      case SNAPSHOT -> writer.putSnapshot(log, end, encode("snapshot"));
      case VERSION -> writer.putNamedSnapshot(log, "v", end, encode("version"));
      case DISCARD -> writer.discardSnapshotIf(log, WriteCondition.NONE, SnapshotId.ofName("v"));
    };
  }

  private static CompletableFuture<?> updateProperty(
      GemlogClient writer, String log, String value) {
    return writer.appendBatchIf(
        log, WriteCondition.NONE, List.of(), LogProperties.of(Map.of("key", value)));
  }
}
