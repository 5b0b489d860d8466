package io.gemlog.replication.witness;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.RecordLog;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageMemory;
import java.util.ArrayList;
import java.util.List;

/**
 * The records that this server has stored as a witness during one appointment. Owned by the loop.
 *
 * <p>A segment is a {@link ShardStorage} under a key above every shard number. Each record is one
 * entry of one log there, so it is flushed and checksummed like any other data. The header takes
 * the sequence of the start, and all sequences are one higher than the shard's, so that a segment
 * can start at 0. The fields of the header are the last entry numbers of empty logs, which the
 * storage keeps in memory.
 */
public final class Segment implements RecordLog {
  /** The next slot is that of {@link #getScratchKey}. */
  static final int MAX_SLOT = Integer.MAX_VALUE / Limits.MAX_SHARD_COUNT - 1;

  private static final LogName RECORDS = LogName.of("records");
  private static final LogName WITNESS_VERSION = LogName.of("witness-version");
  private static final LogName STREAM_EPOCH = LogName.of("stream-epoch");
  private static final LogName START_EPOCH = LogName.of("start-epoch");
  private static final LogName START_SEQUENCE = LogName.of("start-sequence");
  private static final LogName COMMIT_EPOCH = LogName.of("commit-epoch");
  private static final LogName COMMIT_SEQUENCE = LogName.of("commit-sequence");
  private static final LogName APPOINTMENT_STORED = LogName.of("appointment-stored");

  private final int key;
  private final ShardStorage entries;

  private Segment(Storage storage, int key) {
    this.key = key;
    this.entries = storage.openShard(key);
  }

  /** Returns the shard of the replica or segment that the {@link Storage} has at {@code key}. */
  public static int getShardOfKey(int key) {
    return key % Limits.MAX_SHARD_COUNT;
  }

  /** Returns a key for a temporary copy of {@code shard}, which the next start drops. */
  public static int getScratchKey(int shard) {
    return (MAX_SLOT + 1) * Limits.MAX_SHARD_COUNT + shard;
  }

  public static List<Segment> loadAll(Storage storage) {
    return storage.getShards().stream()
        .filter(key -> key >= Limits.MAX_SHARD_COUNT)
        .map(key -> new Segment(storage, key))
        .toList();
  }

  /** Creates an empty segment for {@code stream} in an unused {@code slot}. */
  static Segment create(Storage storage, int slot, StartStream stream) {
    Segment segment = new Segment(storage, slot * Limits.MAX_SHARD_COUNT + stream.shard());
    Position start = stream.commitPosition();
    long sequence = start.sequence() + 1;
    segment.beginTransfer(new Position(start.epoch(), sequence));
    List<StoredChange> header =
        List.of(
            createField(sequence, WITNESS_VERSION, stream.witnessVersion()),
            createField(sequence, STREAM_EPOCH, stream.epoch()),
            createField(sequence, START_EPOCH, start.epoch()),
            createField(sequence, START_SEQUENCE, start.sequence()));
    segment.entries.addTransferPage(new ChangePage(header, /* last= */ true));
    return segment;
  }

  /**
   * Lets the storage flush the uncommitted records of a segment that no stream will continue. They
   * become committed entries there, after the header has recorded the actual commit position.
   */
  void close() {
    long sequence = entries.getLastSequence();
    if (entries.getCommitSequence() < sequence && !isClosed()) {
      Position commit = getCommitPosition();
      List<StoredChange> fields =
          List.of(
              createField(sequence, COMMIT_EPOCH, commit.epoch()),
              createField(sequence, COMMIT_SEQUENCE, commit.sequence()));
      beginTransfer(entries.getLastPosition());
      entries.addTransferPage(new ChangePage(fields, /* last= */ false));
    }
    entries.commitThrough(sequence);
  }

  /** Returns whether the storage's commit point has stopped being that of the shard. */
  boolean isClosed() {
    return entries.getLogState(COMMIT_SEQUENCE).exists();
  }

  /**
   * Adds that fact to the header. The transfer that carries it never completes, so it moves no
   * commit point, and it ends with the next commit.
   */
  void markAppointmentStored() {
    if (!isAppointmentStored() && !isClosed()) {
      long sequence = entries.getCommitSequence() + 1;
      beginTransfer(new Position(entries.getLastPosition().epoch(), sequence));
      entries.addTransferPage(
          new ChangePage(List.of(createField(sequence, APPOINTMENT_STORED, 0)), /* last= */ false));
    }
  }

  /** Returns whether a primary has reported that its own disk has this appointment. */
  boolean isAppointmentStored() {
    return entries.getLogState(APPOINTMENT_STORED).exists();
  }

  private void beginTransfer(Position position) {
    entries.beginTransfer(new ShardSnapshot(position, new ClientSessions().encode()));
  }

  private static StoredChange createField(long sequence, LogName name, long value) {
    return new StoredChange(
        sequence, new LogChange.Append(name, value + 1, 0, EntryBatch.EMPTY, LogProperties.EMPTY));
  }

  private long getField(LogName name) {
    return entries.getLogState(name).lastEntryNumber();
  }

  int getKey() {
    return key;
  }

  int getSlot() {
    return key / Limits.MAX_SHARD_COUNT;
  }

  public int getShard() {
    return getShardOfKey(key);
  }

  long getWitnessVersion() {
    return getField(WITNESS_VERSION);
  }

  /**
   * Returns whether no commit before the end of the appointment is above the tail. An earlier
   * primary may have committed anything that the first primary to use this segment inherited.
   */
  boolean boundsCommits() {
    return getLastPosition().epoch() >= getField(STREAM_EPOCH);
  }

  public SegmentRange getRange() {
    Position start = new Position(getField(START_EPOCH), getField(START_SEQUENCE));
    Position commit =
        isClosed()
            ? new Position(getField(COMMIT_EPOCH), getField(COMMIT_SEQUENCE))
            : getCommitPosition();
    return new SegmentRange(getSlot(), start, commit, getLastPosition());
  }

  /**
   * Returns whether a damaged chunk may hold a record that follows the shard's {@code commit}. None
   * does if that is at or after the tail, as it is once a later epoch has replaced the records.
   */
  boolean hasDamageAfter(Position commit) {
    return getLastPosition().isAfter(commit)
        && entries.getDamagedRanges().stream()
            .anyMatch(damaged -> damaged.range().throughSequence() - 1 > commit.sequence());
  }

  /** Reads the records after {@code afterSequence} until they reach about {@code maxBytes}. */
  void readRecords(long afterSequence, int maxBytes, SegmentCallback callback) {
    if (afterSequence < getCommitSequence()) {
      ChangeKey afterKey = new ChangeKey(RECORDS, afterSequence + 1);
      ChangeRange range =
          new ChangeRange(afterKey.sequence(), entries.getCommitSequence(), afterKey, null);
      ShardStorage.Callback<ChangePage> handler =
          callback.withResultHandler(
              page -> passRecords(callback, decodeConsecutiveRecords(page, afterSequence)));
      if (entries.getDamagedRanges().isEmpty()) {
        entries.readChanges(range, maxBytes, handler);
      } else {
        entries.readIntactChanges(range, maxBytes, handler);
      }
      return;
    }
    passRecords(callback, getRecordsAfter(afterSequence, maxBytes));
  }

  private static List<ShardRecord> decodeConsecutiveRecords(ChangePage page, long afterSequence) {
    List<ShardRecord> records = new ArrayList<>();
    for (StoredChange stored : page.changes()) {
      long nextSequence = afterSequence + records.size() + 1;
      if (stored.change().name().equals(RECORDS) && stored.sequence() - 1 == nextSequence) {
        records.add(decodeRecord(stored.change()));
      }
    }
    return records;
  }

  private static void passRecords(SegmentCallback callback, List<ShardRecord> records) {
    if (records.isEmpty()) {
      callback.onUnreadable();
    } else {
      callback.onResult(records);
    }
  }

  @Override
  public long getCommitSequence() {
    return entries.getCommitSequence() - 1;
  }

  @Override
  public StorageMemory getMemory() {
    return entries.getMemory();
  }

  @Override
  public long getLastSequence() {
    return entries.getLastSequence() - 1;
  }

  @Override
  public long getDurableSequence() {
    return entries.getDurableSequence() - 1;
  }

  @Override
  public Position getPosition(long sequence) {
    return new Position(entries.getPosition(sequence + 1).epoch(), sequence);
  }

  @Override
  public ShardRecord getRecord(long sequence) {
    return decodeRecord(entries.getRecord(sequence + 1).change());
  }

  @Override
  public void appendRecord(ShardRecord record) {
    ByteWriter payload = new ByteWriter(record.estimateBytes());
    record.writeTo(payload);
    // A record may exceed the limit that EntryBatch.of enforces.
    int sizeBytes = payload.getSize();
    ByteWriter encoded = new ByteWriter(ByteWriter.getVarLongSize(sizeBytes) + sizeBytes);
    encoded.writeVarLong(sizeBytes).writeRawBytes(payload.getArray(), 0, sizeBytes);
    EntryBatch entry = new EntryBatch(1, encoded.getArray());
    Change change = new LogChange.Append(RECORDS, record.sequence(), 0, entry, LogProperties.EMPTY);
    entries.appendRecord(new ShardRecord(record.epoch(), record.sequence() + 1, null, change));
  }

  @Override
  public void truncateAfter(long sequence) {
    entries.truncateAfter(sequence + 1);
  }

  @Override
  public ShardRecord commitNextRecord() {
    return decodeRecord(entries.commitNextRecord().change());
  }

  @Override
  public void commitThrough(long sequence) {
    entries.commitThrough(sequence + 1);
  }

  private static ShardRecord decodeRecord(Change change) {
    ByteReader entry = new ByteReader(((LogChange.Append) change).entries().encoded());
    return ShardRecord.readFrom(new ByteReader(entry.readBytes()));
  }
}
