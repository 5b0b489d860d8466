package io.gemlog.cli;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.AdminException;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "salvage", description = "Restart a blocked shard from its best replica.")
final class AdminSalvageCommand extends AdminCommand.ChangeCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "SHARD",
      description = "A shard that 'admin status' lists as blocked.")
  private @Nullable Integer shard;

  @Option(names = "--all", description = "Every shard for which 'admin status' names this command.")
  private boolean all;

  @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

  @Override
  void prepareChange(StandardStreams streams) throws IOException {
    if (all == (shard != null)) {
      throw createUsageError("expected either SHARD or --all");
    }
    if (shard != null) {
      checkMinimum("SHARD", shard, 0);
    }
    confirmation.confirmConsequence(
        streams,
        (all ? "Each shard that needs a salvage" : "Shard " + shard)
            + " restarts from the best replica on a reachable server. Unless that replica provably"
            + " holds every acknowledged entry, the shard's logs may lack their last entries and"
            + " become read-only. This cannot be undone, so first start every server that still has"
            + " its disk.");
  }

  @Override
  CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams)
      throws IOException {
    return shard != null
        ? admin.salvage(shard)
        : CompletableFuture.completedFuture(salvageAllShards(admin, streams));
  }

  /** Continues after a refusal, but not after a timeout, which each later shard would repeat. */
  private static String salvageAllShards(AdminClient admin, StandardStreams streams)
      throws IOException {
    List<Integer> shards =
        admin.getStatus().join().blockedShards().stream()
            .filter(blocked -> blocked.command().endsWith(" salvage " + blocked.shard()))
            .map(BlockedShard::shard)
            .distinct()
            .toList();
    int refusalCount = 0;
    for (int blockedShard : shards) {
      try {
        streams.printLine(admin.salvage(blockedShard).join());
        streams.output().flush();
      } catch (CompletionException e) {
        if (!(e.getCause() instanceof AdminException refusal) || refusal.isTimeout()) {
          throw e;
        }
        streams.printDiagnostic(String.valueOf(refusal.getMessage()));
        refusalCount++;
      }
    }
    if (refusalCount > 0) {
      throw new IOException(
          "the controllers refused %d of %d shards".formatted(refusalCount, shards.size()));
    }
    return "salvaged %d shards".formatted(shards.size());
  }
}
