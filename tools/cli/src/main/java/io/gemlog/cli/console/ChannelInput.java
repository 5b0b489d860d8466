package io.gemlog.cli.console;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.concurrent.locks.LockSupport;

/** Reads from a descriptor that another process may have made non-blocking. Not thread-safe. */
final class ChannelInput extends InputStream {
  private final ReadableByteChannel channel;

  ChannelInput(ReadableByteChannel channel) {
    this.channel = channel;
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return read(bytes) < 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    while (true) {
      int byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length));
      if (byteCount != 0 || length == 0) {
        return byteCount;
      }
      LockSupport.parkNanos(ChannelOutput.POLL_INTERVAL_NANOS);
    }
  }
}
