package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a log's slot in the {@link LogIndex}, as an index file stores them.
 *
 * @param sequence of the log's last change, or 0 if there is nothing to update
 * @param properties null if they are unchanged
 */
record IndexUpdate(
    NameHasher.Fingerprint fingerprint,
    long sequence,
    long lastEntryNumber,
    long firstEntryNumber,
    boolean exists,
    @Nullable LogProperties properties) {
  static final IndexUpdate NONE =
      of(new NameHasher.Fingerprint(0, 0), 0, LogState.NEVER_WRITTEN, false);

  private static final int MAX_FIXED_BYTES = 42;

  static IndexUpdate of(
      NameHasher.Fingerprint fingerprint, long sequence, LogState state, boolean withProperties) {
    return new IndexUpdate(
        fingerprint,
        sequence,
        state.lastEntryNumber(),
        state.firstEntryNumber(),
        state.exists(),
        withProperties ? state.properties() : null);
  }

  LogState toState(LogProperties currentProperties) {
    return new LogState(
        exists,
        firstEntryNumber,
        lastEntryNumber,
        properties != null ? properties : currentProperties);
  }

  int getMaxBytes() {
    return MAX_FIXED_BYTES + (properties == null ? 0 : properties.estimateBytes());
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(fingerprint.high()).writeInt(fingerprint.low());
    writer.writeVarLong(sequence).writeVarLong(lastEntryNumber).writeVarLong(firstEntryNumber);
    writer.writeBoolean(exists).writeNullable(properties, LogProperties::writeTo);
  }

  static IndexUpdate readFrom(ByteReader reader) {
    return new IndexUpdate(
        new NameHasher.Fingerprint(reader.readLong(), reader.readInt()),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readNullable(LogProperties::readFrom));
  }

  /** Collects the updates of a memtable's changes, without those that a later one replaces. */
  static final class Collector {
    private final ByteWriter output;
    private @Nullable LogName replaceableName;
    private int replaceableOffset;

    Collector(ByteWriter output) {
      this.output = output;
    }

    /** Takes the update that follows {@code change} in its slab. Changes come in key order. */
    void addUpdateOf(EncodedChange change) {
      int start = change.offset() + change.length();
      ByteReader reader = new ByteReader(change.array(), start, change.array().length - start);
      IndexUpdate update = readFrom(reader);
      if (update.sequence > 0) {
        if (change.key().name().equals(replaceableName)) {
          output.truncate(replaceableOffset);
        }
        replaceableName = update.properties == null ? change.key().name() : null;
        replaceableOffset = output.getSize();
        output.writeRawBytes(change.array(), start, reader.getOffset() - start);
      }
    }
  }
}
