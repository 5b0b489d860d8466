package io.gemlog.storage.read;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link ShardStorage#listLogs}. The runs have the names, and the index has which of
 * them exist. Owned by the loop.
 */
public final class LogListing {
  /** A query reads at least this many names, since some may be of deleted logs. */
  private static final int MIN_QUERY_NAMES = 256;

  private final ShardStorage shard;
  private final Predicate<LogName> exists;
  private final String prefix;
  private final int maxNames;
  private final ShardStorage.Callback<List<LogName>> callback;
  private final List<LogName> existingNames = new ArrayList<>();

  public LogListing(
      ShardStorage shard,
      Predicate<LogName> exists,
      String prefix,
      int maxNames,
      ShardStorage.Callback<List<LogName>> callback) {
    this.shard = shard;
    this.exists = exists;
    this.prefix = prefix;
    this.maxNames = maxNames;
    this.callback = callback;
  }

  public void readNamesAfter(@Nullable LogName afterName) {
    int limit = Math.max(maxNames - existingNames.size(), MIN_QUERY_NAMES);
    shard.listNames(
        prefix,
        afterName,
        limit,
        callback.withResultHandler(names -> addNames(names, names.size() < limit)));
  }

  private void addNames(List<LogName> names, boolean lastPage) {
    names.stream()
        .filter(name -> exists.test(name))
        .limit(maxNames - existingNames.size())
        .forEachOrdered(existingNames::add);
    if (lastPage || existingNames.size() == maxNames) {
      callback.onResult(existingNames);
    } else {
      readNamesAfter(names.getLast());
    }
  }
}
