package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.random.RandomGenerator;

/**
 * What the configuration log publishes about the cluster as a whole.
 *
 * @param bootstrapId a random id that distinguishes this cluster from another with the same {@code
 *     cluster-id}. It is 0 in a state of release 0.1.0, until the migration assigns one
 * @param decisionCount a number of decisions of the log, all of which the view reflects. Unlike the
 *     view's index, it rises for as long as servers write
 * @param awaitsCursorReset whether the cluster was restored from a backup, and no operator has
 *     confirmed that the applications have discarded the entry numbers of the exported cluster
 * @param reachedTimeMillis a Unix time that is known to have been reached, or 0. It never falls
 */
public record ClusterMetadata(
    long bootstrapId, long decisionCount, boolean awaitsCursorReset, long reachedTimeMillis) {
  /** Says why a cluster that {@link #awaitsCursorReset} refuses a stored entry number. */
  public static final String CURSOR_RESET_ADVICE =
      "the cluster was restored from a backup, and reuses entry numbers of the exported one: discard stored entry numbers, and then run `gemlog admin confirm-cursor-reset`";

  /** The metadata of an empty view, and of a state of release 0.1.0. */
  public static final ClusterMetadata NONE = new ClusterMetadata(0, 0);

  /** Stands for the id of a cluster that awaits its migration from release 0.1.0. Never sent. */
  public static final long UNASSIGNED_BOOTSTRAP_ID = -1;

  /** Version 2 encodes a feature level. Below this one, it has no bootstrap id. */
  static final int VERSION_2_FEATURE_LEVEL = 2;

  public ClusterMetadata(long bootstrapId, long decisionCount) {
    this(bootstrapId, decisionCount, /* awaitsCursorReset= */ false, /* reachedTimeMillis= */ 0);
  }

  public static ClusterMetadata ofNewCluster(RandomGenerator random) {
    return new ClusterMetadata(generateEvenId(random) + 1, 0);
  }

  /** Returns the metadata with which a cluster of release 0.1.0 continues. */
  public static ClusterMetadata ofMigratedCluster(RandomGenerator random) {
    return new ClusterMetadata(generateEvenId(random), 0);
  }

  /** Returns whether the cluster has had {@code bootstrapId} since its creation. */
  public static boolean isOriginalId(long bootstrapId) {
    return bootstrapId % 2 == 1;
  }

  private static long generateEvenId(RandomGenerator random) {
    return 2 * random.nextLong(1, Long.MAX_VALUE / 2);
  }

  public boolean hasBootstrapId() {
    return bootstrapId != 0;
  }

  public ClusterMetadata withDecisionCount(long count) {
    return new ClusterMetadata(bootstrapId, count, awaitsCursorReset, reachedTimeMillis);
  }

  public ClusterMetadata withCursorResetAwaited(boolean awaited) {
    return new ClusterMetadata(bootstrapId, decisionCount, awaited, reachedTimeMillis);
  }

  public ClusterMetadata withReachedTime(long timeMillis) {
    return new ClusterMetadata(bootstrapId, decisionCount, awaitsCursorReset, timeMillis);
  }

  public void writeTo(ByteWriter writer) {
    if (writer.getVersion() == 2) {
      writer.writeVarLong(VERSION_2_FEATURE_LEVEL);
    }
    if (writer.getVersion() >= 2) {
      writer.writeLong(bootstrapId).writeVarLong(decisionCount);
    }
    if (writer.getVersion() >= 3) {
      writer.writeBoolean(awaitsCursorReset).writeLong(reachedTimeMillis);
    }
  }

  public static ClusterMetadata readFrom(ByteReader reader) {
    if (reader.getVersion() == 2) {
      reader.readVarInt();
    }
    return reader.getVersion() >= 2
        ? new ClusterMetadata(
            reader.readLong(),
            reader.readVarLong(),
            reader.getVersion() >= 3 && reader.readBoolean(),
            reader.getVersion() >= 3 ? reader.readLong() : 0)
        : NONE;
  }
}
