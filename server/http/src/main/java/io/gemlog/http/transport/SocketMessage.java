package io.gemlog.http.transport;

import static io.gemlog.protocol.Checks.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DecoderException;
import java.util.List;

/**
 * One binary message of a {@link SocketConnection}, as docs/http.md specifies it.
 *
 * @param head JSON in the first message of a request or response, and otherwise empty
 */
record SocketMessage(Kind kind, int requestId, ByteBuf head, ByteBuf body) {
  private static final int PREFIX_BYTES = Byte.BYTES + Integer.BYTES + Short.BYTES;
  private static final int MAX_HEAD_BYTES =
      HeaderLimits.MAX_LINE_BYTES + HeaderLimits.MAX_HEADER_BYTES;

  /** A page sees only whole messages, so small ones let it tell a slow link from a dead server. */
  static final int MAX_BODY_BYTES = 16 << 10;

  static final int MAX_BYTES = PREFIX_BYTES + MAX_HEAD_BYTES + MAX_BODY_BYTES;

  // The header of an unmasked WebSocket frame (RFC 6455).
  private static final int FINAL_BINARY_FRAME = 0x82;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int MAX_FRAME_HEADER_BYTES = 4;

  /** The ordinal is the message's first byte. */
  enum Kind {
    PART,
    END,
    CHUNK_END,
    ABORT,
    PING,
    HELLO,
    DRAINING,
    HEARTBEAT,
    WATCH,
    SUSPICION
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Returns a message that shares the memory of {@code input}, or throws if it is malformed. */
  static SocketMessage decode(ByteBuf input) {
    Kind kind = KINDS.get(input.readUnsignedByte());
    int requestId = input.readInt();
    int headBytes = input.readUnsignedShort();
    if (headBytes > MAX_HEAD_BYTES) {
      throw new DecoderException("head bytes=" + headBytes + " exceeds " + MAX_HEAD_BYTES);
    }
    return new SocketMessage(kind, requestId, input.readSlice(headBytes), input);
  }

  static int getMaxFrameBytes(int headAndBodyBytes) {
    return MAX_FRAME_HEADER_BYTES + PREFIX_BYTES + headAndBodyBytes;
  }

  /** Writes the WebSocket frame of a server's message, up to its body. Returns {@code output}. */
  @SuppressWarnings("EnumOrdinal")
  static ByteBuf writeFrameStart(
      ByteBuf output, Kind kind, int requestId, byte[] head, int bodyBytes) {
    int messageBytes = PREFIX_BYTES + head.length + bodyBytes;
    checkArgument(messageBytes <= 0xffff, "message bytes=%s exceeds one frame", messageBytes);
    output.writeByte(FINAL_BINARY_FRAME).writeByte(Math.min(messageBytes, TWO_BYTE_LENGTH));
    if (messageBytes >= TWO_BYTE_LENGTH) {
      output.writeShort(messageBytes);
    }
    return output
        .writeByte(kind.ordinal())
        .writeInt(requestId)
        .writeShort(head.length)
        .writeBytes(head);
  }
}
