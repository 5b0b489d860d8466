package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.NamePage;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The last entry number of the names that a shard does not store. It is 0, unless the shard was
 * salvaged, after which any of them may be that of a lost log.
 */
final class UnusedNames {
  private static final int MAX_PROBE_ATTEMPTS = 100;
  private static final long PROBE_INTERVAL_MILLIS = 100;

  private UnusedNames() {}

  /** Returns the highest such number among the descendants of each initial shard. */
  static long[] readByInitialShard(BackupClient client) {
    ShardMap map = fetchShardMap(client);
    long[] numbers = readLastEntryNumbers(client, map);
    long[] highest = new long[map.getInitialCount()];
    for (int shard = 0; shard < numbers.length; shard++) {
      int initialShard = map.getInitialShard(shard);
      highest[initialShard] = Math.max(highest[initialShard], numbers[shard]);
    }
    return highest;
  }

  private static ShardMap fetchShardMap(BackupClient client) {

    return client.listNames(0, null).join().shardMap();
  }

  /** Returns that number for each shard, by reading a random name of it. */
  private static long[] readLastEntryNumbers(BackupClient client, ShardMap map) {
    long[] numbers = new long[map.getShardCount()];
    RequestWindow window = new RequestWindow();
    for (String name : map.createProbeNames(UUID.randomUUID() + "-")) {
      int shard = map.getShard(LogName.of(name));
      window.addRequest(
          probeName(client, name, map.getInitialShard(shard), MAX_PROBE_ATTEMPTS)
              .thenAccept(number -> numbers[shard] = number),
          0);
    }
    window.awaitAll();
    return numbers;
  }

  /** A sealed shard has the number only in its configuration, which the client may still lack. */
  private static CompletableFuture<Long> probeName(
      BackupClient client, String name, int initialShard, int remainingAttempts) {
    if (remainingAttempts == 0) {
      return CompletableFuture.failedFuture(
          new IOException(
              "no server supplies the configuration of the sealed shard of log=" + name));
    }
    AtomicBoolean sealed = new AtomicBoolean();
    return IncompleteLogException.acceptSurviving(
            client.readWithProperties(name, 0, 0, 1), _ -> sealed.set(true))
        .thenCompose(
            slice ->
                sealed.get()
                    ? client
                        .listNames(initialShard, LogName.of(name))
                        .thenApply(NamePage::lostEntryNumberBound)
                    : CompletableFuture.completedFuture(slice.state().lastEntryNumber()))
        .thenCompose(
            number -> {
              CompletableFuture<Long> result = CompletableFuture.completedFuture(number);
              return sealed.get() && number == 0
                  ? result.thenComposeAsync(
                      _ -> probeName(client, name, initialShard, remainingAttempts - 1),
                      CompletableFuture.delayedExecutor(
                          PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS))
                  : result;
            });
  }

  /**
   * Returns the number that {@code snapshot} requires, for each of the cluster's shards that has a
   * lower one.
   */
  static SortedMap<Integer, Long> findMissingLosses(BackupClient client, Snapshot snapshot) {
    ShardMap map = fetchShardMap(client);
    SortedMap<Integer, Long> numbersByShard = new TreeMap<>();
    int exportedCount = snapshot.shards().size();
    for (int exported = 0; exported < exportedCount; exported++) {
      long number = snapshot.shards().get(exported).unusedLastEntryNumber();
      if (number > 0) {
        map.listShardsIn(HashRange.ofIndex(exported, exportedCount))
            .forEach(shard -> numbersByShard.merge(shard, number, Math::max));
      }
    }
    if (!numbersByShard.isEmpty()) {
      long[] actual = readLastEntryNumbers(client, map);
      numbersByShard.entrySet().removeIf(entry -> actual[entry.getKey()] >= entry.getValue());
    }
    return numbersByShard;
  }
}
