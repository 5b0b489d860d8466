package io.gemlog.verification.scenario.tenant;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.client.RejectedException.Reason;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Four servers with twelve shards, and one client that all tenants share, as a gateway's is. */
abstract class TenantScenario extends ClusterScenario {
  static final String PREFIX = "acme/";

  /** The size of an entry that counts as 100 bytes. */
  static final int ENTRY_BYTES = 99;

  final GemlogClient client;
  final TenantAdmin tenants;

  TenantScenario() {
    super(/* serverCount= */ 4, /* shardCount= */ 12, SERVER_SETTINGS, Settings.DEFAULTS);
    client = createCaller(cluster.getServerAddresses()).client();
    tenants = cluster.getAdmin().getTenants();
  }

  /** Appends one entry to each of the logs {@code prefix + index}, all at once. */
  final void createLogs(String prefix, int count) {
    List<CompletableFuture<Optional<Reason>>> appends =
        IntStream.range(0, count).mapToObj(index -> startAppend(prefix + index)).toList();
    appends.forEach(append -> assertThat(awaitResult(append)).isEmpty());
  }

  /** Returns the reason for which an append to {@code log} is rejected, if it is. */
  final Optional<Reason> tryAppend(String log) {
    return awaitResult(startAppend(log));
  }

  final CompletableFuture<Optional<Reason>> startAppend(String log) {
    return findRejection(client.append(log, new byte[ENTRY_BYTES]));
  }

  static CompletableFuture<Optional<Reason>> findRejection(CompletableFuture<?> write) {
    return write.handle(
        (_, failure) ->
            Optional.ofNullable(failure)
                .map(thrown -> thrown instanceof CompletionException ? thrown.getCause() : thrown)
                .map(cause -> ((RejectedException) cause).getReason()));
  }

  final CompletableFuture<String> splitShard(int shard) {
    return cluster.getAdmin().split(shard, /* refusesOldClients= */ true);
  }

  final ClusterNode findPrimary(String log) {
    Member primary = cluster.getMonitor().getShardOf(log).getPrimary();
    return cluster.getServer(primary.serverId());
  }
}
