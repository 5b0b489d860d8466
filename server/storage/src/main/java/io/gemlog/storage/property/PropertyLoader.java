package io.gemlog.storage.property;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.memtable.BufferCursor;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.read.QueryExecutor;
import io.gemlog.storage.read.ShardView;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.state.ApplyQueue;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the properties of logs into the {@link PropertyCache}. Owned by the loop. */
public final class PropertyLoader {
  /** {@code damage} is that of a property run, which the read has done without. */
  private record Result(LogProperties properties, @Nullable DamagedChunkException damage) {}

  private final QueryExecutor queries;
  private final Executor worker;
  private final ApplyQueue applyQueue;
  private final PropertyCache cache;
  private final PropertyCompactor compactor;
  private final Map<PropertyCache.Key, Load> loads = new HashMap<>();

  public PropertyLoader(
      QueryExecutor queries,
      Executor worker,
      ApplyQueue applyQueue,
      PropertyCache cache,
      PropertyCompactor compactor) {
    this.queries = queries;
    this.worker = worker;
    this.applyQueue = applyQueue;
    this.cache = cache;
    this.compactor = compactor;
  }

  /** Implements {@link ShardStorage#loadProperties}. */
  public void loadProperties(
      ShardLogs logs, LogName name, ShardStorage.Callback<LogName> callback) {
    PropertyCache.Key key = new PropertyCache.Key(logs.replicaId, logs.computeFingerprint(name));
    Load load = loads.computeIfAbsent(key, _ -> new Load(key, name));
    load.callbacks.add(callback);
    if (load.callbacks.size() == 1) {
      cache.beginLoad(key);
      List<Run> propertyRuns = compactor.findUsableRuns();
      queries.submitQuery(worker, logs, view -> readProperties(view, propertyRuns, name), load);
    }
  }

  /** Returns the property runs unless some are missing. They may have damaged blocks. */
  public @Nullable List<Run> findCompleteRuns() {
    return compactor.findCompleteRuns();
  }

  private static Result readProperties(
      ShardView view, @Nullable List<Run> propertyRuns, LogName name) throws DamagedChunkException {
    if (propertyRuns == null) {
      return new Result(readAllChanges(view, name), null);
    }
    try {
      return new Result(readPatches(view, propertyRuns, name), null);
    } catch (DamagedChunkException e) {
      return new Result(readAllChanges(view, name), e);
    }
  }

  public static LogProperties readPatches(ShardView view, List<Run> propertyRuns, LogName name)
      throws DamagedChunkException {
    PropertyPatch patch = PropertyPatch.REMOVE_ALL;
    RunCursor.Options options = view.createSeekOptions(new BlockBuffers());
    for (ChangeCursor cursor : RunCursor.openCursors(propertyRuns, view.replicaId(), options)) {
      patch = addChanges(patch, cursor, name, _ -> true);
    }
    for (ChangeBuffer.Snapshot buffer : view.getUnflushedBuffers().reversed()) {
      // The filter also excludes the old changes that a repair has stored again.
      ChangeCursor cursor = new BufferCursor(buffer, hash -> hash == name.getHash());
      patch = addChanges(patch, cursor, name, c -> IndexUpdate.readAfter(c).changesProperties());
    }
    return patch.properties();
  }

  /** Reads the log's entries too, and so takes time in proportion to them. */
  private static LogProperties readAllChanges(ShardView view, LogName name)
      throws DamagedChunkException {
    ChangeCursor cursor = view.openLogCursor(name, Long.MAX_VALUE, new BlockBuffers());
    return addChanges(PropertyPatch.REMOVE_ALL, cursor, name, _ -> true).properties();
  }

  private static PropertyPatch addChanges(
      PropertyPatch initial, ChangeCursor cursor, LogName name, Predicate<EncodedChange> filter)
      throws DamagedChunkException {
    PropertyPatch patch = initial;
    long hash = name.getHash();
    for (EncodedChange change =
            cursor.seek(key -> Long.compareUnsigned(key.name().getHash(), hash) < 0);
        change != null && change.key().name().getHash() == hash;
        change = cursor.next()) {
      if (change.key().name().equals(name) && filter.test(change)) {
        patch = patch.addChange(change.decodeChange());
      }
    }
    return patch;
  }

  /** One read, and everything that waits for it. */
  private final class Load implements ShardStorage.Callback<Result> {
    final List<ShardStorage.Callback<LogName>> callbacks = new ArrayList<>(1);
    private final PropertyCache.Key key;
    private final LogName name;

    Load(PropertyCache.Key key, LogName name) {
      this.key = key;
      this.name = name;
    }

    @Override
    public void onResult(Result result) {
      if (result.damage() != null) {
        compactor.reportDamage(result.damage());
      }
      // Applied by the first callback instead, these records could evict the result.
      applyQueue.applyRecords();
      loads.remove(key);
      cache.finishLoad(key, result.properties());
      callbacks.forEach(callback -> callback.onResult(name));
    }

    @Override
    public void onUnavailable(String reason) {
      loads.remove(key);
      cache.finishLoad(key, null);
      callbacks.forEach(callback -> callback.onUnavailable(reason));
    }
  }
}
