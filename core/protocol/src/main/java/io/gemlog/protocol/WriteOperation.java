package io.gemlog.protocol;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/** What a client asks to do to a log. */
public sealed interface WriteOperation {
  /**
   * Returns the change that this operation makes to a log in {@code state}.
   *
   * @param timestampMillis the timestamp of any new entries
   */
  Change toChange(LogName name, LogState state, long timestampMillis);

  /** Throws {@link IllegalArgumentException} if a batch is malformed or a limit is exceeded. */
  default void validate() {}

  /** Returns the entries that the operation appends. */
  default EntryBatch entries() {
    return EntryBatch.EMPTY;
  }

  /** Returns the properties that the client sets or removes with the operation. */
  default LogProperties propertyUpdates() {
    return LogProperties.EMPTY;
  }

  /** Returns false if the operation conflicts with {@code state} under every condition. */
  default boolean isApplicableTo(LogState state) {
    return true;
  }

  /** Returns whether a {@link PropertySummary} does not suffice to process this operation. */
  default boolean needsAllProperties() {
    return false;
  }

  /** Returns roughly the size of the operation's entries and properties. */
  default int estimateBytes() {
    return 0;
  }

  void writeTo(ByteWriter writer);

  static WriteOperation readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Append.TAG -> new Append(EntryBatch.readFrom(reader), LogProperties.readFrom(reader));
      case Trim.TAG -> new Trim(reader.readVarLong());
      case Delete.TAG -> new Delete();
      case Delete.KEEPING_TAG -> new Delete(LogProperties.readFrom(reader));
      case Fork.TAG ->
          new Fork(
              reader.readVarLong(),
              EntryBatch.readFrom(reader),
              reader.readString(),
              LogProperties.readFrom(reader),
              reader.getVersion() >= 4 ? reader.readVarLong() : 0,
              reader.getVersion() >= 4 ? reader.readVarLong() : 0,
              reader.getVersion() >= 4 ? reader.readString() : "");
      case Import.TAG ->
          new Import(reader.readVarLong(), reader.readLong(), EntryBatch.readFrom(reader));
      case PutSnapshot.TAG ->
          new PutSnapshot(
              SnapshotId.readFrom(reader),
              reader.readBoolean(),
              EntryBatch.readFrom(reader),
              reader.readNullable(ByteReader::readLong));
      case DiscardSnapshot.TAG -> new DiscardSnapshot(SnapshotId.readFrom(reader));
      case Fence.TAG -> new Fence(reader.readVarLong());
      default -> throw new MalformedDataException("unknown write operation tag=" + tag);
    };
  }

  /** Appends zero or more entries and updates properties. It creates the log if necessary. */
  record Append(EntryBatch entries, LogProperties propertyUpdates) implements WriteOperation {
    private static final int TAG = 1;

    @Override
    public boolean needsAllProperties() {
      return !propertyUpdates.isEmpty();
    }

    @Override
    public void validate() {
      entries.validate();
      Limits.checkLimit(
          "property update bytes", propertyUpdates.estimateBytes(), Limits.MAX_PROPERTIES_BYTES);
    }

    @Override
    public int estimateBytes() {
      return entries.encoded().length + propertyUpdates.estimateBytes();
    }

    @Override
    public boolean isApplicableTo(LogState state) {
      return !LifecycleProperties.isClosed(state)
          || (entries.count() == 0 && ForkProperties.onlyLinksForks(propertyUpdates));
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      return new LogChange.Append(
          name, state.lastEntryNumber() + 1, timestampMillis, entries, propertyUpdates);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      entries.writeTo(writer.writeByte(TAG));
      propertyUpdates.writeTo(writer);
    }
  }

  /** Removes the existing entries numbered below {@code beforeEntryNumber}. */
  record Trim(long beforeEntryNumber) implements WriteOperation {
    private static final int TAG = 2;

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      long first = Math.min(beforeEntryNumber, state.lastEntryNumber() + 1);
      return first <= state.firstEntryNumber()
          ? Change.NONE
          : new LogChange.Reset(name, state.withEntryRange(first, state.lastEntryNumber()));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(beforeEntryNumber);
    }
  }

  /**
   * Removes all entries and properties. The name keeps its last entry number and writer epoch, and
   * gets {@code propertyUpdates}, which need version 3, until its next delete.
   */
  record Delete(LogProperties propertyUpdates) implements WriteOperation {
    private static final int TAG = 3;
    private static final int KEEPING_TAG = 9;

    public Delete() {
      this(LogProperties.EMPTY);
    }

    @Override
    public void validate() {
      new Append(EntryBatch.EMPTY, propertyUpdates).validate();
      checkArgument(
          propertyUpdates.isEmpty() || ForkProperties.mayOutliveLog(propertyUpdates),
          "a deleted name keeps only the links of its forks");
    }

    @Override
    public int estimateBytes() {
      return propertyUpdates.isEmpty() ? 0 : propertyUpdates.estimateBytes();
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      LogState deleted = state.toDeleted();
      return state.exists() || ForkProperties.isLinked(state)
          ? new LogChange.Reset(
              name, deleted.withProperties(deleted.properties().merge(propertyUpdates)))
          : Change.NONE;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      if (propertyUpdates.isEmpty()) {
        writer.writeByte(TAG);
      } else {
        propertyUpdates.writeTo(writer.writeByte(KEEPING_TAG));
      }
    }
  }

  /**
   * Creates a fork at any entry number that its name has not used, or continues a {@linkplain
   * ForkProperties staged} one. It needs version 3.
   *
   * @param stagedChecksum leaves the log staged, or publishes it if empty
   * @param propertyUpdates are only checked while the log stays staged
   * @param firstRetainedNumber the first entry that a continued fork is to have, or 0 for any
   * @param remainingBytes the size of the fork's later writes, which must fit the quotas too
   * @param expiryProof the source's {@link ForkProperties#EXPIRY_PROOF}, or empty
   */
  record Fork(
      long firstEntryNumber,
      EntryBatch entries,
      String stagedChecksum,
      LogProperties propertyUpdates,
      long firstRetainedNumber,
      long remainingBytes,
      String expiryProof)
      implements WriteOperation {
    private static final int TAG = 8;
    private static final int MAX_CHECKSUM_CHARACTERS = 64;
    private static final int MAX_PROOF_CHARACTERS = 512;

    /** The {@link #remainingBytes} of a source that has not been measured. No quota admits it. */
    public static final long UNKNOWN_BYTES = 1L << 61;

    @Override
    public void validate() {
      Limits.checkLimit("firstRetainedNumber", firstRetainedNumber, firstEntryNumber);
      Limits.checkMinimum("remainingBytes", remainingBytes, 0);
      Limits.checkLimit("remainingBytes", remainingBytes, UNKNOWN_BYTES);
      Limits.checkLimit("firstEntryNumber", firstEntryNumber, Import.MAX_FIRST_ENTRY_NUMBER);
      Limits.checkLimit("checksum characters", stagedChecksum.length(), MAX_CHECKSUM_CHARACTERS);
      new Append(entries, propertyUpdates).validate();
      Limits.checkLimit("proof characters", expiryProof.length(), MAX_PROOF_CHARACTERS);
    }

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public int estimateBytes() {
      return entries.encoded().length + propertyUpdates.estimateBytes();
    }

    @Override
    public boolean isApplicableTo(LogState state) {
      return state.exists()
          ? ForkProperties.isStaged(state.properties())
              && firstEntryNumber == state.lastEntryNumber() + 1
              && (firstRetainedNumber == 0 || firstRetainedNumber >= state.firstEntryNumber())
          : firstEntryNumber > state.lastEntryNumber();
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      LogProperties updates = ForkProperties.toStagingUpdates(stagedChecksum);
      if (stagedChecksum.isEmpty()) {
        updates = state.exists() ? updates.addUpdates(propertyUpdates) : propertyUpdates;
      }
      return new LogChange.Append(name, firstEntryNumber, timestampMillis, entries, updates);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      entries.writeTo(writer.writeByte(TAG).writeVarLong(firstEntryNumber));
      boolean omitsProperties = writer.getVersion() < 4 && !stagedChecksum.isEmpty();
      (omitsProperties ? LogProperties.EMPTY : propertyUpdates)
          .writeTo(writer.writeString(stagedChecksum));
      if (writer.getVersion() >= 4) {
        writer
            .writeVarLong(firstRetainedNumber)
            .writeVarLong(remainingBytes)
            .writeString(expiryProof);
      }
    }
  }

  /**
   * Stores bytes that stand for the entries through {@code id.entryNumber()}. The primary turns it
   * into changes of the log's {@link SnapshotCatalog} and slots. It needs version 3.
   *
   * @param confirmed whether retention may trim those entries
   * @param data one entry
   * @param importedMillis the original timestamp of a snapshot of a backup, which replaces no other
   */
  record PutSnapshot(
      SnapshotId id, boolean confirmed, EntryBatch data, @Nullable Long importedMillis)
      implements WriteOperation {
    private static final int TAG = 5;

    public boolean imported() {
      return importedMillis != null;
    }

    public SnapshotInfo describeSnapshot(long timestampMillis) {
      int sizeBytes = new ByteReader(data.encoded()).readVarInt();
      int offset = data.encoded().length - sizeBytes;
      return new SnapshotInfo(
          id.name(),
          id.entryNumber(),
          sizeBytes,
          SnapshotInfo.computeChecksum(data.encoded(), offset, sizeBytes),
          importedMillis == null ? timestampMillis : importedMillis,
          confirmed);
    }

    @Override
    public void validate() {
      id.validate();
      Limits.checkMinimum("snapshot entryNumber", id.entryNumber(), 0);
      checkArgument(!(confirmed && id.isNamed()), "only an unnamed snapshot can be confirmed");
      checkArgument(data.count() == 1, "a snapshot has entries=%d instead of 1", data.count());
      data.validate();
    }

    /** A restore may divide a salvaged log, so its snapshot may precede the log's first entry. */
    @Override
    public boolean isApplicableTo(LogState state) {
      return state.exists()
          && id.entryNumber() <= state.lastEntryNumber()
          && (imported() || id.entryNumber() >= state.createdAfter());
    }

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public int estimateBytes() {
      return data.encoded().length + id.name().length();
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      throw new IllegalStateException(
          "the changes of a snapshot depend on the slots of log=" + name);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(TAG));
      data.writeTo(writer.writeBoolean(confirmed));
      writer.writeNullable(importedMillis, (millis, output) -> output.writeLong(millis));
    }
  }

  /** Removes a snapshot, or conflicts if the log has none with {@code id}. It needs version 3. */
  record DiscardSnapshot(SnapshotId id) implements WriteOperation {
    private static final int TAG = 6;

    @Override
    public void validate() {
      id.validate();
    }

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      throw new IllegalStateException(
          "the changes of a discard depend on the slots of log=" + name);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      id.writeTo(writer.writeByte(TAG));
    }
  }

  /**
   * Sets the {@linkplain WriterFence writer epoch} of a name, or conflicts unless that raises it.
   * It creates no log, and needs version 3.
   */
  record Fence(long epoch) implements WriteOperation {
    private static final int TAG = 7;

    @Override
    public void validate() {
      WriterFence.checkEpoch(epoch);
    }

    @Override
    public boolean needsAllProperties() {
      return true;
    }

    @Override
    public Change toChange(LogName name, LogState state, long timestampMillis) {
      LogProperties update = WriterFence.toProperty(epoch);
      return state.exists()
          ? new Append(EntryBatch.EMPTY, update).toChange(name, state, timestampMillis)
          : new LogChange.Reset(name, state.withProperties(state.properties().merge(update)));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(epoch);
    }
  }

  /**
   * Appends zero or more entries of a backup with their original numbers and timestamp. They must
   * continue the log, unless it is absent: then the skipped numbers count as trimmed.
   */
  record Import(long firstEntryNumber, long timestampMillis, EntryBatch entries)
      implements WriteOperation {
    private static final int TAG = 4;

    /** Keeps later entry numbers within an HTTP offset, and exact in JavaScript. */
    public static final long MAX_FIRST_ENTRY_NUMBER = 1L << 52;

    @Override
    public void validate() {
      Limits.checkLimit("firstEntryNumber", firstEntryNumber, MAX_FIRST_ENTRY_NUMBER);
      if (timestampMillis == Entry.LOST_TIMESTAMP) {
        throw new IllegalArgumentException("timestampMillis=" + timestampMillis + " is reserved");
      }
      entries.validate();
    }

    @Override
    public int estimateBytes() {
      return entries.encoded().length;
    }

    @Override
    public boolean isApplicableTo(LogState state) {
      return !state.exists()
          ? firstEntryNumber > state.lastEntryNumber()
          : firstEntryNumber == state.lastEntryNumber() + 1 && !LifecycleProperties.isClosed(state);
    }

    @Override
    public Change toChange(LogName name, LogState state, long clockMillis) {
      return new LogChange.Append(
          name, firstEntryNumber, timestampMillis, entries, LogProperties.EMPTY);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      entries.writeTo(
          writer.writeByte(TAG).writeVarLong(firstEntryNumber).writeLong(timestampMillis));
    }
  }
}
