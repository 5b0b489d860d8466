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
 * Tells Linux how urgent the calling thread is. No request needs a privilege. Other systems, and a
 * refusal, leave the thread unchanged. See journal/hot-path.md.
 */
final class ThreadScheduling {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduling.class);
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux/amd64", 314L, "Linux/aarch64", 274L);
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final long SHORT_SLICE_NANOS = 100_000;
  private static final long DEFAULT_SLICE_NANOS = 0;

  /** A third of a normal thread's weight, which still lets flushes keep up on a shared core. */
  private static final int BACKGROUND_NICE = 5;

  // The layout of struct sched_attr.
  private static final int ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private ThreadScheduling() {}

  /**
   * From Linux 6.12 on, the thread then preempts a busy one when it wakes, instead of waiting
   * milliseconds for it. Its share of the CPU stays the same.
   */
  static void requestShortSlice() {
    setAttributes(SCHED_OTHER, /* nice= */ 0, SHORT_SLICE_NANOS);
  }

  /** The thread then preempts no other when it wakes, and gets a smaller share of a busy core. */
  static void requestBackgroundPriority() {
    setAttributes(SCHED_BATCH, BACKGROUND_NICE, DEFAULT_SLICE_NANOS);
  }

  private static void setAttributes(int policy, int nice, long sliceNanos) {
    Long number =
        SCHED_SETATTR_NUMBERS.get(
            System.getProperty("os.name") + "/" + System.getProperty("os.arch"));
    if (number == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      attributes.set(JAVA_INT, 0, ATTRIBUTES_BYTES);
      attributes.set(JAVA_INT, POLICY_OFFSET, policy);
      attributes.set(JAVA_INT, NICE_OFFSET, nice);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, sliceNanos);
      long result =
          (long) linkSyscall().invokeExact((long) number, /* thread= */ 0L, attributes, 0L);
      LOGGER.debug("sched_setattr returned {}", result);
    } catch (Throwable cause) {
      LOGGER.warn("Cannot request scheduling policy={} with nice={}", policy, nice, cause);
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
