package io.gemlog.storage.state;

import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.index.NameHasher;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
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

  /** Caches the rows of all {@code fingerprints}, however many, until another row is read. */
  void loadRows(long replicaId, DeletedNames names, List<NameHasher.Fingerprint> fingerprints)
      throws IOException {
    for (NameHasher.Fingerprint fingerprint : fingerprints) {
      var _ = findRow(replicaId, names, fingerprint, Math.max(MAX_ROW_COUNT, fingerprints.size()));
    }
  }

  @Nullable IndexUpdate findRow(
      long replicaId, DeletedNames names, NameHasher.Fingerprint fingerprint) throws IOException {
    return findRow(replicaId, names, fingerprint, MAX_ROW_COUNT);
  }

  private @Nullable IndexUpdate findRow(
      long replicaId, DeletedNames names, NameHasher.Fingerprint fingerprint, int maxRowCount)
      throws IOException {
    if (!names.mayContainName(fingerprint)) {
      return null;
    }
    Key key = new Key(names.fileName(), replicaId, fingerprint);
    Optional<IndexUpdate> row = rows.get(key);
    if (row == null) {
      row = Optional.ofNullable(names.findRow(fingerprint));
      while (rows.size() >= maxRowCount) {
        rows.pollFirstEntry();
      }
    }
    rows.putLast(key, row);
    return row.orElse(null);
  }
}
