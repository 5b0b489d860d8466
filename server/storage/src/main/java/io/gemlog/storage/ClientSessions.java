package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent writes to one shard, by client, which make retries exactly-once.
 *
 * <p>A session is dropped only when all of its requests were created before the horizon, and the
 * primary refuses any such request. Clocks therefore decide when a session expires, but never
 * whether a write is applied twice.
 *
 * <p>It includes the shard's {@link EpochHistory}, its {@link TtlTimeline} and its highest
 * timestamp, so that checkpoints and transfers carry those too.
 */
public final class ClientSessions {
  /** What a write did; the components are those of its {@link Receipt}. */
  public record Outcome(boolean applied, long lastEntryNumber, boolean atLogStart) {}

  /** A session without its ring, and its part of the table. A primary has a second copy. */
  private static final int SESSION_BYTES = 128;

  private static final int MIN_RING_LENGTH = 4;
  private static final int NEW_SESSION_BYTES = SESSION_BYTES + MIN_RING_LENGTH * Long.BYTES;

  /**
   * The creation time of the encoded session whose outcomes are the {@link EpochHistory}. No
   * client's session has a negative one. Its client id is the {@link #getCopyCount}.
   */
  private static final long EPOCH_HISTORY_MILLIS = -1;

  /** Marks {@link Outcome#atLogStart} in a stored outcome. Entry numbers have at most 53 bits. */
  private static final long AT_LOG_START_BIT = 1L << 62;

  /** The two bits below that one hold the copy count of the outcome's commit, or 0 if unknown. */
  private static final int COPY_COUNT_SHIFT = 60;

  private static final int MAX_COPY_COUNT = 3;
  private static final long COPY_COUNT_MASK = (long) MAX_COPY_COUNT << COPY_COUNT_SHIFT;

  private final EpochHistory epochHistory = new EpochHistory();
  private final TtlTimeline ttlTimeline = new TtlTimeline();
  private final Long2ObjectHashMap<Session> sessions = new Long2ObjectHashMap<>();

  /** The same sessions in an order that new ones do not disturb, for a {@link Snapshot}. */
  private final ArrayList<Session> sessionList = new ArrayList<>();

  private @Nullable Snapshot incompleteSnapshot;

  /** Flips with each snapshot. A session with the other value is still to be encoded. */
  private boolean snapshotParity;

  private long horizonMillis;
  private long maxTimestampMillis;
  private long sizeBytes;
  private int copyCount;

  /** Returns the memory of the sessions. Their encoding is at most a sixteenth larger. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns by how much a new write with these fields would raise {@link #getSizeBytes}. */
  public long getGrowthBytes(long clientId, long oldestRetainedId) {
    Session session = sessions.get(clientId);
    return session == null
        ? NEW_SESSION_BYTES
        : (long) Long.BYTES * (session.getNextRingLength(oldestRetainedId) - session.ring.length);
  }

  /** Returns the creation time below which requests may have been forgotten. */
  public long getHorizonMillis() {
    return horizonMillis;
  }

  /** Returns the highest timestamp of an entry that the shard has applied since format 3, or 0. */
  public long getMaxTimestampMillis() {
    return maxTimestampMillis;
  }

  /** Returns the highest request id of {@code clientId} that the shard has processed, or 0. */
  public long getLastRequestId(long clientId) {
    Session session = sessions.get(clientId);
    return session == null ? 0 : session.lastRequestId;
  }

  /** Returns the number of the last {@link Change.CopyCount}, or 0. */
  public int getCopyCount() {
    return copyCount;
  }

  /** Returns the number of copies with which a write committed, or 0 if no outcome records it. */
  public int getCopyCount(long clientId, long requestId) {
    Session session = sessions.get(clientId);
    return session == null ? 0 : session.getCopyCount(requestId);
  }

  /**
   * Loads what the next receipt of each client changes in the corresponding element of {@code
   * tables}, and returns an arbitrary value. In each short loop, the cache misses overlap.
   */
  public static long prefetchSessions(ClientSessions[] tables, long[] clientIds, int count) {
    long sum = 0;
    @Nullable Session[] found = new Session[count];
    for (int index = 0; index < count; index++) {
      sum += tables[index].sessions.size();
    }
    for (int index = 0; index < count; index++) {
      found[index] = tables[index].sessions.get(clientIds[index]);
    }
    for (Session session : found) {
      sum += session == null ? 0 : session.oldestRetainedId + session.ring.length;
    }
    for (Session session : found) {
      sum += session == null ? 0 : session.getRequestId(session.count);
    }
    return sum;
  }

  public @Nullable Outcome findOutcome(long clientId, long requestId) {
    Session session = sessions.get(clientId);
    return session == null ? null : session.findOutcome(requestId);
  }

  /** Returns whether a horizon of {@code candidateMillis} would drop a session. */
  public boolean hasSessionBefore(long candidateMillis) {
    return sessions.values().stream().anyMatch(session -> session.createdMillis < candidateMillis);
  }

  /** Counts the sessions created after {@code millis}, or returns 0 if the client's own is one. */
  public long countOtherSessionsAfter(long clientId, long millis) {
    Session own = sessions.get(clientId);
    return own != null && own.createdMillis > millis
        ? 0
        : sessions.values().stream().filter(session -> session.createdMillis > millis).count();
  }

  /** Returns the last applied position of each of the latest epochs, oldest first. */
  public List<Position> getEpochCommits() {
    return epochHistory.getCommits();
  }

  public TtlTimeline getTtlTimeline() {
    return ttlTimeline;
  }

  /** Shortens {@link #getEpochCommits}. No former member or witness may hold needed records. */
  public void dropOldEpochs() {
    epochHistory.dropOldEpochs();
  }

  public void applyRecord(ShardRecord record) {
    epochHistory.addCommit(record.epoch(), record.sequence());
    if (record.change() instanceof LogChange.Append append && append.entries().count() > 0) {
      maxTimestampMillis = Math.max(maxTimestampMillis, append.timestampMillis());
    }
    Receipt receipt = record.receipt();
    if (receipt != null) {
      addReceipt(receipt);
      if (receipt.writerReceipt() != null) {
        addReceipt(receipt.writerReceipt().toClientReceipt());
      }
    } else if (record.change() instanceof Change.TtlTime time) {
      ttlTimeline.addSample(record.sequence(), time.elapsedMillis());
    } else if (record.change() instanceof Change.CopyCount change) {
      applyCopyCount(change);
    } else if (record.change() instanceof Change.SessionExpiry expiry) {
      completeSnapshot();
      horizonMillis = Math.max(horizonMillis, expiry.horizonMillis());
      sessions.values().removeIf(session -> session.createdMillis < horizonMillis);
      sessionList.removeIf(session -> session.createdMillis < horizonMillis);
      sessionList.trimToSize();
      recomputeSize();
    }
  }

  private void applyCopyCount(Change.CopyCount change) {
    copyCount = Math.min(change.copyCount(), MAX_COPY_COUNT);
    for (Change.CopyCount.Request request : change.pendingRequests()) {
      Session session = sessions.get(request.clientId());
      if (session != null) {
        if (incompleteSnapshot != null) {
          incompleteSnapshot.encodeSession(session);
        }
        session.setCopyCount(request.requestId(), copyCount);
      }
    }
  }

  private void addReceipt(Receipt receipt) {
    Session session = sessions.get(receipt.clientId());
    if (session == null) {
      session = addSession(receipt.clientId());
    } else {
      if (incompleteSnapshot != null) {
        incompleteSnapshot.encodeSession(session);
      }
      sizeBytes -= session.getSizeBytes();
    }
    session.addReceipt(receipt, copyCount);
    sizeBytes += session.getSizeBytes();
  }

  private Session addSession(long clientId) {
    Session session = new Session(clientId, snapshotParity);
    sessions.put(clientId, session);
    sessionList.add(session);
    return session;
  }

  private void recomputeSize() {
    sizeBytes = sessions.values().stream().mapToLong(Session::getSizeBytes).sum();
  }

  public byte[] encode() {
    return beginSnapshot().finishEncoding();
  }

  /** Captures the sessions in constant time, unless the previous snapshot is still incomplete. */
  public Snapshot beginSnapshot() {
    completeSnapshot();
    snapshotParity = !snapshotParity;
    incompleteSnapshot = new Snapshot();
    return incompleteSnapshot;
  }

  private void completeSnapshot() {
    if (incompleteSnapshot != null) {
      incompleteSnapshot.encodeSlice(Integer.MAX_VALUE);
    }
  }

  public static ClientSessions decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    ClientSessions decoded = new ClientSessions();
    decoded.horizonMillis = reader.readLong();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      decoded.readSession(reader);
    }
    decoded.maxTimestampMillis = reader.hasRemaining() ? reader.readLong() : 0;
    decoded.ttlTimeline.readSamples(reader);
    decoded.recomputeSize();
    return decoded;
  }

  private void readSession(ByteReader reader) {
    long clientId = reader.readLong();
    int outcomeCount = reader.readCount();
    long createdMillis = reader.readLong();
    LongLongConsumer consumer = epochHistory::addCommit;
    if (createdMillis != EPOCH_HISTORY_MILLIS) {
      Session session = addSession(clientId);
      session.createdMillis = createdMillis;
      consumer = session::addOutcome;
    } else {
      copyCount = (int) clientId;
    }
    for (int index = 0; index < outcomeCount; index++) {
      consumer.accept(reader.readVarLong(), reader.readLong());
    }
  }

  /** The sessions at one instant. Each is encoded by a slice, or else just before it changes. */
  public final class Snapshot {
    private final ByteWriter writer = new ByteWriter(SESSION_BYTES);
    private final long capturedTimestampMillis = maxTimestampMillis;
    private final byte[] encodedTimeline = ByteWriter.encode(ttlTimeline::writeTo);
    private int nextIndex;

    private Snapshot() {
      List<Position> commits = epochHistory.getCommits();
      writer
          .writeLong(horizonMillis)
          .writeVarLong(sessionList.size() + (commits.isEmpty() ? 0L : 1L));
      if (!commits.isEmpty()) {
        writer.writeLong(copyCount).writeVarLong(commits.size()).writeLong(EPOCH_HISTORY_MILLIS);
        for (Position commit : commits) {
          writer.writeVarLong(commit.epoch()).writeLong(commit.sequence());
        }
      }
    }

    public boolean isComplete() {
      return !equals(incompleteSnapshot);
    }

    /** Encodes sessions until they reach {@code maxBytes}, and returns their size. */
    public int encodeSlice(int maxBytes) {
      int start = writer.getSize();
      while (!isComplete() && writer.getSize() - start < maxBytes) {
        if (nextIndex < sessionList.size()) {
          encodeSession(sessionList.get(nextIndex++));
        } else {
          writer.writeLong(capturedTimestampMillis);
          writer.writeRawBytes(encodedTimeline, 0, encodedTimeline.length);
          incompleteSnapshot = null;
        }
      }
      return writer.getSize() - start;
    }

    /** Encodes any remaining sessions, and returns the input for {@link #decode}. */
    public byte[] finishEncoding() {
      encodeSlice(Integer.MAX_VALUE);
      return Arrays.copyOf(writer.getArray(), writer.getSize());
    }

    private void encodeSession(Session session) {
      if (session.snapshotParity != snapshotParity) {
        session.snapshotParity = snapshotParity;
        session.writeTo(writer);
      }
    }
  }

  /**
   * At least one outcome, in a ring that is sorted by request id. Outcomes that the client no
   * longer needs stay until the ring is full or is read, so a write loads nothing from it.
   */
  private static final class Session {
    /** A ring shrinks once it is this many times too long. */
    private static final int MAX_OVERSIZE_FACTOR = 8;

    private final long clientId;

    /** Pairs of a request id and its last entry number, which is complemented for a conflict. */
    private long[] ring = new long[MIN_RING_LENGTH];

    private int head;
    private int count;
    private long createdMillis;

    private long lastRequestId;
    private long oldestRetainedId;
    private boolean snapshotParity;

    Session(long clientId, boolean snapshotParity) {
      this.clientId = clientId;
      this.snapshotParity = snapshotParity;
    }

    long getSizeBytes() {
      return SESSION_BYTES + (long) Long.BYTES * ring.length;
    }

    void addReceipt(Receipt receipt, int copyCount) {
      long last =
          receipt.lastEntryNumber()
              | (receipt.atLogStart() ? AT_LOG_START_BIT : 0)
              | ((long) copyCount << COPY_COUNT_SHIFT);
      if (receipt.requestId() == lastRequestId && count > 0) {
        count--; // One attempt of a write id can have several writes, of which the last counts.
      }
      oldestRetainedId =
          Math.max(oldestRetainedId, Math.min(receipt.oldestRetainedId(), receipt.requestId()));
      addOutcome(receipt.requestId(), receipt.applied() ? last : ~last);
      createdMillis = Math.max(createdMillis, receipt.createdMillis());
    }

    private void dropReleasedOutcomes() {
      int releasedCount = findIndex(oldestRetainedId);
      head = getOffset(releasedCount);
      count -= releasedCount;
    }

    /** Returns the index of the first outcome at or above {@code requestId}. */
    private int findIndex(long requestId) {
      return BinarySearch.findBoundary(0, count, index -> getRequestId(index) < requestId);
    }

    long getRequestId(int index) {
      return ring[getOffset(index)];
    }

    /** Returns the offset in the ring of the outcome of {@code requestId}, or -1. */
    private int findOutcomeOffset(long requestId) {
      dropReleasedOutcomes();
      int index = findIndex(requestId);
      return index == count || getRequestId(index) != requestId ? -1 : getOffset(index) + 1;
    }

    private long getOutcomeBits(int offset) {
      return ring[offset] >= 0 ? ring[offset] : ~ring[offset];
    }

    @Nullable Outcome findOutcome(long requestId) {
      int offset = findOutcomeOffset(requestId);
      if (offset < 0) {
        return null;
      }
      long bits = getOutcomeBits(offset);
      return new Outcome(
          ring[offset] >= 0,
          bits & ~(AT_LOG_START_BIT | COPY_COUNT_MASK),
          (bits & AT_LOG_START_BIT) != 0);
    }

    int getCopyCount(long requestId) {
      int offset = findOutcomeOffset(requestId);
      return offset < 0
          ? 0
          : (int) ((getOutcomeBits(offset) & COPY_COUNT_MASK) >> COPY_COUNT_SHIFT);
    }

    void setCopyCount(long requestId, int copyCount) {
      int offset = findOutcomeOffset(requestId);
      if (offset >= 0) {
        long bits =
            (getOutcomeBits(offset) & ~COPY_COUNT_MASK) | ((long) copyCount << COPY_COUNT_SHIFT);
        ring[offset] = ring[offset] >= 0 ? bits : ~bits;
      }
    }

    void writeTo(ByteWriter writer) {
      dropReleasedOutcomes();
      writer.writeLong(clientId).writeVarLong(count).writeLong(createdMillis);
      for (int index = 0; index < count; index++) {
        writer.writeVarLong(getRequestId(index)).writeLong(ring[getOffset(index) + 1]);
      }
    }

    /**
     * Returns the length of the ring after a write that releases the ids below {@code retainedId}.
     */
    int getNextRingLength(long retainedId) {
      if (2 * count < ring.length) {
        return ring.length;
      }
      int retainedCount = count - findIndex(Math.max(retainedId, oldestRetainedId));
      int fittingLength = Math.max(MIN_RING_LENGTH, Integer.highestOneBit(6 * retainedCount));
      return fittingLength > ring.length || ring.length > MAX_OVERSIZE_FACTOR * fittingLength
          ? fittingLength
          : ring.length;
    }

    private void addOutcome(long requestId, long outcome) {
      if (2 * count == ring.length) {
        int length = getNextRingLength(oldestRetainedId);
        dropReleasedOutcomes();
        if (length != ring.length) {
          resizeRing(length);
        }
      }
      // A producer's append that was held follows later requests of its client.
      int index = count++;
      for (;
          requestId < lastRequestId && index > 0 && getRequestId(index - 1) > requestId;
          index--) {
        System.arraycopy(ring, getOffset(index - 1), ring, getOffset(index), 2);
      }
      lastRequestId = Math.max(lastRequestId, requestId);
      int offset = getOffset(index);
      ring[offset] = requestId;
      ring[offset + 1] = outcome;
    }

    private void resizeRing(int length) {
      long[] resized = new long[length];
      for (int index = 0; index < count; index++) {
        System.arraycopy(ring, getOffset(index), resized, 2 * index, 2);
      }
      ring = resized;
      head = 0;
    }

    private int getOffset(int index) {
      return (head + 2 * index) & (ring.length - 1);
    }
  }
}
