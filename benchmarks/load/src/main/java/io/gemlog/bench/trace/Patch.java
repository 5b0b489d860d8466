package io.gemlog.bench.trace;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** Replaces {@code deleteCount} code points at code point {@code position} with a text. */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
@JsonPropertyOrder({"position", "deleteCount", "insertedText"})
record Patch(int position, int deleteCount, String insertedText) {
  void writeTo(ByteWriter writer) {
    writer.writeVarLong(position).writeVarLong(deleteCount).writeString(insertedText);
  }

  static Patch readFrom(ByteReader reader) {
    return new Patch(reader.readVarInt(), reader.readVarInt(), reader.readString());
  }
}
