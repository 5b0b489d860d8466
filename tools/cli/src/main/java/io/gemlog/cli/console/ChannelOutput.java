package io.gemlog.cli.console;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a descriptor that another process may have made non-blocking. A failure is final, since
 * a repeated write would duplicate the part that succeeded. Not thread-safe.
 */
final class ChannelOutput extends OutputStream {
  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final WritableByteChannel channel;
  private @Nullable IOException failure;

  ChannelOutput(WritableByteChannel channel) {
    this.channel = channel;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    if (failure != null) {
      throw new IOException(failure.getMessage(), failure);
    }
    ByteBuffer remaining = ByteBuffer.wrap(bytes, offset, length);
    try {
      while (remaining.hasRemaining()) {
        if (channel.write(remaining) == 0) {
          LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
      }
    } catch (IOException e) {
      failure = e;
      throw e;
    }
  }
}
