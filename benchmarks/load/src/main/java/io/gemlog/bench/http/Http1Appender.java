package io.gemlog.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 connection with one append at a time. It reads only the status and two headers of a
 * response, since the generator has fewer cores than the servers.
 */
final class Http1Appender extends ByteToMessageDecoder implements AppendLoad.Appender {
  private static final String SUCCESS = "HTTP/1.1 204 ";
  private static final String HEADERS_END = "\r\n\r\n";
  private static final String LAST_ENTRY = "\r\n" + Ledger.LAST_ENTRY_HEADER + ": ";
  private static final String CONTENT_LENGTH = "\r\ncontent-length: ";

  private final AppendLoad load;
  private final byte[][] requestHeads;
  private @Nullable Channel channel;
  private AppendLoad.@Nullable Append pending;

  Http1Appender(AppendLoad load, byte[][] requestHeads) {
    this.load = load;
    this.requestHeads = requestHeads;
  }

  /** Returns the bytes that precede the body of an append, for each log. */
  static byte[][] encodeRequestHeads(Connector connector, int logCount) {
    String ending =
        "Content-Type: text/plain\r\nContent-Length: " + Ledger.ENTRY_BYTES + HEADERS_END;
    return IntStream.range(0, logCount)
        .mapToObj(index -> connector.formatRequestStart("POST", Ledger.getLogPath(index)) + ending)
        .map(head -> head.getBytes(US_ASCII))
        .toArray(byte[][]::new);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    load.addIdleAppender(this);
  }

  @Override
  public void sendAppend(AppendLoad.Append append) {
    pending = append;
    Channel target = requireNonNull(channel);
    byte[] head = requestHeads[append.logIndex()];
    ByteBuf request = target.alloc().ioBuffer(head.length + Ledger.ENTRY_BYTES).writeBytes(head);
    target.writeAndFlush(
        request.writeBytes(Ledger.encodeEntry(append.dueNanos())), target.voidPromise());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    String response = input.toString(US_ASCII);
    int headersEnd = response.indexOf(HEADERS_END);
    if (headersEnd < 0) {
      return;
    }
    boolean succeeded = response.startsWith(SUCCESS);
    long bodyBytes = succeeded ? 0 : parseHeader(response, CONTENT_LENGTH);
    if (response.length() < headersEnd + HEADERS_END.length() + bodyBytes) {
      return;
    }
    input.skipBytes(response.length());
    AppendLoad.Append append = requireNonNull(pending);
    pending = null;
    load.completeAppend(append, succeeded ? parseHeader(response, LAST_ENTRY) : AppendLoad.FAILED);
    load.addIdleAppender(this);
  }

  private static long parseHeader(String response, String prefix) {
    int start = response.indexOf(prefix) + prefix.length();
    return Long.parseLong(response, start, response.indexOf('\r', start), 10);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    load.removeAppender(this);
    if (pending != null) {
      load.completeAppend(pending, AppendLoad.FAILED);
    }
  }
}
