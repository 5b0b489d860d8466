package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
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

  /** The ordinal is the message's first byte. */
  enum Kind {
    PART,
    END,
    CHUNK_END,
    ABORT,
    PING,
    HELLO,
    DRAINING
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

  /** Consumes the head and the body. */
  ByteBuf encode(ByteBufAllocator allocator) {
    return allocator
        .directBuffer(PREFIX_BYTES + head.readableBytes() + body.readableBytes())
        .writeByte(KINDS.indexOf(kind))
        .writeInt(requestId)
        .writeShort(head.readableBytes())
        .writeBytes(head)
        .writeBytes(body);
  }
}
