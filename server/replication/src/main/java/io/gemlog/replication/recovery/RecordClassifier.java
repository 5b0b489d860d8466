package io.gemlog.replication.recovery;

import io.gemlog.protocol.cluster.EpochBoundaries;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.replication.recovery.SalvageMerge.RecordStatus;

/** Decides from the epoch boundaries whether a later primary has replaced an uncommitted record. */
public final class RecordClassifier {
  private final EpochBoundaries boundaries;
  private final long fenceEpoch;
  private final Position highestTail;
  private final boolean replicaHasHighestTail;

  public RecordClassifier(CompletenessProof proof, Position replicaTail) {
    boundaries = proof.configuration().recoveries().getValidBoundaries();
    fenceEpoch = proof.configuration().epoch();
    replicaHasHighestTail = replicaTail.equals(proof.getRequiredTail());
    // After a commit in the last recorded epoch, no later primary has inherited more from earlier
    // ones.
    highestTail =
        proof.inventories().values().stream()
            .flatMap(inventory -> inventory.segments().stream())
            .map(SegmentRange::start)
            .filter(start -> !replicaHasHighestTail && start.epoch() == boundaries.getLastEpoch())
            .findFirst()
            .orElseGet(proof::getRequiredTail);
  }

  public RecordStatus classifyRecord(Position record) {
    if (boundaries.coversRecord(record, highestTail)) {
      return boundaries.isInherited(record) ? RecordStatus.CURRENT : RecordStatus.REPLACED;
    }
    // No segment is merged into the highest log, and its last primary has inherited all of it.
    return hasWritingSuccessor(replicaHasHighestTail ? highestTail : record)
        ? RecordStatus.POSSIBLY_REPLACED
        : RecordStatus.CURRENT;
  }

  /** Returns whether a primary after that of {@code record} may have accepted writes. */
  private boolean hasWritingSuccessor(Position record) {
    // One of them is the fence's.
    long laterEpochCount = (fenceEpoch - record.epoch()) % ShardConfiguration.LOST_VERSION_LIMIT;
    return laterEpochCount > 1 && !boundaries.isInLastWritingEpoch(record);
  }
}
