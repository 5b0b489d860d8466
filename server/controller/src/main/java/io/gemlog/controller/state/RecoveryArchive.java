package io.gemlog.controller.state;

import static io.gemlog.protocol.message.SessionMessage.PROTOCOL_VERSION;

import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.MessageCodec;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The whole recovery history of each shard whose configuration has only its latest part. Every
 * controller derives it from the configurations that it applies, so no decision carries it. See
 * journal/recovery-archive.md.
 */
final class RecoveryArchive {
  /** One shard's history fits a frame, and takes a few milliseconds to extend. */
  static final int MAX_LENGTH = 1 << 14;

  /** Every snapshot has the archive. Above this size, a shard keeps only an equal share of it. */
  static final int MAX_SHARED_BYTES = 32 << 20;

  /** Encoded, which takes a fifth of the heap. Each begins with its version. */
  private final SortedMap<Integer, byte[]> historiesByShard = new TreeMap<>();

  private long sizeBytes;

  /** Returns the history of the shard whose current configuration is {@code configuration}. */
  RecoveryHistory getHistory(ShardConfiguration configuration) {
    byte[] encoded = historiesByShard.get(configuration.shard());
    if (encoded == null) {
      return configuration.recoveries();
    }
    ByteReader reader = new ByteReader(encoded);
    return RecoveryHistory.readFrom(
        reader.setVersion(MessageCodec.checkVersion(reader.readByte())));
  }

  /** Keeps what {@code next} no longer has of the history of {@code previous}. */
  void recordChange(ShardConfiguration previous, ShardConfiguration next, int shardCount) {
    boolean archived =
        previous.recoveries().isAbridged(shardCount) || historiesByShard.containsKey(next.shard());
    if (!archived || previous.recoveries().equals(next.recoveries())) {
      return;
    }
    RecoveryHistory whole = getHistory(previous).extendWith(next.recoveries());
    byte[] encoded = encodeHistory(whole.limitLength(MAX_LENGTH));
    long shareBytes = MAX_SHARED_BYTES / shardCount;
    if (sizeBytes > MAX_SHARED_BYTES && encoded.length > shareBytes) {
      long length = whole.lineage().ancestors().size() * shareBytes / encoded.length;
      encoded =
          encodeHistory(
              whole.limitLength(
                  Math.clamp(length, RecoveryHistory.getMaxLength(shardCount), MAX_LENGTH)));
    }
    putHistory(next.shard(), encoded);
  }

  /** Gives {@code child} the history of {@code ancestor}, from which it was split. */
  void copyHistory(int ancestor, int child) {
    byte[] encoded = historiesByShard.get(ancestor);
    if (encoded != null) {
      putHistory(child, encoded);
    }
  }

  /** Adds the histories of {@code other}. */
  void copyFrom(RecoveryArchive other) {
    other.historiesByShard.forEach(this::putHistory);
  }

  private void putHistory(int shard, byte[] encoded) {
    byte[] replaced = historiesByShard.put(shard, encoded);
    sizeBytes += encoded.length - (replaced == null ? 0 : replaced.length);
  }

  private static byte[] encodeHistory(RecoveryHistory history) {
    return ByteWriter.encode(
        PROTOCOL_VERSION, writer -> history.writeTo(writer.writeByte(PROTOCOL_VERSION)));
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(
        historiesByShard.entrySet(),
        (entry, output) -> output.writeVarLong(entry.getKey()).writeBytes(entry.getValue()));
  }

  void readFrom(ByteReader reader) {
    for (int count = reader.readCount(); count > 0; count--) {
      putHistory(reader.readVarInt(), reader.readBytes());
    }
  }
}
