package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of recent writes to one shard, by client, which make retries exactly-once.
 *
 * <p>A session is dropped only when all of its requests were created before the horizon, and the
 * primary refuses any such request. Clocks therefore decide when a session expires, but never
 * whether a write is applied twice.
 */
public final class ClientSessions {
  /** What a write did; the components are those of its {@link Receipt}. */
  public record Outcome(boolean applied, long lastEntryNumber) {}

  private final Long2ObjectHashMap<Session> sessions = new Long2ObjectHashMap<>();
  private long horizonMillis;

  /** Returns the creation time below which requests may have been forgotten. */
  public long getHorizonMillis() {
    return horizonMillis;
  }

  /** Returns the highest request id of {@code clientId} that the shard has processed, or 0. */
  public long getLastRequestId(long clientId) {
    Session session = sessions.get(clientId);
    return session == null ? 0 : session.lastRequestId;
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

  public void applyRecord(ShardRecord record) {
    Receipt receipt = record.receipt();
    if (receipt != null) {
      sessions.computeIfAbsent(receipt.clientId(), (long _) -> new Session()).addReceipt(receipt);
    } else if (record.change() instanceof Change.SessionExpiry expiry) {
      horizonMillis = Math.max(horizonMillis, expiry.horizonMillis());
      sessions.values().removeIf(session -> session.createdMillis < horizonMillis);
    }
  }

  public byte[] encode() {
    return ByteWriter.encode(
        writer -> {
          writer.writeLong(horizonMillis).writeVarLong(sessions.size());
          sessions.forEachLong((clientId, session) -> session.writeTo(writer.writeLong(clientId)));
        });
  }

  public static ClientSessions decode(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    ClientSessions decoded = new ClientSessions();
    decoded.horizonMillis = reader.readLong();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      decoded.sessions.put(reader.readLong(), Session.readFrom(reader));
    }
    reader.checkEnd();
    return decoded;
  }

  /**
   * At least one outcome, in a ring that is sorted by request id. Outcomes that the client no
   * longer needs stay until the ring is full or is read, so a write loads nothing from it.
   */
  private static final class Session {
    /** A ring shrinks once it is this many times too long. */
    private static final int MAX_OVERSIZE_FACTOR = 8;

    /** Pairs of a request id and its last entry number, which is complemented for a conflict. */
    private long[] ring = new long[4];

    private int head;
    private int count;
    private long createdMillis;

    private long lastRequestId;
    private long oldestRetainedId;

    void addReceipt(Receipt receipt) {

      long last = receipt.lastEntryNumber();
      addOutcome(receipt.requestId(), receipt.applied() ? last : ~last);
      oldestRetainedId =
          Math.max(oldestRetainedId, Math.min(receipt.oldestRetainedId(), lastRequestId));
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

    @Nullable Outcome findOutcome(long requestId) {
      dropReleasedOutcomes();
      int index = findIndex(requestId);
      if (index == count || getRequestId(index) != requestId) {
        return null;
      }
      long outcome = ring[getOffset(index) + 1];
      return new Outcome(outcome >= 0, outcome >= 0 ? outcome : ~outcome);
    }

    void writeTo(ByteWriter writer) {
      dropReleasedOutcomes();
      writer.writeVarLong(count).writeLong(createdMillis);
      for (int index = 0; index < count; index++) {
        writer.writeVarLong(getRequestId(index)).writeLong(ring[getOffset(index) + 1]);
      }
    }

    static Session readFrom(ByteReader reader) {
      Session session = new Session();
      int count = reader.readCount();
      session.createdMillis = reader.readLong();
      while (session.count < count) {
        session.addOutcome(reader.readVarLong(), reader.readLong());
      }
      return session;
    }

    private void addOutcome(long requestId, long outcome) {
      if (2 * count == ring.length) {
        dropReleasedOutcomes();
        int fittingLength = Integer.highestOneBit(6 * count);
        if (fittingLength > ring.length || ring.length > MAX_OVERSIZE_FACTOR * fittingLength) {
          resizeRing(fittingLength);
        }
      }
      lastRequestId = requestId;
      int offset = getOffset(count++);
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
