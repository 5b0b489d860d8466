package io.gemlog.runtime.netty;

import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/** Builds frames from the documented format, independently of {@link Frames}. */
final class TestFrames {
  private TestFrames() {}

  static byte[] encodeFrame(Message message) {
    return encodeFrame(ByteWriter.encode(writer -> MessageCodec.writeMessage(message, writer)));
  }

  static byte[] encodeFrame(byte[] payload) {
    CRC32C checksum = new CRC32C();
    checksum.update(payload);
    return ByteBuffer.allocate(8 + payload.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt(payload.length)
        .putInt((int) checksum.getValue())
        .put(payload)
        .array();
  }
}
