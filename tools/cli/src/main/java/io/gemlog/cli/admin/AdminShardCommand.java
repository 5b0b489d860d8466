package io.gemlog.cli.admin;

import io.gemlog.cli.console.ConfirmationOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.AdminException;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** An irreversible change to one shard, or to all that need it. */
abstract class AdminShardCommand extends AdminCommand.ChangeCommand {
  // The recoveries of many shards end seconds apart, and --all waits for them.
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_POLLS = 40;

  @Parameters(
      arity = "0..1",
      paramLabel = "SHARD",
      description = "A shard number from 'admin status'.")
  private @Nullable Integer shard;

  @Option(names = "--all", description = "Every shard that needs this command.")
  private boolean all;

  @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

  abstract String describeConsequence();

  abstract String describeResult(int shardCount);

  /** Returns whether {@code shard} needs this command although the status does not advise it. */
  boolean needsChange(ShardConfiguration shard) {
    return false;
  }

  abstract CompletableFuture<String> changeShard(AdminClient admin, int shard);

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
        (all ? "Each shard that needs it " : "Shard " + shard + " ") + describeConsequence());
  }

  @Override
  CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams)
      throws IOException, InterruptedException {
    return shard != null
        ? changeShard(admin, shard)
        : CompletableFuture.completedFuture(changeAllShards(admin, streams));
  }

  /** Continues after a refusal, but not after a timeout, which each later shard would repeat. */
  private String changeAllShards(AdminClient admin, StandardStreams streams)
      throws IOException, InterruptedException {
    List<Integer> shards = findShards(admin);
    int refusalCount = 0;
    for (int blockedShard : shards) {
      try {
        streams.printLine(changeShard(admin, blockedShard).join());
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
    return describeResult(shards.size());
  }

  private List<Integer> findShards(AdminClient admin) throws InterruptedException {
    ClusterStatus status = admin.getStatus().join();
    for (int pollCount = 0; pollCount < MAX_POLLS && hasUndecidedRecovery(status); pollCount++) {
      Thread.sleep(POLL_INTERVAL);
      status = admin.getStatus().join();
    }
    Set<String> advice =
        status.blockedShards().stream().map(BlockedShard::command).collect(Collectors.toSet());
    ClusterView view = admin.getView().join();
    return IntStream.range(0, view.getShardCount())
        .filter(
            index ->
                advice.contains("gemlog admin " + getSpec().name() + " " + index)
                    || needsChange(view.getShard(index)))
        .boxed()
        .toList();
  }

  private static boolean hasUndecidedRecovery(ClusterStatus status) {
    Set<Integer> blocked =
        status.blockedShards().stream().map(BlockedShard::shard).collect(Collectors.toSet());
    return status.degradedShards().stream()
        .anyMatch(
            degraded -> degraded.runningMemberCount() == 0 && !blocked.contains(degraded.shard()));
  }

  @Command(
      name = "reopen",
      description = "Reopen a shard from its surviving disks, which have every acknowledged entry.")
  static final class ReopenCommand extends AdminShardCommand {
    @Override
    String describeConsequence() {
      return "reopens from its surviving disks. If they were restored from a snapshot, have lost synced writes, or missed appends to a server that 'force-recovery --lost' named, acknowledged entries are lost unnoticed and their numbers are reused: run 'admin salvage' instead. This cannot be undone, so first put back every disk that still exists.";
    }

    @Override
    CompletableFuture<String> changeShard(AdminClient admin, int shard) {
      return admin.reopen(shard);
    }

    @Override
    String describeResult(int shardCount) {
      return "reopened " + shardCount + " shards";
    }
  }

  @Command(
      name = "salvage",
      description = "Reopen a shard that has lost disks, with its logs sealed.")
  static final class SalvageCommand extends AdminShardCommand {
    @Option(
        names = "--restored",
        description =
            "With --all, also the shards for which the status names 'admin reopen', since their surviving disks were restored to an earlier state or may have missed appends.")
    private boolean restored;

    @Override
    boolean needsChange(ShardConfiguration shard) {
      return restored && shard.hasFenceState(Fence.State.UNCONFIRMED);
    }

    @Override
    String describeConsequence() {
      return "reopens with the entries that survive. Its logs may lack their last entries, so they are sealed: they are read-only, and reads end with an error. This cannot be undone, so first put back every disk that still exists.";
    }

    @Override
    CompletableFuture<String> changeShard(AdminClient admin, int shard) {
      return admin.salvage(shard);
    }

    @Override
    String describeResult(int shardCount) {
      return "salvaged " + shardCount + " shards";
    }
  }

  @Command(
      name = "accept-loss",
      description = "Return the names of a shard that has lost entries to service, as new logs.")
  static final class AcceptLossCommand extends AdminShardCommand {
    @Override
    String describeConsequence() {
      return "gives up its lost entries, and servers discard any that a recovery left out. A sealed name without a surviving log counts as deleted, above every earlier entry number. A surviving log stays sealed until it is deleted. This cannot be undone.";
    }

    @Override
    boolean needsChange(ShardConfiguration shard) {
      return shard.isSealed();
    }

    @Override
    CompletableFuture<String> changeShard(AdminClient admin, int shard) {
      return admin.acceptLoss(shard);
    }

    @Override
    String describeResult(int shardCount) {
      return "accepted the loss of " + shardCount + " shards";
    }
  }
}
