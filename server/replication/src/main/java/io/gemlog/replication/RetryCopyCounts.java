package io.gemlog.replication;

import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Change.CopyCount;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Creates the records that store each receipt's copy count, from which any later primary answers a
 * retry. Owned by the loop. See journal/copy-count-of-a-retry.md.
 */
final class RetryCopyCounts {
  private static final int MAX_REQUESTS_PER_RECORD = 4_096;

  private final ShardStorage storage;

  /** The number that the uncommitted receipts and the next ones will get, or 0 if they differ. */
  private int recordedCount;

  /** What the changes through {@link #lastChangeSequence} state, until they have committed. */
  private Map<CopyCount.Request, Integer> correctedCounts = new HashMap<>();

  private long lastChangeSequence;

  RetryCopyCounts(ShardStorage storage) {
    this.storage = storage;
    recordedCount = storage.getSessions().getCopyCount();
    for (long sequence = storage.getCommitSequence() + 1;
        sequence <= storage.getLastSequence();
        sequence++) {
      if (storage.getRecord(sequence).change() instanceof CopyCount) {
        recordedCount = 0;
      }
    }
  }

  /** Returns the number of copies with which a write has committed, or 0 if that is unknown. */
  int getCopyCount(long clientId, long requestId) {
    Integer corrected = correctedCounts.get(new CopyCount.Request(clientId, requestId));
    return corrected != null ? corrected : storage.getSessions().getCopyCount(clientId, requestId);
  }

  void onTick() {
    if (!correctedCounts.isEmpty() && storage.getCommitSequence() >= lastChangeSequence) {
      correctedCounts = new HashMap<>();
    }
  }

  boolean hasUncommittedReceipt(long throughSequence) {
    for (long sequence = storage.getCommitSequence() + 1; sequence <= throughSequence; sequence++) {
      if (storage.getRecord(sequence).receipt() != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the changes to append now, before a receipt commits with {@code copyCount} copies. */
  List<Change> createChanges(int copyCount) {
    if (copyCount == recordedCount) {
      return List.of();
    }
    recordedCount = copyCount;
    List<Change> changes = new ArrayList<>();
    List<CopyCount.Request> requests = new ArrayList<>();
    for (long sequence = storage.getCommitSequence() + 1;
        sequence <= storage.getLastSequence();
        sequence++) {
      Receipt receipt = storage.getRecord(sequence).receipt();
      if (receipt != null) {
        if (requests.size() == MAX_REQUESTS_PER_RECORD) {
          changes.add(new CopyCount(copyCount, requests));
          requests = new ArrayList<>();
        }
        requests.add(new CopyCount.Request(receipt.clientId(), receipt.requestId()));
        correctedCounts.put(requests.getLast(), copyCount);
      }
    }
    changes.add(new CopyCount(copyCount, requests));
    lastChangeSequence = storage.getLastSequence() + changes.size();
    return changes;
  }
}
