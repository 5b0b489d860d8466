package io.gemlog.protocol.message;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages between a client and the primary of a shard. A client draws the ids of all of its
 * requests and subscriptions from one increasing counter that starts at 1.
 */
public sealed interface ClientMessage extends Message {
  /**
   * Appends, trims or deletes. A retry repeats {@code requestId}, and gets the original's outcome.
   * Each attempt is answered by a {@link WriteResult} or a {@link Refusal}, not necessarily in
   * order.
   *
   * @param previousId the client's latest earlier write to this shard that is still incomplete, or
   *     0. The primary refuses this write until it has processed that one
   * @param predecessorId an earlier write to this log that must have been applied, or 0. Otherwise
   *     this write conflicts
   * @param oldestRetainedId the shard may forget the outcomes of this client's lower ids. It is at
   *     most the id and the nonzero predecessor id of each incomplete write to the shard
   * @param createdMillis the client's estimate of the servers' clock. It may change between
   *     attempts only while no attempt can have taken effect
   */
  record Write(
      long requestId,
      long previousId,
      long predecessorId,
      long oldestRetainedId,
      long createdMillis,
      LogName name,
      WriteCondition condition,
      WriteOperation operation)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(previousId).writeVarLong(predecessorId);
      writer.writeVarLong(oldestRetainedId).writeLong(createdMillis);
      name.writeTo(writer);
      condition.writeTo(writer);
      operation.writeTo(writer);
    }

    static Write readFrom(ByteReader reader) {
      return new Write(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readLong(),
          LogName.readFrom(reader),
          WriteCondition.readFrom(reader),
          WriteOperation.readFrom(reader));
    }
  }

  /**
   * The committed outcome of a {@link Write}.
   *
   * @param applied false for a conflict
   * @param lastEntryNumber the log's last entry number after the write
   * @param copyCount the number of members that hold the write
   */
  record WriteResult(long requestId, boolean applied, long lastEntryNumber, int copyCount)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeBoolean(applied).writeVarLong(lastEntryNumber);
      writer.writeVarLong(copyCount);
    }

    static WriteResult readFrom(ByteReader reader) {
      return new WriteResult(
          reader.readVarLong(), reader.readBoolean(), reader.readVarLong(), reader.readVarInt());
    }
  }

  /**
   * A linearizable read of a log's state and of up to {@code maxEntries} entries.
   *
   * @param fromEntryNumber the first entry to return, raised to the first that is not trimmed; or 0
   *     for the last {@code maxEntries} entries
   * @param maxBytes the result ends with the entry at which its cost reaches this limit, or the
   *     server's own
   */
  record Read(
      long requestId,
      LogName name,
      long fromEntryNumber,
      int maxEntries,
      int maxBytes,
      boolean includeProperties)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      name.writeTo(writer);
      writer.writeVarLong(fromEntryNumber).writeVarLong(maxEntries).writeVarLong(maxBytes);
      writer.writeBoolean(includeProperties);
    }

    static Read readFrom(ByteReader reader) {
      return new Read(
          reader.readVarLong(),
          LogName.readFrom(reader),
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readVarInt(),
          reader.readBoolean());
    }
  }

  /** Answers a {@link Read} with consecutive entries, none above the last of {@code state}. */
  record ReadResult(long requestId, LogState state, List<Entry> entries) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      state.writeTo(writer);
      EncodedEntries.writeList(entries, writer);
    }

    static ReadResult readFrom(ByteReader reader) {
      return new ReadResult(
          reader.readVarLong(), LogState.readFrom(reader), reader.readList(Entry::readFrom));
    }
  }

  /** Lists the logs of one shard that start with {@code prefix}, in {@link LogName} order. */
  record ListLogs(
      long requestId,
      int shard,
      String prefix,
      @Nullable LogName afterName,
      int maxNames,
      boolean includeDeleted)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(shard).writeString(prefix);
      writer
          .writeNullable(afterName, LogName::writeTo)
          .writeVarLong(maxNames)
          .writeBoolean(includeDeleted);
    }

    static ListLogs readFrom(ByteReader reader) {
      return new ListLogs(
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readString(),
          reader.readNullable(LogName::readFrom),
          reader.readVarInt(),
          reader.readBoolean());
    }
  }

  /** Answers a {@link ListLogs}; {@code last} says that no further name matches. */
  record ListResult(long requestId, List<LogName> names, boolean last) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeList(names, LogName::writeTo).writeBoolean(last);
    }

    static ListResult readFrom(ByteReader reader) {
      return new ListResult(
          reader.readVarLong(), reader.readList(LogName::readFrom), reader.readBoolean());
    }
  }

  /**
   * Starts deliveries from {@code fromEntryNumber}, which need not exist yet. The server sends
   * while the credit is positive, and subtracts each entry's cost. A {@link Refusal} ends the
   * subscription.
   *
   * @param condition tested at the start, and after each trim, delete or update of properties
   */
  record Subscribe(
      long requestId, LogName name, long fromEntryNumber, int creditBytes, WriteCondition condition)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      name.writeTo(writer);
      writer.writeVarLong(fromEntryNumber).writeVarLong(creditBytes);
      condition.writeTo(writer);
    }

    static Subscribe readFrom(ByteReader reader) {
      return new Subscribe(
          reader.readVarLong(),
          LogName.readFrom(reader),
          reader.readVarLong(),
          reader.readVarInt(),
          WriteCondition.readFrom(reader));
    }
  }

  /**
   * From a client, adds to the credit of a subscription. From a primary, it names a pending write,
   * and asks the client to keep at most {@code creditBytes} of writes to that shard unanswered, for
   * the next 500 ms. A client may ignore that.
   */
  record GrantCredit(long requestId, int creditBytes) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(creditBytes);
    }

    static GrantCredit readFrom(ByteReader reader) {
      return new GrantCredit(reader.readVarLong(), reader.readVarInt());
    }
  }

  /** Ends a subscription. */
  record Unsubscribe(long requestId) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
    }

    static Unsubscribe readFrom(ByteReader reader) {
      return new Unsubscribe(reader.readVarLong());
    }
  }

  /** The next entries of a subscription. */
  record Delivery(long requestId, List<Entry> entries) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      EncodedEntries.writeList(entries, writer.writeVarLong(requestId));
    }

    static Delivery readFrom(ByteReader reader) {
      return new Delivery(reader.readVarLong(), reader.readList(Entry::readFrom));
    }
  }

  /** Ends one attempt at a request, or a subscription, without a result. */
  record Refusal(long requestId, RefusalCode code, long value, String message)
      implements ClientMessage {
    /** The request id with which a node refuses the whole connection, just before closing it. */
    public static final long CONNECTION_ID = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeEnum(code).writeLong(value).writeString(message);
    }

    static Refusal readFrom(ByteReader reader) {
      return new Refusal(
          reader.readVarLong(),
          reader.readEnum(RefusalCode.values()),
          reader.readLong(),
          reader.readString());
    }
  }

  /** Asks any server for a {@link StatisticsResult}. */
  record FetchStatistics(long requestId) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
    }

    static FetchStatistics readFrom(ByteReader reader) {
      return new FetchStatistics(reader.readVarLong());
    }
  }

  /** Answers a {@link FetchStatistics}. */
  record StatisticsResult(long requestId, ServerStatistics statistics) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      statistics.writeTo(writer.writeVarLong(requestId));
    }

    static StatisticsResult readFrom(ByteReader reader) {
      return new StatisticsResult(reader.readVarLong(), ServerStatistics.readFrom(reader));
    }
  }

  /** Asks any server what it holds of a shard, for salvage. */
  record InspectReplica(long requestId, int shard) implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(shard);
    }

    static InspectReplica readFrom(ByteReader reader) {
      return new InspectReplica(reader.readVarLong(), reader.readVarInt());
    }
  }

  /** Answers an {@link InspectReplica}. Both positions are zero if the server holds nothing. */
  record ReplicaStatus(
      long requestId, Member server, Position commitPosition, Position durablePosition)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      server.writeTo(writer);
      commitPosition.writeTo(writer);
      durablePosition.writeTo(writer);
    }

    static ReplicaStatus readFrom(ByteReader reader) {
      return new ReplicaStatus(
          reader.readVarLong(),
          Member.readFrom(reader),
          Position.readFrom(reader),
          Position.readFrom(reader));
    }
  }
}
