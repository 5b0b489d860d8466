package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.nio.channels.FileChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops Linux from reading ahead of a file's reads. Reads of blocks that happen to be adjacent look
 * sequential to it, and it then reads megabytes, behind which the write-ahead log waits. Other
 * systems leave the file unchanged. See journal/request-cost.md.
 */
final class KernelReadAhead {
  private static final Logger LOGGER = LoggerFactory.getLogger(KernelReadAhead.class);
  private static final int POSIX_FADV_RANDOM = 1;

  private KernelReadAhead() {}

  static void disableFor(FileChannel channel) {
    if (!"Linux".equals(System.getProperty("os.name"))) {
      return;
    }
    try {
      // The length 0 means the whole file.
      int error =
          (int) Native.FADVISE.invokeExact(getDescriptor(channel), 0L, 0L, POSIX_FADV_RANDOM);
      LOGGER.debug("posix_fadvise returned {}", error);
    } catch (Throwable cause) {
      LOGGER.warn("Cannot disable the kernel's read-ahead: {}", cause.toString());
    }
  }

  /** Needs the package sun.nio.ch, which server.jvm-options opens. */
  private static int getDescriptor(FileChannel channel) throws ReflectiveOperationException {
    Field field = channel.getClass().getDeclaredField("fd");
    field.setAccessible(true);
    return (int)
        Class.forName("sun.nio.ch.IOUtil")
            .getMethod("fdVal", FileDescriptor.class)
            .invoke(null, field.get(channel));
  }

  /** Is initialized only on Linux. */
  private static final class Native {
    @SuppressWarnings("restricted")
    static final MethodHandle FADVISE =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("posix_fadvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }
}
