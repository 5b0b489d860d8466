package io.gemlog.storage.index;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one replica's {@link DeletedNames} after a merge of index files: the earlier ones
 * that nothing supersedes, and any that leave the index now. Owned by the merge's worker.
 */
final class DeletedNamesMerge implements DeletedNamesWriter.Rows {
  private final @Nullable DeletedNames previous;
  private final LogIndex index;

  /** Has a slot for each name that the inputs remove, or that leaves {@link #index}. */
  private final LogIndex supersededNames = new LogIndex();

  private List<IndexUpdate> evictedRows = List.of();
  private int nextEvictedIndex;

  /** {@code index} is about to receive the updates of the inputs. */
  DeletedNamesMerge(@Nullable DeletedNames previous, LogIndex index) {
    this.previous = previous;
    this.index = index;
  }

  void supersedeName(NameHasher.Fingerprint fingerprint) {
    if (previous != null) {
      supersededNames.putState(
          supersededNames.prepareSlot(fingerprint), fingerprint, 1, LogState.NEVER_WRITTEN, 0);
    }
  }

  /** Moves the deleted logs out of the index, and writes their rows to {@code evictions}. */
  void evictDeletedLogs(ByteWriter evictions) {
    List<IndexUpdate> rows = index.listDeletedLogs();
    // In the order of the slots, a shrinking table would crowd the remaining logs into its end.
    rows.sort(Comparator.comparingInt(row -> row.fingerprint().low()));
    for (IndexUpdate row : rows) {
      row.writeTo(evictions);
      index.removeLog(row.fingerprint());
      supersedeName(row.fingerprint());
    }
    rows.sort(Comparator.comparing(IndexUpdate::fingerprint, NameHasher.Fingerprint.ORDER));
    evictedRows = rows;
  }

  @Override
  public void forEachRow(DeletedNames.RowConsumer consumer) throws IOException {
    nextEvictedIndex = 0;
    if (previous != null) {
      previous.forEachRow(
          row -> {
            passEvictedRows(row.fingerprint(), consumer);
            if (!index.containsLog(row.fingerprint())
                && !supersededNames.containsLog(row.fingerprint())) {
              consumer.accept(row);
            }
          });
    }
    passEvictedRows(/* end= */ null, consumer);
  }

  private void passEvictedRows(
      NameHasher.@Nullable Fingerprint end, DeletedNames.RowConsumer consumer) throws IOException {
    for (; nextEvictedIndex < evictedRows.size(); nextEvictedIndex++) {
      IndexUpdate row = evictedRows.get(nextEvictedIndex);
      if (end != null && NameHasher.Fingerprint.ORDER.compare(row.fingerprint(), end) > 0) {
        return;
      }
      consumer.accept(row);
    }
  }
}
