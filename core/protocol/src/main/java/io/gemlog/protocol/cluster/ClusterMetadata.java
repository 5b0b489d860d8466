package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the configuration log publishes about the cluster as a whole.
 *
 * @param featureLevel the protocol version that every node must support. It never falls
 * @param bootstrapId a random id that distinguishes this cluster from another with the same {@code
 *     cluster-id}, or 0 at feature level 1
 * @param decisionCount a number of decisions of the log, all of which the view reflects. Unlike the
 *     view's index, it rises for as long as servers write
 */
public record ClusterMetadata(int featureLevel, long bootstrapId, long decisionCount) {
  public static final ClusterMetadata LEVEL_1 = new ClusterMetadata(1, 0, 0);

  /** Replaces the bootstrap id of a node whose cluster is or was at feature level 1. Never sent. */
  public static final long LEVEL_1_BOOTSTRAP_ID = -1;

  public static ClusterMetadata ofNewCluster(int level, RandomGenerator random) {
    return new ClusterMetadata(level, level >= 2 ? generateEvenId(random) + 1 : 0, 0);
  }

  /** Returns whether the cluster has had {@code bootstrapId} since its creation. */
  public static boolean isOriginalId(long bootstrapId) {
    return bootstrapId % 2 == 1;
  }

  /** Returns this metadata at {@code level}, with a bootstrap id if that level has one. */
  public ClusterMetadata withFeatureLevel(int level, RandomGenerator random) {
    return new ClusterMetadata(
        level,
        level >= 2 && bootstrapId == 0 ? generateEvenId(random) : bootstrapId,
        decisionCount);
  }

  private static long generateEvenId(RandomGenerator random) {
    return 2 * random.nextLong(1, Long.MAX_VALUE / 2);
  }

  /** Returns why the cluster must refuse a node of {@code protocolVersion}, or null. */
  public @Nullable String findVersionRefusal(int protocolVersion) {
    return protocolVersion >= featureLevel
        ? null
        : "protocolVersion=%d is below the cluster's featureLevel=%d: upgrade this node"
            .formatted(protocolVersion, featureLevel);
  }

  public void writeTo(ByteWriter writer) {
    if (writer.getVersion() >= 2) {
      writer.writeVarLong(featureLevel).writeLong(bootstrapId).writeVarLong(decisionCount);
    }
  }

  public static ClusterMetadata readFrom(ByteReader reader) {
    return reader.getVersion() >= 2
        ? new ClusterMetadata(reader.readVarInt(), reader.readLong(), reader.readVarLong())
        : LEVEL_1;
  }
}
