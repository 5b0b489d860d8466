package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The first changes of a {@link ChangeRange}, in key order.
 *
 * @param last whether the range has no further change; otherwise {@code changes} is not empty
 */
public record ChangePage(List<StoredChange> changes, boolean last) {
  public long estimateBytes() {
    return changes instanceof EncodedChanges encoded
        ? encoded.getSizeBytes()
        : changes.stream().mapToLong(stored -> stored.change().estimateBytes()).sum();
  }

  public void writeTo(ByteWriter writer) {
    if (changes instanceof EncodedChanges encoded) {
      encoded.writeTo(writer);
    } else {
      writer.writeList(changes, StoredChange::writeTo);
    }
    writer.writeBoolean(last);
  }

  public static ChangePage readFrom(ByteReader reader) {
    return new ChangePage(reader.readList(StoredChange::readFrom), reader.readBoolean());
  }
}
