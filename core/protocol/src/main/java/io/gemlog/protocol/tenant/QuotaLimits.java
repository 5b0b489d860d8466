package io.gemlog.protocol.tenant;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The limits of the logs under one prefix. Null is no limit. */
public record QuotaLimits(
    @Nullable Long maxLogs, @Nullable Long maxBytes, @Nullable Long bytesPerSecond) {
  public static final QuotaLimits NONE = new QuotaLimits(null, null, null);

  /** Keeps sums of limits within a long, and each limit exact in JavaScript. */
  public static final long MAX_VALUE = (1L << 53) - 1;

  public boolean limitsNothing() {
    return equals(NONE);
  }

  /** Throws {@link IllegalArgumentException} if a limit is out of range. */
  public void validate() {
    checkRange("maxLogs", maxLogs, 0);
    checkRange("maxBytes", maxBytes, 0);
    checkRange("bytesPerSecond", bytesPerSecond, 1);
  }

  private static void checkRange(String parameter, @Nullable Long value, long minimum) {
    if (value != null) {
      Limits.checkMinimum(parameter, value, minimum);
      Limits.checkLimit(parameter, value, MAX_VALUE);
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeNullable(maxLogs, QuotaLimits::writeLimit);
    writer.writeNullable(maxBytes, QuotaLimits::writeLimit);
    writer.writeNullable(bytesPerSecond, QuotaLimits::writeLimit);
  }

  private static void writeLimit(long limit, ByteWriter writer) {
    writer.writeVarLong(limit);
  }

  public static QuotaLimits readFrom(ByteReader reader) {
    return new QuotaLimits(
        reader.readNullable(ByteReader::readVarLong),
        reader.readNullable(ByteReader::readVarLong),
        reader.readNullable(ByteReader::readVarLong));
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(" ").setEmptyValue("no limits");
    if (maxLogs != null) {
      text.add("maxLogs=" + maxLogs);
    }
    if (maxBytes != null) {
      text.add("maxBytes=" + maxBytes);
    }
    if (bytesPerSecond != null) {
      text.add("bytesPerSecond=" + bytesPerSecond);
    }
    return text.toString();
  }
}
