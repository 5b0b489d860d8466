package io.gemlog.storage.checkpoint;

import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.util.random.RandomGenerator;

/** What a data directory belongs to. Only an upgrade of the format rewrites it. */
public record Identity(String clusterId, int serverId, long diskId, NameHasher hasher) {
  public static final int FORMAT_VERSION = 4;
  private static final int OLDEST_FORMAT_VERSION = 1;

  static Identity create(Settings settings, RandomGenerator random) {
    return new Identity(
        settings.get(NodeSettings.CLUSTER_ID),
        NodeSettings.getPartitionId(settings),
        random.nextLong(1, Long.MAX_VALUE),
        new NameHasher(random.nextLong(), random.nextLong()));
  }

  /**
   * Reads the identity file, and refuses one of an unknown format, or of another cluster or server.
   * It marks an older format as upgraded, so that no older server opens what is written next.
   */
  static Identity load(DataDirectory directory, Settings settings) throws IOException {
    ByteReader reader = directory.readFile(DataDirectory.IDENTITY);
    int version = reader.readInt();
    if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
      checkMatch("format-version", version, FORMAT_VERSION);
    }
    Identity identity =
        new Identity(
            reader.readString(),
            reader.readVarInt(),
            reader.readLong(),
            new NameHasher(reader.readLong(), reader.readLong()));
    checkMatch("cluster-id", identity.clusterId, settings.get(NodeSettings.CLUSTER_ID));
    checkMatch("id", Partitions.getServerId(identity.serverId), settings.get(NodeSettings.ID));
    checkMatch(
        "partition",
        Partitions.getPartition(identity.serverId),
        settings.get(NodeSettings.PARTITION));
    if (version != FORMAT_VERSION) {
      directory.replaceFile(DataDirectory.IDENTITY, identity::writeTo);
    }
    return identity;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeInt(FORMAT_VERSION).writeString(clusterId).writeVarLong(serverId);
    writer.writeLong(diskId).writeLong(hasher.key0()).writeLong(hasher.key1());
  }

  private static void checkMatch(String field, Object stored, Object expected) throws IOException {
    if (!stored.equals(expected)) {
      throw new IOException(
          "the data directory has %s=%s, but this server has %s=%s"
              .formatted(field, stored, field, expected));
    }
  }
}
