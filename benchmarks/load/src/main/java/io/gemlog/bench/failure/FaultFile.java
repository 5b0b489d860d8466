package io.gemlog.bench.failure;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A memory-mapped file beside a server's data directory, through which a benchmark controls that
 * server's {@link FaultInjector}. It outlives the server's process. Thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Both processes run the same build.
final class FaultFile {
  private static final VarHandle LONG_HANDLE = ValueLayout.JAVA_LONG.arrayElementVarHandle();

  enum Field {
    /** Disk operations block until this Unix time. */
    STALL_END_MILLIS,
    SYNC_DELAY_MILLIS,
    DATAGRAM_LOSS_PERCENT,
    INPUT_DELAY_MILLIS,
    INPUT_LOSS_PERCENT,
    /** 0 for no limit. */
    INPUT_BYTES_PER_SECOND,
    /** Written by the server: the size of the messages that it has received under a limit. */
    INPUT_BYTES,
    /** Written by the server: the size of the changes that it has fetched from other replicas. */
    COPIED_BYTES
  }

  private final MemorySegment segment;

  FaultFile(Path dataDirectory) throws IOException {
    try (FileChannel channel =
        FileChannel.open(dataDirectory.resolveSibling("faults"), CREATE, READ, WRITE)) {
      long sizeBytes = (long) Field.values().length * Long.BYTES;
      segment = channel.map(FileChannel.MapMode.READ_WRITE, 0, sizeBytes, Arena.ofAuto());
    }
  }

  long getValue(Field field) {
    return (long) LONG_HANDLE.getVolatile(segment, 0L, (long) field.ordinal());
  }

  void setValue(Field field, long value) {
    LONG_HANDLE.setVolatile(segment, 0L, (long) field.ordinal(), value);
  }
}
