package io.gemlog.storage.run;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import org.jspecify.annotations.Nullable;

/**
 * A row of a {@link ResetTable}. A {@link LogChange.Trim} raises only {@code firstEntryNumber}.
 *
 * @param keepsLog whether the reset at {@code sequence} is known to be no delete
 */
record LogReset(LogName name, long sequence, long firstEntryNumber, boolean keepsLog) {
  /** Stored with {@code firstEntryNumber}, from format 4 on. */
  private static final long KEEPS_LOG_BIT = 1L << 62;

  /** Returns the effect of {@code change}, or null for an append. */
  static @Nullable LogReset ofChange(EncodedChange change) {
    if (change.entryCount() > 0) {
      return null;
    }
    return switch (change.decodeChange()) {
      case LogChange.Reset reset ->
          new LogReset(
              reset.name(),
              change.key().sequence(),
              reset.state().firstEntryNumber(),
              reset.state().exists());
      case LogChange.Trim trim ->
          new LogReset(trim.name(), 0, trim.firstEntryNumber(), /* keepsLog= */ false);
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
            Math.max(firstEntryNumber, other.firstEntryNumber),
            sequence >= other.sequence ? keepsLog : other.keepsLog);
  }

  void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    writer.writeVarLong(sequence).writeVarLong(firstEntryNumber | (keepsLog ? KEEPS_LOG_BIT : 0));
  }

  static LogReset readFrom(ByteReader reader) {
    LogName name = LogName.readFrom(reader);
    long sequence = reader.readVarLong();
    long bits = reader.readVarLong();
    return new LogReset(name, sequence, bits & ~KEEPS_LOG_BIT, (bits & KEEPS_LOG_BIT) != 0);
  }
}
