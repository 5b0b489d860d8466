package io.gemlog.storage.change;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangeKey;

/**
 * The key of a stored change. Within a log, {@code lastEntryNumber} never falls as {@code sequence}
 * rises, so a search may use either.
 *
 * @param lastEntryNumber the log's last entry number after the change
 */
public record StoreKey(LogName name, long sequence, long lastEntryNumber)
    implements Comparable<StoreKey> {
  @Override
  public int compareTo(StoreKey other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  public ChangeKey toChangeKey() {
    return new ChangeKey(name, sequence);
  }

  public void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    writer.writeVarLong(sequence).writeVarLong(lastEntryNumber);
  }

  public static StoreKey readFrom(ByteReader reader) {
    return new StoreKey(LogName.readFrom(reader), reader.readVarLong(), reader.readVarLong());
  }
}
