package io.gemlog.protocol.message;

import io.gemlog.protocol.codec.ByteWriter;

/** Anything that one process sends to another. {@link MessageCodec} lists the types. */
public interface Message {
  /** Writes the fields, without the type tag. */
  void writeTo(ByteWriter writer);
}
