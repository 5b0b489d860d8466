package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.storage.ShardStorage;
import org.jspecify.annotations.Nullable;

/**
 * Adds the epoch of a new primary to the configuration's {@code EpochBoundaries} if a former holder
 * may have records that the epoch replaces. No commit waits for that. Owned by the loop.
 */
final class EpochRecorder {
  /** During a rolling upgrade, the leader may decide the proposal without recording the epoch. */
  private static final int MAX_PROPOSAL_COUNT = 3;

  private final Member self;
  private final Replica replica;

  /** The current epoch and its inherited tail, or null if this server is not its primary. */
  private @Nullable RecoveryPoint epochStart;

  private int proposalCount;
  private boolean pending;

  EpochRecorder(Member self, Replica replica) {
    this.self = self;
    this.replica = replica;
  }

  /** Runs for each configuration, before a new primary appends its first record. */
  void onReconfigured(boolean beginsEpoch) {
    ShardConfiguration configuration = replica.getConfiguration();
    ShardStorage storage = replica.getStorage();
    if (beginsEpoch) {
      proposalCount = 0;
      pending = false;
      epochStart =
          !configuration.isFenced() && configuration.getPrimary().equals(self)
              ? new RecoveryPoint(
                  configuration.epoch(), storage.getLastPosition(), null, /* accepted= */ true)
              : null;
    }
    // At full strength, the proposal would release the former holders before a commit.
    pending =
        epochStart != null
            && (pending || storage.getCommitPosition().epoch() < configuration.epoch())
            && !configuration.formerCopySets().isEmpty()
            && !configuration.getLearners().isEmpty()
            && configuration.recoveries().boundaries().getLastEpoch() < configuration.epoch()
            && proposalCount < MAX_PROPOSAL_COUNT;
  }

  void proposeIfPending() {
    if (pending && epochStart != null && replica.getUndecidedProposal() == null) {
      replica.proposeEpochStart(epochStart);
      proposalCount += replica.getUndecidedProposal() == null ? 0 : 1;
    }
  }
}
