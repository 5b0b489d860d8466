package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.LogChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extracts the requested entries from a log's changes, and never returns a result with a gap. */
final class EntryCollector {
  private final EntryRequest request;
  private final List<Entry> entries = new ArrayList<>();
  private long nextEntryNumber;
  private long costBytes;
  private boolean complete;

  EntryCollector(EntryRequest request) {
    this.request = request;
    nextEntryNumber = request.fromEntryNumber();
  }

  /** Takes the log's changes from {@code cursor}, up to a gap or the end of the request. */
  void addChanges(ChangeCursor cursor) throws DamagedChunkException {
    EncodedChange change = cursor.seek(request::isBefore);
    while (change != null && change.key().name().equals(request.name()) && addChange(change)) {
      change = cursor.next();
    }
  }

  /** Takes the log's next change, and returns whether a further one could contribute. */
  boolean addChange(EncodedChange change) {
    if (!complete
        && change.containsEntry(nextEntryNumber)
        && change.decodeChange() instanceof LogChange.Append append) {
      if (append.getLastEntryNumber() != change.key().lastEntryNumber()
          || append.entries().count() != change.entryCount()) {
        throw new MalformedDataException(
            "the entry numbers of a change differ from its key=" + change.key());
      }
      List<Entry> batch = append.toEntries();
      int index = (int) (nextEntryNumber - append.firstEntryNumber());
      for (; index < batch.size() && !complete; index++) {
        entries.add(batch.get(index));
        costBytes += batch.get(index).getCostBytes();
        nextEntryNumber++;
        complete =
            nextEntryNumber > request.throughEntryNumber() || costBytes >= request.maxBytes();
      }
    }
    return !complete && change.key().lastEntryNumber() < nextEntryNumber;
  }

  /** Returns the result, or null if an entry of it is missing. */
  @Nullable List<Entry> getEntries() {
    return complete ? entries : null;
  }
}
