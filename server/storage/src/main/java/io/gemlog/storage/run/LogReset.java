package io.gemlog.storage.run;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import org.jspecify.annotations.Nullable;

/** A row of a {@link ResetTable}. A {@link LogChange.Trim} raises only {@code firstEntryNumber}. */
record LogReset(LogName name, long sequence, long firstEntryNumber) {
  /** Returns the effect of {@code change}, or null for an append. */
  static @Nullable LogReset ofChange(EncodedChange change) {
    if (change.entryCount() > 0) {
      return null;
    }
    return switch (change.decodeChange()) {
      case LogChange.Reset reset ->
          new LogReset(reset.name(), change.key().sequence(), reset.state().firstEntryNumber());
      case LogChange.Trim trim -> new LogReset(trim.name(), 0, trim.firstEntryNumber());
      case LogChange.Append _ -> null;
    };
  }

  /** Returns the combined effect with {@code other}, of the same log. */
  LogReset mergeWith(@Nullable LogReset other) {
    return other == null
        ? this
        : new LogReset(
            name,
            Math.max(sequence, other.sequence),
            Math.max(firstEntryNumber, other.firstEntryNumber));
  }

  void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    writer.writeVarLong(sequence).writeVarLong(firstEntryNumber);
  }

  static LogReset readFrom(ByteReader reader) {
    return new LogReset(LogName.readFrom(reader), reader.readVarLong(), reader.readVarLong());
  }
}
