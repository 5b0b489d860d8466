package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.storage.ShardStorage;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Relates the records in {@code storage} to the latest cold recovery or salvage in one {@code
 * configuration}. Owned by the loop.
 */
record ReplicaHistory(Member self, ShardConfiguration configuration, ShardStorage storage) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaHistory.class);

  /** Returns whether {@code position} is the commit point or an uncommitted record here. */
  boolean holdsPosition(Position position) {
    long sequence = position.sequence();
    return sequence >= storage.getCommitSequence()
        && sequence <= storage.getLastSequence()
        && storage.getPosition(sequence).equals(position);
  }

  Position getCommitPosition() {
    return storage.getPosition(storage.getCommitSequence());
  }

  /** Returns the durable tail, which in a sealed shard includes no uncommitted record. */
  Position getDurablePosition() {
    if (isSealing()) {
      return configuration.recovery().tail();
    }
    return configuration.isSealed() || storage.getDurableSequence() < storage.getCommitSequence()
        ? getCommitPosition()
        : storage.getPosition(storage.getDurableSequence());
  }

  /** Returns whether this primary has reached the sealed position, but not yet durably. */
  private boolean isSealing() {
    return hasUnsyncedSealedCommit() && configuration.getPrimary().equals(self);
  }

  /** Returns whether the shard is sealed, and the commit point here is above the durable tail. */
  boolean hasUnsyncedSealedCommit() {
    return configuration.isSealed() && storage.getDurableSequence() < storage.getCommitSequence();
  }

  /** Returns whether catching up would make this replica equal to the members. */
  boolean canCatchUp() {
    ShardStorage.Transfer transfer = storage.getTransfer();
    return configuration
        .recovery()
        .admitsPosition(transfer == null ? getCommitPosition() : transfer.snapshot().position());
  }

  /** Returns whether others may copy from this replica of a sealed shard. */
  boolean isValidSealedSource() {
    // The sealed position of another salvage is above every sequence, but does not cover it.
    Position commit = getCommitPosition();
    return commit.equals(configuration.recovery().getSealedPosition())
        ? !isSealing()
        : RecoveryPoint.getRecordSequence(commit) == commit.sequence();
  }

  /**
   * Returns whether this replica has every change up to {@code sequence} that {@code requester} may
   * have stored. The sealed position is above every sequence, but only a member is known to hold
   * nothing beyond the sealed tail that this replica lacks.
   */
  boolean coversSequence(Member requester, long sequence) {
    RecoveryPoint recovery = configuration.recovery();
    if (recovery.sealed()
        && getCommitPosition().equals(recovery.getSealedPosition())
        && sequence < storage.getCommitSequence()) {
      return sequence <= recovery.getTailSequence() || configuration.members().contains(requester);
    }
    return sequence <= storage.getCommitSequence();
  }

  /** Returns whether a salvage could extend the sealed shard from this replica. */
  boolean extendsSealedShard() {
    return configuration.isSealed()
        && configuration.recovery().excludesPosition(getCommitPosition());
  }

  /** A restart may have moved the commit point back from the end of a sealed shard. */
  void commitSealedRecords() {
    Position tail = configuration.recovery().tail();
    if (configuration.isSealed() && holdsPosition(tail)) {
      while (storage.getCommitSequence() < tail.sequence()) {
        LOGGER.debug("Committing a record of the sealed shard={} again", configuration.shard());
        storage.commitNextRecord();
      }
    }
  }
}
