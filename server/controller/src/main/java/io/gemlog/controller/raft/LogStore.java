package io.gemlog.controller.raft;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FrameFile;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity, term and log of a controller, in memory and in a {@link FrameFile}.
 *
 * <p>MicroRaft expects its store to block until data is durable. This one never blocks the event
 * loop; {@link RaftReplica} instead holds back every effect that depends on an unsynced write. The
 * vote is not stored, since a restarted controller never votes in a term that it has seen.
 */
final class LogStore implements RaftStore {
  private static final Logger LOG = LoggerFactory.getLogger(LogStore.class);
  private static final String FILE_NAME = "raft.log";
  private static final int FORMAT_VERSION = 4;

  /** Every version from this one has the same layout. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  private enum RecordType {
    TERM,
    ENTRY,
    TRUNCATION
  }

  private final FrameFile file;
  private final EventLoop loop;
  private final String clusterId;
  private final long bootId;
  private ControllerId self;
  private int term;
  private @Nullable LogImage log;

  /** Loads the disk, and formats it if it is empty or corrupt. It blocks. */
  LogStore(NodeContext context) throws IOException {
    loop = context.loop();
    clusterId = context.settings().get(NodeSettings.CLUSTER_ID);
    self = new ControllerId(context.settings().get(NodeSettings.ID), loop.getRandom().nextLong());
    file = new FrameFile(loop, context.disk(), FILE_NAME);
    List<ByteReader> frames = List.of();
    try {
      frames = FrameFile.readFrames(context.disk(), FILE_NAME);
    } catch (MalformedDataException e) {
      LOG.error("{}; rejoining as {}", e.getMessage(), self);
      context.disk().renameFile(FILE_NAME, FILE_NAME + ".corrupt");
    }
    long fingerprint = frames.isEmpty() ? 0 : FrameFile.getFingerprint(frames.getLast());
    if (frames.isEmpty()) {
      rewriteFile();
    } else {
      replayFrames(frames);
    }
    LogMarker marker = new LogMarker(context.disk().openBootMarker());
    bootId = marker.resumeLog(fingerprint, loop.getRandom());
    file.setWriteListener(marker);
  }

  /** Returns the {@link LogMarker boot id}. */
  long getBootId() {
    return bootId;
  }

  FrameFile getFile() {
    return file;
  }

  ControllerId getSelf() {
    return self;
  }

  int getTerm() {
    return term;
  }

  /** Returns the log, or null if this controller has joined no group. */
  @Nullable LogImage findLog() {
    return log;
  }

  /** Replaces the term and the log. It must precede the start of a Raft node. */
  void installLog(int newTerm, LogImage newLog) {
    term = newTerm;
    log = newLog;
    rewriteFile();
  }

  /** Discards the log and takes a new identity. */
  void reformatDisk() {
    self = new ControllerId(self.id(), loop.getRandom().nextLong());
    term = 0;
    log = null;
    rewriteFile();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    if (state.getTerm() != term) {
      term = state.getTerm();
      file.appendRecord(writer -> writer.writeEnum(RecordType.TERM).writeVarLong(term));
    }
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      requireNonNull(log).appendEntry(entry);
      file.appendRecord(writer -> LogCodec.writeEntry(entry, writer.writeEnum(RecordType.ENTRY)));
    }
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    requireNonNull(log).truncateFrom(index);
    file.appendRecord(writer -> writer.writeEnum(RecordType.TRUNCATION).writeVarLong(index));
  }

  @Override
  public void persistSnapshotChunk(SnapshotChunk snapshot) {
    requireNonNull(log).installSnapshot(snapshot);
    rewriteFile();
  }

  /** Does nothing: whether this controller votes follows from the log. */
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  /** Does nothing: every log starts with a snapshot, which names the members. */
  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  /** Does nothing: storing the snapshot has compacted the log. */
  @Override
  public void truncateLogEntriesUntil(long index) {}

  /** Does nothing: a snapshot of one chunk is never incomplete. */
  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  /** Does nothing: every update starts its own sync. */
  @Override
  public void flush() {}

  private void rewriteFile() {
    file.replaceContents(
        writer -> {
          self.writeTo(writer.writeInt(FORMAT_VERSION).writeString(clusterId));
          writer.writeVarLong(term).writeNullable(log, LogImage::writeTo);
        });
  }

  /**
   * Frames with valid checksums that do not parse are no disk fault, so the file stays as it is.
   */
  private void replayFrames(List<ByteReader> frames) throws IOException {
    try {
      readHeader(frames.getFirst());
      frames.forEach(this::replayRecords);
    } catch (RuntimeException e) {
      throw new IOException("file=" + FILE_NAME + " is malformed: " + e.getMessage(), e);
    }
  }

  private void readHeader(ByteReader reader) throws IOException {
    int version = reader.readInt();
    if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
      checkHeaderField("formatVersion", version, FORMAT_VERSION);
    }
    checkHeaderField("clusterId", reader.readString(), clusterId);
    ControllerId stored = ControllerId.readFrom(reader);
    checkHeaderField("id", stored.id(), self.id());
    self = stored;
    term = reader.readVarInt();
    log = reader.readNullable(LogImage::readFrom);
  }

  private static void checkHeaderField(String name, Object stored, Object expected)
      throws IOException {
    if (!stored.equals(expected)) {
      throw new IOException(
          "the data directory has %s=%s: expected %s".formatted(name, stored, expected));
    }
  }

  private void replayRecords(ByteReader reader) {
    while (reader.hasRemaining()) {
      switch (reader.readEnum(RecordType.values())) {
        case TERM -> term = reader.readVarInt();
        case ENTRY -> requireNonNull(log).appendEntry(LogCodec.readEntry(reader));
        case TRUNCATION -> requireNonNull(log).truncateFrom(reader.readVarLong());
      }
    }
  }
}
