package io.gemlog.storage.change;

import io.gemlog.protocol.HashRange;
import io.gemlog.storage.run.DamagedChunkException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Yields the changes of one shard from a {@code source} that also has those of its siblings. */
public final class HashRangeCursor implements ChangeCursor {
  private final ChangeCursor source;
  private final HashRange range;

  /** {@code source} must ignore damage that follows {@code range}. */
  public HashRangeCursor(ChangeCursor source, HashRange range) {
    this.source = source;
    this.range = range;
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    return limitToRange(
        source.seek(key -> key.name().getRoutingHash() < range.start() || isBefore.test(key)));
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    return limitToRange(source.next());
  }

  private @Nullable EncodedChange limitToRange(@Nullable EncodedChange change) {
    return change != null && range.containsName(change.key().name()) ? change : null;
  }
}
