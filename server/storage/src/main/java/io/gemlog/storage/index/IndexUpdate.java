package io.gemlog.storage.index;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.property.PropertyRuns;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a log's slot in the {@link LogIndex}, as an index file stores them.
 *
 * @param sequence of the log's last change. With 0, it updates nothing in a memtable, and removes
 *     the log in an index file
 * @param changesProperties whether the change belongs in the {@link PropertyRuns}
 * @param summary of the properties, or null if it is unchanged
 */
public record IndexUpdate(
    NameHasher.Fingerprint fingerprint,
    long sequence,
    long lastEntryNumber,
    long firstEntryNumber,
    long createdAfter,
    boolean exists,
    boolean changesProperties,
    @Nullable LogProperties summary) {
  public static final IndexUpdate NONE =
      of(new NameHasher.Fingerprint(0, 0), 0, LogState.NEVER_WRITTEN, false, false);

  private static final int MAX_FIXED_BYTES = 51;

  private static final int EXISTS = 1;
  private static final int CHANGES_PROPERTIES = 2;
  private static final int PARTIAL_SUMMARY = 4;
  private static final int HAS_CREATED_AFTER = 8;

  public static IndexUpdate of(
      NameHasher.Fingerprint fingerprint,
      long sequence,
      LogState state,
      boolean withSummary,
      boolean changesProperties) {
    return new IndexUpdate(
        fingerprint,
        sequence,
        state.lastEntryNumber(),
        state.firstEntryNumber(),
        state.createdAfter(),
        state.exists(),
        changesProperties,
        withSummary ? state.properties() : null);
  }

  public LogState toState(LogProperties currentSummary) {
    return new LogState(
        exists,
        firstEntryNumber,
        lastEntryNumber,
        summary != null ? summary : currentSummary,
        createdAfter);
  }

  public int getMaxBytes() {
    return MAX_FIXED_BYTES + (summary == null ? 0 : summary.estimateBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(fingerprint.high()).writeInt(fingerprint.low());
    writer.writeVarLong(sequence).writeVarLong(lastEntryNumber).writeVarLong(firstEntryNumber);
    writer.writeByte(
        (exists ? EXISTS : 0)
            | (createdAfter > 0 ? HAS_CREATED_AFTER : 0)
            | (changesProperties ? CHANGES_PROPERTIES : 0)
            | (summary != null && PropertySummary.isPartial(summary) ? PARTIAL_SUMMARY : 0));
    if (createdAfter > 0) {
      writer.writeVarLong(createdAfter);
    }
    writer.writeNullable(
        summary, (value, output) -> PropertySummary.withPartialFlag(value, false).writeTo(output));
  }

  static IndexUpdate readFrom(ByteReader reader) {
    var fingerprint = new NameHasher.Fingerprint(reader.readLong(), reader.readInt());
    long sequence = reader.readVarLong();
    long lastEntryNumber = reader.readVarLong();
    long firstEntryNumber = reader.readVarLong();
    int flags = reader.readByte();
    return new IndexUpdate(
        fingerprint,
        sequence,
        lastEntryNumber,
        firstEntryNumber,
        (flags & HAS_CREATED_AFTER) == 0 ? 0 : reader.readVarLong(),
        (flags & EXISTS) != 0,
        (flags & CHANGES_PROPERTIES) != 0,
        reader.readBoolean() ? readSummary(reader, (flags & PARTIAL_SUMMARY) != 0) : null);
  }

  /** Reads the update that follows {@code change} in its slab. */
  public static IndexUpdate readAfter(EncodedChange change) {
    int start = change.offset() + change.length();
    return readFrom(new ByteReader(change.array(), start, change.array().length - start));
  }

  /** Format 1 has all properties here. */
  private static LogProperties readSummary(ByteReader reader, boolean partial) {
    return PropertySummary.summarizeProperties(
        PropertySummary.withPartialFlag(LogProperties.readFrom(reader), partial));
  }

  /** Collects the updates of a memtable's changes, without those that a later one replaces. */
  public static final class Collector {
    private final ByteWriter output;
    private @Nullable LogName replaceableName;
    private int replaceableOffset;

    public Collector(ByteWriter output) {
      this.output = output;
    }

    /** Takes and returns the update of {@code change}. Changes come in key order. */
    public IndexUpdate addUpdateOf(EncodedChange change) {
      IndexUpdate update = readAfter(change);
      if (update.sequence > 0) {
        if (change.key().name().equals(replaceableName)) {
          output.truncate(replaceableOffset);
        }
        replaceableName = update.summary == null ? change.key().name() : null;
        replaceableOffset = output.getSize();
        update.writeTo(output);
      }
      return update;
    }
  }
}
