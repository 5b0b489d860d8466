package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import java.util.Arrays;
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
    return session == null ? 0 : session.requestIds[session.end - 1];
  }

  public @Nullable Outcome findOutcome(long clientId, long requestId) {
    Session session = sessions.get(clientId);
    return session == null ? null : session.findOutcome(requestId);
  }

  /** Returns whether a horizon of {@code candidateMillis} would drop a session. */
  public boolean hasSessionBefore(long candidateMillis) {
    return sessions.values().stream().anyMatch(session -> session.createdMillis < candidateMillis);
  }

  public void applyRecord(ShardRecord record) {
    Receipt receipt = record.receipt();
    if (receipt != null) {
      sessions.computeIfAbsent(receipt.clientId(), (long _) -> new Session(2)).addReceipt(receipt);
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

  /** At least one outcome, in {@code [start, end)} of two parallel arrays sorted by request id. */
  private static final class Session {
    private long[] requestIds;

    /** The last entry number, complemented for a conflict. */
    private long[] outcomes;

    private int start;
    private int end;
    private long createdMillis;

    Session(int capacity) {
      requestIds = new long[capacity];
      outcomes = new long[capacity];
    }

    void addReceipt(Receipt receipt) {
      while (start < end && requestIds[start] < receipt.oldestRetainedId()) {
        start++;
      }
      if (end == requestIds.length) {
        int capacity = 2 * (end - start) + 8;
        requestIds = Arrays.copyOfRange(requestIds, start, start + capacity);
        outcomes = Arrays.copyOfRange(outcomes, start, start + capacity);
        end -= start;
        start = 0;
      }
      requestIds[end] = receipt.requestId();
      outcomes[end++] = receipt.applied() ? receipt.lastEntryNumber() : ~receipt.lastEntryNumber();
      createdMillis = Math.max(createdMillis, receipt.createdMillis());
    }

    @Nullable Outcome findOutcome(long requestId) {
      int index = Arrays.binarySearch(requestIds, start, end, requestId);
      if (index < 0) {
        return null;
      }
      long outcome = outcomes[index];
      return new Outcome(outcome >= 0, outcome >= 0 ? outcome : ~outcome);
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(end - start).writeLong(createdMillis);
      for (int index = start; index < end; index++) {
        writer.writeVarLong(requestIds[index]).writeLong(outcomes[index]);
      }
    }

    static Session readFrom(ByteReader reader) {
      Session session = new Session(reader.readCount());
      session.createdMillis = reader.readLong();
      for (; session.end < session.requestIds.length; session.end++) {
        session.requestIds[session.end] = reader.readVarLong();
        session.outcomes[session.end] = reader.readLong();
      }
      return session;
    }
  }
}
