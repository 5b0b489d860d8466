package io.gemlog.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks Linux 6.12 or later for a short time slice, with which a waking thread preempts a busy one
 * instead of waiting milliseconds for it. It needs no privilege, and leaves the thread's share of
 * the CPU as it is. See journal/hot-path.md.
 */
final class TimeSlice {
  private static final Logger LOGGER = LoggerFactory.getLogger(TimeSlice.class);
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux/amd64", 314L, "Linux/aarch64", 274L);
  private static final long SCHED_FLAG_KEEP_POLICY = 8;
  private static final long SLICE_NANOS = 100_000;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int FLAGS_OFFSET = 8;
  private static final int RUNTIME_OFFSET = 24;

  private TimeSlice() {}

  /** Applies to the calling thread. Other systems, and a refusal, leave it unchanged. */
  static void requestShortSlice() {
    Long number =
        SCHED_SETATTR_NUMBERS.get(
            System.getProperty("os.name") + "/" + System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_KEEP_POLICY);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, SLICE_NANOS);
      long result =
          (long) linkSyscall().invokeExact((long) number, /* thread= */ 0L, attributes, 0L);
      LOGGER.debug("sched_setattr returned {}", result);
    } catch (Throwable cause) {
      LOGGER.warn("Cannot request a time slice of {} ns", SLICE_NANOS, cause);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkSyscall() {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow("syscall"),
        FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG),
        Linker.Option.firstVariadicArg(1));
  }
}
