package io.gemlog.backup;

import io.gemlog.client.BackupClient;
import io.gemlog.client.NamePage;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import java.io.IOException;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the names of one initial shard of a cluster, deleted logs included. Not
 * thread-safe.
 */
final class NameScanner {
  private final BackupClient client;
  private final int shard;
  private NamePage page;
  private int nextIndex;

  NameScanner(BackupClient client, int shard) {
    this.client = client;
    this.shard = shard;
    this.page = client.listNames(shard, null).join();
  }

  /** Returns the number of names in a cluster, or at least {@code limit} if it has that many. */
  static long countNames(BackupClient client, ShardMap map, long limit)
      throws IOException, InterruptedException {
    LongAdder count = new LongAdder();
    ShardTasks.runAll(
        map.getInitialCount(),
        shard -> {
          NameScanner names = new NameScanner(client, shard);
          while (count.sum() < limit && names.readName() != null) {
            count.increment();
          }
        });
    return count.sum();
  }

  /** Returns the next name, or null after the last. */
  @Nullable LogName readName() {
    if (nextIndex == page.names().size() && !page.last()) {
      page = client.listNames(shard, page.names().getLast()).join();
      nextIndex = 0;
    }
    return nextIndex < page.names().size() ? page.names().get(nextIndex++) : null;
  }
}
