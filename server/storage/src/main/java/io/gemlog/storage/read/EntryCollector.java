package io.gemlog.storage.read;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.run.DamagedChunkException;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Extracts the requested entries from a log's changes, and never returns a result with a gap. */
public final class EntryCollector {
  /** The first allocation assumes this size for each entry after the first. */
  private static final int TYPICAL_ENTRY_BYTES = 320;

  private static final int MAX_INITIAL_BYTES = 1 << 20;

  private final EntryRequest request;
  private final IntConsumer lengthCheck;
  private EncodedEntries.@Nullable Builder entries;
  private long nextEntryNumber;
  private boolean complete;

  public EntryCollector(EntryRequest request) {
    this(request, _ -> {});
  }

  /** {@code lengthCheck} gets the length of each entry before it is copied, and may throw. */
  EntryCollector(EntryRequest request, IntConsumer lengthCheck) {
    this.lengthCheck = lengthCheck;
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
  public boolean addChange(EncodedChange change) {
    if (!complete && change.containsEntry(nextEntryNumber)) {
      long lastEntryNumber = change.key().lastEntryNumber();
      long number = change.getFirstEntryNumber();
      ByteReader reader = new ByteReader(change.array(), change.offset(), change.entriesLength());
      for (; number <= lastEntryNumber && !complete; number++) {
        int length = reader.readVarInt();
        int offset = reader.skipBytes(length);
        if (number == nextEntryNumber) {
          addEntry(change.timestampMillis(), change.array(), offset, length);
        }
      }
    } else if (!complete
        && change.timestampMillis() == Entry.LOST_TIMESTAMP
        && change.key().lastEntryNumber() > nextEntryNumber) {
      endAtLostEntry(change);
    }
    return !complete && change.key().lastEntryNumber() < nextEntryNumber;
  }

  /** Ends the result with a lost entry, if {@code change} shows that the next entry is one. */
  private void endAtLostEntry(EncodedChange change) {
    Entry lost = LostEntries.findLostEntry(change.decodeChange(), nextEntryNumber);
    if (lost != null) {
      addEntry(lost.timestampMillis(), lost.data(), 0, lost.data().length);
      complete = true;
    }
  }

  private void addEntry(long timestampMillis, byte[] array, int offset, int length) {
    lengthCheck.accept(length);
    if (entries == null) {
      long laterCount = Math.min(request.throughEntryNumber() - nextEntryNumber, MAX_INITIAL_BYTES);
      long laterBytes = Math.min(laterCount * TYPICAL_ENTRY_BYTES, request.maxBytes());
      entries =
          new EncodedEntries.Builder(
              length + Entry.OVERHEAD_BYTES + Math.clamp(laterBytes, 0, MAX_INITIAL_BYTES));
    }
    entries.addEntry(nextEntryNumber++, timestampMillis, array, offset, length);
    complete =
        nextEntryNumber > request.throughEntryNumber()
            || entries.getCostBytes() >= request.maxBytes();
  }

  /** Returns the result, or null if an entry of it is missing. */
  public @Nullable List<Entry> getEntries() {
    return complete && entries != null ? entries.build() : null;
  }
}
