package io.gemlog.protocol.message;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.tenant.WriteToken;
import java.util.ArrayList;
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
   * @param order only for an append. While the primary holds it for an earlier sequence of its
   *     producer, it counts as processed for the client's later writes
   * @param writeId that of the call which a gateway relays. It needs version 4
   * @param token that of the request which a gateway relays
   */
  record Write(
      long requestId,
      long previousId,
      long predecessorId,
      long oldestRetainedId,
      long createdMillis,
      LogName name,
      WriteCondition condition,
      WriteOperation operation,
      AppendOrder order,
      @Nullable WriteId writeId,
      @Nullable WriteToken token)
      implements ClientMessage {
    public Write(
        long requestId,
        long previousId,
        long predecessorId,
        long oldestRetainedId,
        long createdMillis,
        LogName name,
        WriteCondition condition,
        WriteOperation operation) {
      this(
          requestId,
          previousId,
          predecessorId,
          oldestRetainedId,
          createdMillis,
          name,
          condition,
          operation,
          AppendOrder.NONE,
          /* writeId= */ null,
          /* token= */ null);
    }

    /** Returns whether the writer epoch of {@code state} makes this write conflict. */
    public boolean isFencedBy(LogState state) {
      return operation instanceof WriteOperation.Fence fence
          ? fence.epoch() <= state.getWriterEpoch()
          : condition.getWriterEpoch() != state.getWriterEpoch();
    }

    /** Returns whether a summary of the log's properties does not suffice for the effect. */
    public boolean needsAllProperties() {
      return operation.needsAllProperties() || !order.isEmpty();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(previousId).writeVarLong(predecessorId);
      writer.writeVarLong(oldestRetainedId).writeLong(createdMillis);
      name.writeTo(writer);
      condition.writeTo(writer);
      operation.writeTo(writer);
      if (writer.getVersion() >= 3) {
        order.writeTo(writer);
      }
      if (writer.getVersion() >= 4) {
        writer.writeNullable(writeId, WriteId::writeTo);
        writer.writeNullable(token, WriteToken::writeTo);
      }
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
          WriteOperation.readFrom(reader),
          reader.getVersion() >= 3 ? AppendOrder.readFrom(reader) : AppendOrder.NONE,
          reader.getVersion() >= 4 ? reader.readNullable(WriteId::readFrom) : null,
          reader.getVersion() >= 4 ? reader.readNullable(WriteToken::readFrom) : null);
    }
  }

  /**
   * The committed outcome of a {@link Write}.
   *
   * @param applied false for a conflict
   * @param lastEntryNumber the log's last entry number after the write
   * @param atLogStart whether that is provably the log's {@link LogState#createdAfter}
   * @param firstRetainedNumber the log's {@link LogState#firstEntryNumber}, at the write or later.
   *     Version 2 omits it
   * @param copyCount the number of members and witnesses that hold the write; for a retry, a lower
   *     bound
   * @param creditBytes the client should send a write to this shard only while at most this much is
   *     unacknowledged
   * @param verdict why an append with an order was not applied. A receipt lacks it, so a retry may
   *     get a conflict without one
   * @param fencingEpoch the log's writer epoch, if the write conflicts with that
   */
  record WriteResult(
      long requestId,
      boolean applied,
      long lastEntryNumber,
      boolean atLogStart,
      long firstRetainedNumber,
      int copyCount,
      int creditBytes,
      HistoryMark mark,
      @Nullable OrderVerdict verdict,
      @Nullable Long fencingEpoch)
      implements ClientMessage {
    /** The credit of a result that no primary has sized. */
    public static final int DEFAULT_CREDIT_BYTES = 1 << 20;

    public WriteResult(
        long requestId, boolean applied, long lastEntryNumber, int copyCount, HistoryMark mark) {
      this(
          requestId,
          applied,
          lastEntryNumber,
          false,
          1,
          copyCount,
          DEFAULT_CREDIT_BYTES,
          mark,
          null,
          null);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeBoolean(applied).writeVarLong(lastEntryNumber);
      if (writer.getVersion() >= 3) {
        writer.writeBoolean(atLogStart).writeVarLong(firstRetainedNumber);
      }
      writer.writeVarLong(copyCount);
      writer.writeVarLong(creditBytes);
      mark.writeTo(writer);
      if (writer.getVersion() >= 3) {
        writer.writeNullable(verdict, OrderVerdict::writeTo);
        writer.writeNullable(fencingEpoch, (epoch, output) -> output.writeVarLong(epoch));
      }
    }

    static WriteResult readFrom(ByteReader reader) {
      return new WriteResult(
          reader.readVarLong(),
          reader.readBoolean(),
          reader.readVarLong(),
          reader.getVersion() >= 3 && reader.readBoolean(),
          reader.getVersion() >= 3 ? reader.readVarLong() : 1,
          reader.readVarInt(),
          reader.readVarInt(),
          HistoryMark.readFrom(reader),
          reader.getVersion() >= 3 ? reader.readNullable(OrderVerdict::readFrom) : null,
          reader.getVersion() >= 3 ? reader.readNullable(ByteReader::readVarLong) : null);
    }
  }

  /**
   * A linearizable read of a log's state and of up to {@code maxEntries} entries.
   *
   * @param range of which the first entries are returned. Version 2 has only those of {@link
   *     ReadRange#ofFromOrLast}
   * @param maxBytes the result ends with the entry at which its cost reaches this limit, or the
   *     server's own
   * @param propertyKeys if not empty, the only properties to include. Version 1 includes all
   * @param keepsTtl whether the log's TTL continues although entries are read. Version 1 omits it
   */
  record Read(
      long requestId,
      LogName name,
      ReadRange range,
      int maxEntries,
      int maxBytes,
      boolean includeProperties,
      List<String> propertyKeys,
      boolean keepsTtl)
      implements ClientMessage {
    public static final int MAX_KEY_COUNT = 16;
    public static final int MAX_KEY_CHARACTERS = 1024;

    public Read(
        long requestId,
        LogName name,
        long fromEntryNumber,
        int maxEntries,
        int maxBytes,
        boolean includeProperties) {
      this(
          requestId,
          name,
          ReadRange.ofFromOrLast(fromEntryNumber, maxEntries),
          maxEntries,
          maxBytes,
          includeProperties,
          List.of(),
          false);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      name.writeTo(writer);
      boolean selectsLast =
          writer.getVersion() < 3 && range.equals(ReadRange.ofFromOrLast(0, maxEntries));
      writer
          .writeVarLong(selectsLast ? 0 : range.fromEntryNumber())
          .writeVarLong(maxEntries)
          .writeVarLong(maxBytes);
      writer.writeBoolean(includeProperties);
      if (writer.getVersion() >= 2) {
        writer.writeList(propertyKeys, (key, output) -> output.writeString(key));
        writer.writeBoolean(keepsTtl);
      }
      if (writer.getVersion() >= 3) {
        range.writeOtherBounds(writer);
      }
    }

    static Read readFrom(ByteReader reader) {
      long requestId = reader.readVarLong();
      LogName name = LogName.readFrom(reader);
      long fromEntryNumber = reader.readVarLong();
      int maxEntries = reader.readVarInt();
      int maxBytes = reader.readVarInt();
      boolean includeProperties = reader.readBoolean();
      List<String> keys = readKeys(reader);
      boolean keepsTtl = reader.getVersion() >= 2 && reader.readBoolean();
      ReadRange range =
          reader.getVersion() >= 3
              ? ReadRange.readOtherBounds(fromEntryNumber, reader)
              : ReadRange.ofFromOrLast(fromEntryNumber, maxEntries);
      return new Read(
          requestId, name, range, maxEntries, maxBytes, includeProperties, keys, keepsTtl);
    }

    private static List<String> readKeys(ByteReader reader) {
      int count = reader.getVersion() >= 2 ? reader.readCount() : 0;
      if (count == 0) {
        return List.of();
      }
      List<String> keys = new ArrayList<>();
      for (int index = 0, characters = 0; index < count; index++) {
        keys.add(reader.readString());
        characters += keys.get(index).length();
        if (count > MAX_KEY_COUNT || characters > MAX_KEY_CHARACTERS) {
          throw new MalformedDataException(
              "property keys of count="
                  + count
                  + " and characters="
                  + characters
                  + " are too many");
        }
      }
      return keys;
    }
  }

  /**
   * Answers a {@link Read} with consecutive entries, none above the last of {@code state}.
   *
   * @param range all that the request selects, whatever its limits. Version 2 omits it
   */
  record ReadResult(
      long requestId, LogState state, List<Entry> entries, HistoryMark mark, EntryRange range)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      (writer.getVersion() >= 3 ? state : state.withoutCreatedAfter()).writeTo(writer);
      EncodedEntries.writeList(entries, writer);
      mark.writeTo(writer);
      if (writer.getVersion() >= 3) {
        range.writeTo(writer);
      }
    }

    static ReadResult readFrom(ByteReader reader) {
      return new ReadResult(
          reader.readVarLong(),
          LogState.readFrom(reader),
          reader.readList(Entry::readFrom),
          HistoryMark.readFrom(reader),
          reader.getVersion() >= 3 ? EntryRange.readFrom(reader) : new EntryRange(1, 0));
    }
  }

  /**
   * Asks whether the shard's current history has what a client has seen up to {@code cursor}. If it
   * provably has, the answer is a {@link ReadResult} without entries. It needs version 3.
   */
  record VerifyCursor(long requestId, LogName name, LogCursor cursor) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeVarLong(requestId));
      cursor.identity().writeTo(writer.writeVarLong(cursor.entryNumber()));
    }

    static VerifyCursor readFrom(ByteReader reader) {
      return new VerifyCursor(
          reader.readVarLong(),
          LogName.readFrom(reader),
          new LogCursor(reader.readVarLong(), LogIdentity.readFrom(reader)));
    }
  }

  /**
   * A linearizable read of one snapshot. The answer is a {@link ReadResult} or a {@link
   * SealedReadResult}. If the snapshot exists, its bytes are the only entry, and its catalog row
   * the only property. It needs version 3.
   */
  record ReadSnapshot(long requestId, LogName name, SnapshotId id) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      name.writeTo(writer.writeVarLong(requestId));
      id.writeTo(writer);
    }

    static ReadSnapshot readFrom(ByteReader reader) {
      return new ReadSnapshot(
          reader.readVarLong(), LogName.readFrom(reader), SnapshotId.readFrom(reader));
    }
  }

  /** Answers a {@link Read} of a sealed log with what has survived of it. */
  record SealedReadResult(ReadResult surviving, String message) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      surviving.writeTo(writer);
      writer.writeString(message);
    }

    static SealedReadResult readFrom(ByteReader reader) {
      return new SealedReadResult(ReadResult.readFrom(reader), reader.readString());
    }
  }

  /**
   * Lists the logs of one shard that start with {@code prefix}, in {@link LogName} order from
   * {@code afterName}.
   *
   * @param sortedAfter asks instead for the existing logs that follow this text in the order of
   *     their UTF-8 bytes. Version 1 omits it
   */
  record ListLogs(
      long requestId,
      int shard,
      String prefix,
      @Nullable LogName afterName,
      int maxNames,
      boolean includeDeleted,
      @Nullable String sortedAfter)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(shard).writeString(prefix);
      writer
          .writeNullable(afterName, LogName::writeTo)
          .writeVarLong(maxNames)
          .writeBoolean(includeDeleted);
      if (writer.getVersion() >= 2) {
        writer.writeNullable(sortedAfter, (text, output) -> output.writeString(text));
      }
    }

    static ListLogs readFrom(ByteReader reader) {
      return new ListLogs(
          reader.readVarLong(),
          reader.readVarInt(),
          reader.readString(),
          reader.readNullable(LogName::readFrom),
          reader.readVarInt(),
          reader.readBoolean(),
          reader.getVersion() >= 2 ? reader.readNullable(ByteReader::readString) : null);
    }
  }

  /**
   * Answers a {@link ListLogs}; {@code last} says that no further name matches, and {@code sorted}
   * that the names follow {@code sortedAfter}.
   */
  record ListResult(
      long requestId, List<LogName> names, boolean last, boolean sorted, boolean sealed)
      implements ClientMessage {

    /** Explains the flag {@code sealed}: the shard has a loss that no operator has accepted. */
    public static String describeSeal(int shard) {
      return "the listing is incomplete: shard=%d may have lost logs, and is sealed until `gemlog admin accept-loss`"
          .formatted(shard);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeList(names, LogName::writeTo).writeBoolean(last);
      writer.writeBoolean(sorted);
      if (writer.getVersion() >= 3) {
        writer.writeBoolean(sealed);
      }
    }

    static ListResult readFrom(ByteReader reader) {
      return new ListResult(
          reader.readVarLong(),
          reader.readList(LogName::readFrom),
          reader.readBoolean(),
          reader.readBoolean(),
          reader.getVersion() >= 3 && reader.readBoolean());
    }
  }

  /**
   * A linearizable read of the change feed, at the shard of the position's first hash. For a
   * position that has not started, it only assigns the sequence. It needs version 3.
   */
  record ReadFeed(long requestId, String prefix, FeedPosition position, Mode mode, int maxChanges)
      implements ClientMessage {
    public static final int MAX_CHANGES = 1024;

    /** What the primary does to answer. */
    public enum Mode {
      /** Returns all changes if memory has them and they are few enough, and otherwise none. */
      PROBE,
      /** Returns the first changes, from the disk if necessary. */
      SCAN,
      /**
       * Returns no change, but waits until there may be one. {@link Unsubscribe} ends the request.
       */
      WATCH
    }

    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeVarLong(requestId).writeString(prefix));
      writer.writeEnum(mode).writeVarLong(maxChanges);
    }

    static ReadFeed readFrom(ByteReader reader) {
      return new ReadFeed(
          reader.readVarLong(),
          reader.readString(),
          FeedPosition.readFrom(reader),
          reader.readEnum(Mode.values()),
          reader.readVarInt());
    }
  }

  /**
   * Answers a {@link ReadFeed}.
   *
   * @param position follows the changes. Its range ends with that of the shard at the latest
   * @param needsScan whether the range may have further changes from before the request
   */
  record FeedResult(
      long requestId, List<ChangedLog> changes, FeedPosition position, boolean needsScan)
      implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      position.writeTo(writer.writeVarLong(requestId).writeList(changes, ChangedLog::writeTo));
      writer.writeBoolean(needsScan);
    }

    static FeedResult readFrom(ByteReader reader) {
      return new FeedResult(
          reader.readVarLong(),
          reader.readList(ChangedLog::readFrom),
          FeedPosition.readFrom(reader),
          reader.readBoolean());
    }
  }

  /**
   * Starts deliveries from {@code fromEntryNumber}, which need not exist yet. The server sends
   * while the credit is positive, and subtracts each entry's cost. A {@link Refusal} ends the
   * subscription.
   *
   * @param condition tested at the start, and after each trim, delete or update of properties
   * @param identity the subscription ends when that log is deleted. Without a {@code
   *     maxCreatedAfter}, it takes the current log. The branch is not tested
   * @param observation from the deliveries of an earlier attempt. Version 1 omits it
   */
  record Subscribe(
      long requestId,
      LogName name,
      long fromEntryNumber,
      int creditBytes,
      WriteCondition condition,
      Source source,
      Observation observation,
      LogIdentity identity)
      implements ClientMessage {
    /**
     * The subscription was active after the shard's record {@code sequence}, when the log had at
     * least {@code lastEntryNumber}. Every later change is tested against the condition.
     */
    public record Observation(long sequence, long lastEntryNumber) {
      public static final Observation NONE = new Observation(0, -1);

      /** The record at the delivery's mark may be the delete that ended the subscription. */
      public static Observation of(Delivery delivery) {
        return new Observation(delivery.mark().sequence() - 1, delivery.lastEntryNumber());
      }

      void writeTo(ByteWriter writer) {
        writer.writeVarLong(sequence).writeVarLong(lastEntryNumber + 1);
      }

      static Observation readFrom(ByteReader reader) {
        return new Observation(reader.readVarLong(), reader.readVarLong() - 1);
      }
    }

    /** Which member serves the subscription. */
    public enum Source {
      /** The only source of version 1, and of a subscription with a condition. */
      PRIMARY,
      /** The primary, unless it refuses with {@link RefusalCode#USE_BACKUP}. */
      ANY,
      /** The backup that the primary has named. None of its refusals is final. */
      BACKUP
    }

    public Subscribe(
        long requestId,
        LogName name,
        long fromEntryNumber,
        int creditBytes,
        WriteCondition condition) {
      this(
          requestId,
          name,
          fromEntryNumber,
          creditBytes,
          condition,
          Source.PRIMARY,
          Observation.NONE,
          LogIdentity.ANY);
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId);
      name.writeTo(writer);
      writer.writeVarLong(fromEntryNumber).writeVarLong(creditBytes);
      condition.writeTo(writer);
      if (writer.getVersion() >= 2) {
        observation.writeTo(writer.writeEnum(source));
      }
      identity.writeTo(writer);
    }

    static Subscribe readFrom(ByteReader reader) {
      return new Subscribe(
          reader.readVarLong(),
          LogName.readFrom(reader),
          reader.readVarLong(),
          reader.readVarInt(),
          WriteCondition.readFrom(reader),
          reader.getVersion() >= 2 ? reader.readEnum(Source.values()) : Source.PRIMARY,
          reader.getVersion() >= 2 ? Observation.readFrom(reader) : Observation.NONE,
          LogIdentity.readFrom(reader));
    }
  }

  /**
   * Tells a subscription that has no identity, and no entry to receive yet, which log it follows.
   * It needs version 3.
   */
  record SubscribedLog(long requestId, long createdAfter) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(createdAfter);
    }

    static SubscribedLog readFrom(ByteReader reader) {
      return new SubscribedLog(reader.readVarLong(), reader.readVarLong());
    }
  }

  /** Adds to the credit of a subscription. */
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

  /**
   * The next entries of a subscription. In version 2, one that a delete would end starts with a
   * delivery of no entries, for its first {@link Subscribe.Observation}.
   *
   * @param lastEntryNumber the end of the log when they were committed or later
   */
  record Delivery(long requestId, List<Entry> entries, long lastEntryNumber, HistoryMark mark)
      implements ClientMessage {

    @Override
    public void writeTo(ByteWriter writer) {
      EncodedEntries.writeList(entries, writer.writeVarLong(requestId));
      writer.writeVarLong(lastEntryNumber);
      mark.writeTo(writer);
    }

    static Delivery readFrom(ByteReader reader) {
      return new Delivery(
          reader.readVarLong(),
          reader.readList(Entry::readFrom),
          reader.readVarLong(),
          HistoryMark.readFrom(reader));
    }
  }

  /**
   * Directly precedes a request, which the server then refuses unless its shard's history contains
   * {@code mark}. It needs version 2.
   *
   * @param rangeVersion that of the shard in the client's {@link
   *     io.gemlog.protocol.cluster.ShardMap}. Every later request on the connection is routed by a
   *     map with at least that many shards
   */
  record RequireHistory(long requestId, HistoryMark mark, int rangeVersion)
      implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      mark.writeTo(writer.writeVarLong(requestId));
      if (writer.getVersion() >= 3) {
        writer.writeVarLong(rangeVersion);
      }
    }

    static RequireHistory readFrom(ByteReader reader) {
      return new RequireHistory(
          reader.readVarLong(),
          HistoryMark.readFrom(reader),
          reader.getVersion() >= 3 ? reader.readVarInt() : 0);
    }
  }

  /** One {@link Delivery} for several subscriptions of a connection. It needs version 2. */
  record SharedDelivery(
      List<Long> requestIds, List<Entry> entries, long lastEntryNumber, HistoryMark mark)
      implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeList(requestIds, (requestId, output) -> output.writeVarLong(requestId));
      EncodedEntries.writeList(entries, writer);
      mark.writeTo(writer.writeVarLong(lastEntryNumber));
    }

    static SharedDelivery readFrom(ByteReader reader) {
      return new SharedDelivery(
          reader.readList(ByteReader::readVarLong),
          reader.readList(Entry::readFrom),
          reader.readVarLong(),
          HistoryMark.readFrom(reader));
    }
  }

  /** Ends one attempt at a request, or a subscription, without a result. */
  record Refusal(long requestId, RefusalCode code, long value, String message)
      implements ClientMessage {
    /** The request id with which a node refuses the whole connection, just before closing it. */
    public static final long CONNECTION_ID = 0;

    /**
     * The {@code value} of {@link RefusalCode#OUT_OF_ORDER} for a write that is {@link
     * RefusalCode#INVALID} unless an earlier one frees properties of its log.
     */
    public static final long PROPERTIES_LIMIT_EXCEEDED = 1;

    @Override
    public void writeTo(ByteWriter writer) {

      writer.writeVarLong(requestId).writeEnum(code);
      writer.writeLong(value).writeString(message);
    }

    static Refusal readFrom(ByteReader reader) {
      return new Refusal(
          reader.readVarLong(),
          reader.readEnum(RefusalCode.values()),
          reader.readLong(),
          reader.readString());
    }
  }

  /**
   * Asks any server to erase what was trimmed or deleted before it first received {@code
   * requestId}, which is random. It answers with an {@link AdminMessage.AdminResult}, which asks
   * for a retry until the data is gone. It needs version 2.
   *
   * @param viewIndex of a view that was fetched after the trims and deletes
   */
  record EraseData(long requestId, long viewIndex) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(requestId).writeVarLong(viewIndex);
    }

    static EraseData readFrom(ByteReader reader) {
      return new EraseData(reader.readVarLong(), reader.readVarLong());
    }
  }

  /**
   * Tells a backup that requests wait for the failed primary of {@code shard}. It only changes the
   * order of that server's takeovers, and has no response.
   */
  record AwaitTakeover(int shard) implements ClientMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(shard);
    }

    static AwaitTakeover readFrom(ByteReader reader) {
      return new AwaitTakeover(reader.readVarInt());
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
}
