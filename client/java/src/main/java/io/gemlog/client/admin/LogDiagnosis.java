package io.gemlog.client.admin;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.LogInspection;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.InspectLog;
import io.gemlog.protocol.message.AdminMessage.InspectionResult;
import io.gemlog.protocol.message.AdminMessage.Outcome;
import io.gemlog.protocol.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a log is slow, in {@code admin diagnose} and on the dashboard.
 *
 * @param inspection null if the primary gave none
 * @param findings those of the inspection, or why there is none
 */
public record LogDiagnosis(
    ShardReport shard, @Nullable LogInspection inspection, List<String> findings) {
  static void start(AdminOperation<LogDiagnosis> operation, LogName log) {
    operation.fetchView(
        view -> {
          if (view.getShardCount() == 0) {
            operation.fail("the cluster has no shards yet", false);
            return;
          }
          ShardConfiguration shard = view.getShard(log);
          Address address = view.getServer(shard.getPrimary().serverId()).location().address();
          operation.exchangeMessages(
              List.of(address),
              new InspectLog(log),
              reply -> true,
              result -> {
                Message reply = result.replies().get(address);
                if (reply instanceof AdminResult refusal && refusal.outcome() == Outcome.REFUSED) {
                  operation.fail(refusal.text(), false);
                } else {
                  operation.future.complete(
                      of(ShardReport.of(shard), reply, result.failures().get(address)));
                }
              });
        });
  }

  private static LogDiagnosis of(
      ShardReport shard, @Nullable Message reply, @Nullable String failure) {
    if (reply instanceof InspectionResult result) {
      return new LogDiagnosis(shard, result.inspection(), result.inspection().findings());
    }
    String finding =
        shard.recovering()
            ? "the shard has no primary until it has recovered; see: gemlog admin status"
            : "%s did not inspect the log: %s"
                .formatted(
                    shard.primary(), reply instanceof AdminResult answer ? answer.text() : failure);
    return new LogDiagnosis(shard, null, List.of(finding));
  }
}
