package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The effect of a record on its shard. */
public sealed interface Change
    permits Change.None, Change.SessionExpiry, Change.TtlTime, Change.CopyCount, LogChange {
  Change NONE = new None();

  void writeTo(ByteWriter writer);

  static Change readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case None.TAG -> NONE;
      case SessionExpiry.TAG -> new SessionExpiry(reader.readLong());
      case TtlTime.TAG -> new TtlTime(reader.readVarLong());
      case CopyCount.TAG -> CopyCount.readFields(reader);
      default -> LogChange.readFields(tag, reader);
    };
  }

  /** No effect: the first record of an epoch, or a write that conflicted or had nothing to do. */
  record None() implements Change {
    private static final int TAG = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG);
    }
  }

  /** Forgets the clients whose requests were all created before {@code horizonMillis}. */
  record SessionExpiry(long horizonMillis) implements Change {
    private static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(horizonMillis);
    }
  }

  /** States for how long the shard's primaries together have let TTLs run. It never falls. */
  record TtlTime(long elapsedMillis) implements Change {
    private static final int TAG = 9;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(elapsedMillis);
    }
  }

  /**
   * States the number of copies with which the later receipts commit, and the earlier ones of
   * {@code pendingRequests}, which were uncommitted when this record was created.
   */
  record CopyCount(int copyCount, List<Request> pendingRequests) implements Change {
    private static final int TAG = 10;
    private static final int REQUEST_BYTES = 40;

    /** The ids of a {@link Receipt}. */
    public record Request(long clientId, long requestId) {}

    int estimateBytes() {
      return REQUEST_BYTES * pendingRequests.size();
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeVarLong(copyCount).writeVarLong(pendingRequests.size());
      for (Request request : pendingRequests) {
        writer.writeLong(request.clientId()).writeVarLong(request.requestId());
      }
    }

    /** One message may have more requests than {@link ByteReader#readList} permits. */
    private static CopyCount readFields(ByteReader reader) {
      int copyCount = reader.readVarInt();
      List<Request> requests = new ArrayList<>();
      for (int remaining = reader.readCount(); remaining > 0; remaining--) {
        requests.add(new Request(reader.readLong(), reader.readVarLong()));
      }
      return new CopyCount(copyCount, requests);
    }
  }
}
