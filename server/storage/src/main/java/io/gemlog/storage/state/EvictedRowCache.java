package io.gemlog.storage.state;

import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.index.NameHasher;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest results that a server has read from {@link DeletedNames}, so that a request needs the
 * disk only at its admission, where it can still be refused. Owned by the loop.
 */
final class EvictedRowCache {
  private static final int MAX_ROW_COUNT = 2048;

  private record Key(String fileName, long replicaId, NameHasher.Fingerprint fingerprint) {}

  private final LinkedHashMap<Key, Optional<IndexUpdate>> rows = new LinkedHashMap<>();

  @Nullable IndexUpdate findRow(
      long replicaId, DeletedNames names, NameHasher.Fingerprint fingerprint) throws IOException {
    if (!names.mayContainName(fingerprint)) {
      return null;
    }
    Key key = new Key(names.fileName(), replicaId, fingerprint);
    Optional<IndexUpdate> row = rows.get(key);
    if (row == null) {
      row = Optional.ofNullable(names.findRow(fingerprint));
    }
    rows.putLast(key, row);
    if (rows.size() > MAX_ROW_COUNT) {
      rows.pollFirstEntry();
    }
    return row.orElse(null);
  }
}
