package io.gemlog.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides what a salvage knows about a record whose commit its own disk did not store. The evidence
 * is a list of committed positions. Less evidence only makes more records unconfirmed.
 */
public final class RecordClassifier {
  enum RecordStatus {
    /** No reader has seen another record in its position. */
    CONFIRMED,
    /** It may have been acknowledged, and it may have been replaced. */
    UNCONFIRMED,
    /** The committed history has another record at its sequence. */
    REPLACED
  }

  private final RecoveryHistory recoveries;
  private final List<Position> commits;

  /**
   * The epochs that a salvage has ended, this one included. No later primary has reused their entry
   * numbers. After a forced recovery, no record has such an epoch, since a failover may be lost.
   */
  private final Set<Long> finalEpochs = new HashSet<>();

  public RecordClassifier(CompletenessProof proof, ShardStorage replica) {
    ShardConfiguration configuration = proof.configuration();
    recoveries = configuration.recoveries();
    finalEpochs.add(configuration.epoch() - 1);
    recoveries
        .getSalvages()
        .forEach(point -> finalEpochs.add(requireNonNull(point.seal()).epoch() - 1));
    commits = new ArrayList<>(StoredInterval.listCommits(proof.inventories(), replica, recoveries));
    for (EpochBoundary boundary : requireNonNull(configuration.fence()).boundaries()) {
      commits.addAll(boundary.getCommits());
    }
  }

  /** Returns a sequence through which every record of {@code range} is confirmed. */
  long findConfirmedSequence(SegmentRange range) {
    return finalEpochs.contains(range.tail().epoch())
        ? range.tail().sequence()
        : StoredInterval.findCommittedSequence(range, commits);
  }

  public boolean isReplaced(Position record) {
    return classifyRecord(record) == RecordStatus.REPLACED;
  }

  RecordStatus classifyRecord(Position record) {
    if (commits.stream()
        .anyMatch(commit -> commit.epoch() == record.epoch() && !record.isAfter(commit))) {
      return RecordStatus.CONFIRMED;
    }
    return commits.stream().anyMatch(commit -> isReplacedBy(record, commit))
        ? RecordStatus.REPLACED
        : RecordStatus.UNCONFIRMED;
  }

  /**
   * Returns whether the primary of {@code later} lacked {@code record}, and so proves that no
   * client got its acknowledgment. The successor of a recovery without a proof may lack any record.
   */
  boolean isReplacedBy(Position record, Position later) {
    return later.epoch() > record.epoch()
        && later.sequence() <= record.sequence()
        && !recoveries.mayRevealLoss(record);
  }
}
