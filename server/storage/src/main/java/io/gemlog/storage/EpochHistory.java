package io.gemlog.storage;

import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * The last committed position of each of a shard's epochs since {@link #dropOldEpochs}. It proves
 * which uncommitted records of a former member were committed. Owned by the loop.
 */
final class EpochHistory {
  static final int RETAINED_EPOCH_COUNT = 64;

  /** Oldest first. */
  private final ArrayList<Position> earlierCommits = new ArrayList<>();

  private long lastEpoch;
  private long lastSequence;

  void addCommit(long epoch, long sequence) {
    if (epoch != lastEpoch && lastSequence > 0) {
      earlierCommits.add(new Position(lastEpoch, lastSequence));
    }
    lastEpoch = epoch;
    lastSequence = sequence;
  }

  /** Keeps the latest {@link #RETAINED_EPOCH_COUNT} epochs. */
  void dropOldEpochs() {
    int excessCount = earlierCommits.size() + 1 - RETAINED_EPOCH_COUNT;
    if (excessCount > 0) {
      earlierCommits.subList(0, excessCount).clear();
      earlierCommits.trimToSize();
    }
  }

  /** Returns one position for each epoch, oldest first. */
  List<Position> getCommits() {
    List<Position> commits = new ArrayList<>(earlierCommits);
    if (lastSequence > 0) {
      commits.add(new Position(lastEpoch, lastSequence));
    }
    return commits;
  }
}
