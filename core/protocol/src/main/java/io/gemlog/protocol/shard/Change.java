package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** The effect of a record on its shard. */
public sealed interface Change
    permits Change.None, Change.SessionExpiry, Change.TtlTime, LogChange {
  Change NONE = new None();

  void writeTo(ByteWriter writer);

  static Change readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case None.TAG -> NONE;
      case SessionExpiry.TAG -> new SessionExpiry(reader.readLong());
      case TtlTime.TAG -> new TtlTime(reader.readVarLong());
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
}
