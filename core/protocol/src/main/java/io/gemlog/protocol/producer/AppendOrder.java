package io.gemlog.protocol.producer;

import io.gemlog.protocol.Checks;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What an append must follow in its log. The primary tests it in log order, and stores it
 * atomically with the entries.
 *
 * @param streamSequence must sort above the last one that any writer gave the log
 */
public record AppendOrder(@Nullable Producer producer, @Nullable String streamSequence) {
  public static final AppendOrder NONE = new AppendOrder(null, null);

  private static final int MAX_STREAM_SEQUENCE_LENGTH = 16 << 10;

  public boolean isEmpty() {
    return producer == null && streamSequence == null;
  }

  /** Throws {@link IllegalArgumentException} if a limit is exceeded. */
  public void validate() {
    if (producer != null) {
      producer.validate();
      Checks.checkWellFormed("producer id", producer.key() + producer.sharedKey());
    }
    if (streamSequence != null) {
      Checks.checkWellFormed("streamSequence", streamSequence);
      Limits.checkLimit(
          "streamSequence length", streamSequence.length(), MAX_STREAM_SEQUENCE_LENGTH);
    }
  }

  /** Returns roughly the size of the variable fields. */
  public int estimateBytes() {
    return (producer == null ? 0 : producer.key().length() + producer.sharedKey().length())
        + (streamSequence == null ? 0 : streamSequence.length());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeNullable(producer, Producer::writeTo);
    writer.writeNullable(streamSequence, (text, output) -> output.writeString(text));
  }

  public static AppendOrder readFrom(ByteReader reader) {
    Producer producer = reader.readNullable(Producer::readFrom);
    String streamSequence = reader.readNullable(ByteReader::readString);
    return producer == null && streamSequence == null
        ? NONE
        : new AppendOrder(producer, streamSequence);
  }
}
