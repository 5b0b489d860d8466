package io.gemlog.storage.property;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.index.NameHasher;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The committed properties of recently used logs whose summary is partial. It keeps two
 * generations, and drops the older when the newer is full or has aged. Owned by the loop.
 */
public final class PropertyCache {
  public record Key(long replicaId, NameHasher.Fingerprint fingerprint) {}

  public static final long GENERATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final int ENTRY_BYTES = 96;

  private final long maxGenerationBytes;

  /** By load in progress, the effect of the changes that have committed since it began. */
  private final Map<Key, PropertyPatch> patchesByLoad = new HashMap<>();

  private Map<Key, LogProperties> newer = new HashMap<>();
  private Map<Key, LogProperties> older = new HashMap<>();
  private long newerBytes;

  public PropertyCache(long maxBytes) {
    maxGenerationBytes = maxBytes / 2;
  }

  public @Nullable LogProperties findProperties(Key key) {
    LogProperties properties = newer.get(key);
    if (properties == null && (properties = older.get(key)) != null) {
      putProperties(key, properties);
    }
    return properties;
  }

  /** Follows a committed {@code change}, after which {@code cacheable} are to be cached or null. */
  public void applyChange(Key key, LogChange change, @Nullable LogProperties cacheable) {
    patchesByLoad.computeIfPresent(key, (_, patch) -> patch.addChange(change));
    if (cacheable == null) {
      removeProperties(key);
    } else {
      putProperties(key, cacheable);
    }
  }

  void beginLoad(Key key) {
    patchesByLoad.put(key, PropertyPatch.NONE);
  }

  /** {@code loaded} are the properties as of {@link #beginLoad}, or null if the load failed. */
  void finishLoad(Key key, @Nullable LogProperties loaded) {
    PropertyPatch patch = requireNonNull(patchesByLoad.remove(key));
    if (loaded != null) {
      putProperties(key, patch.applyTo(loaded));
    }
  }

  public void dropOlderGeneration() {
    older = newer;
    newer = new HashMap<>();
    newerBytes = 0;
  }

  private void putProperties(Key key, LogProperties properties) {
    removeProperties(key);
    if (!newer.isEmpty() && newerBytes + measureEntry(properties) > maxGenerationBytes) {
      dropOlderGeneration();
    }
    newer.put(key, properties);
    newerBytes += measureEntry(properties);
  }

  private void removeProperties(Key key) {
    older.remove(key);
    LogProperties removed = newer.remove(key);
    newerBytes -= removed == null ? 0 : measureEntry(removed);
  }

  private static long measureEntry(LogProperties properties) {
    return ENTRY_BYTES + properties.estimateHeapBytes();
  }
}
