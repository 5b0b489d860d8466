package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.storage.ShardStorage;
import org.jspecify.annotations.Nullable;

/**
 * Adds the epoch of a new primary to the configuration's {@code EpochBoundaries} if a former holder
 * or a learner may have records that the epoch replaces, since a salvage would otherwise take those
 * records for acknowledged ones. Writes wait for that only in the first case, so that a handoff
 * during an undisturbed move does not depend on the controllers. Owned by the loop.
 */
final class EpochRecorder {

  private final Member self;
  private final Replica replica;

  /** The current epoch and its inherited tail, or null if this server is not its primary. */
  private @Nullable RecoveryPoint epochStart;

  private boolean pending;
  private boolean blockingWrites;

  EpochRecorder(Member self, Replica replica) {
    this.self = self;
    this.replica = replica;
  }

  /** Runs for each configuration, before a new primary appends its first record. */
  void onReconfigured(boolean beginsEpoch) {
    ShardConfiguration configuration = replica.getConfiguration();
    ShardStorage storage = replica.getStorage();

    if (beginsEpoch) {

      pending = false;
      blockingWrites = false;
      epochStart =
          !configuration.isFenced() && configuration.getPrimary().equals(self)
              ? new RecoveryPoint(
                  configuration.epoch(), storage.getLastPosition(), null, /* accepted= */ true)
              : null;
    }
    boolean starting = storage.getCommitPosition().epoch() < configuration.epoch();
    // At full strength, the proposal would release the former holders before a commit.
    pending =
        epochStart != null
            && (pending || starting)
            && !configuration.formerCopySets().isEmpty()
            && !configuration.getLearners().isEmpty()
            && !configuration
                .recoveries()
                .boundaries()
                .endsWithEpoch(epochStart.epoch(), epochStart.tail());
    // Members need no boundary, since the epoch's first commit removes their replaced records.
    blockingWrites =
        pending
            && (blockingWrites || starting)
            && configuration.getHolders().size() > configuration.members().size();
  }

  boolean isBlockingWrites() {
    return blockingWrites;
  }

  void proposeIfPending() {
    if (pending && epochStart != null && replica.getUndecidedProposal() == null) {
      replica.proposeEpochStart(epochStart);
    }
  }
}
