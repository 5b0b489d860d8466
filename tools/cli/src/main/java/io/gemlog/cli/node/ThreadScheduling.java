package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells Linux how urgent a thread is. No request needs a privilege. Other systems, and a refusal,
 * leave the thread unchanged. See journal/hot-path.md.
 */
final class ThreadScheduling {
  private static final Logger LOGGER = LoggerFactory.getLogger(ThreadScheduling.class);
  private static final Map<String, Long> SCHED_SETATTR_NUMBERS =
      Map.of("Linux/amd64", 314L, "Linux/aarch64", 274L);
  private static final int CALLING_THREAD_ID = 0;
  private static final int SCHED_BATCH = 3;
  private static final long SHORT_SLICE_NANOS = 100_000;

  /** A third of the process's weight, which still lets flushes keep up on a shared core. */
  private static final int BACKGROUND_NICE_INCREMENT = 5;

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final int POLICY_OFFSET = 4;
  private static final int NICE_OFFSET = 16;
  private static final int RUNTIME_OFFSET = 24;

  private ThreadScheduling() {}

  /**
   * From Linux 6.12 on, the thread then preempts a busy one when it wakes, instead of waiting
   * milliseconds for it. Its share of the CPU stays the same.
   */
  static void requestShortSlice() {
    requestShortSlice(CALLING_THREAD_ID);
  }

  static void requestShortSlice(int threadId) {
    updateAttributes(
        threadId, attributes -> attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS));
  }

  /** The thread then preempts no other when it wakes, and gets a smaller share of a busy core. */
  static void requestBackgroundPriority() {
    updateAttributes(
        CALLING_THREAD_ID,
        attributes -> {
          int nice = attributes.get(JAVA_INT, NICE_OFFSET) + BACKGROUND_NICE_INCREMENT;
          attributes.set(JAVA_INT, NICE_OFFSET, nice);
          attributes.set(JAVA_INT, POLICY_OFFSET, SCHED_BATCH);
        });
  }

  static void requestMinNice(int threadId, int nice) {
    updateAttributes(
        threadId,
        attributes ->
            attributes.set(
                JAVA_INT, NICE_OFFSET, Math.max(nice, attributes.get(JAVA_INT, NICE_OFFSET))));
  }

  private static void updateAttributes(int threadId, Consumer<MemorySegment> update) {
    Long setNumber =
        SCHED_SETATTR_NUMBERS.get(
            System.getProperty("os.name") + "/" + System.getProperty("os.arch"));
    if (setNumber == null) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
      long getNumber = setNumber + 1;
      if (callKernel(getNumber, threadId, attributes, ATTRIBUTES_BYTES) == 0) {
        update.accept(attributes);
        LOGGER.debug("sched_setattr returned {}", callKernel(setNumber, threadId, attributes, 0));
      }
    } catch (Throwable cause) {
      LOGGER.warn("Cannot change the scheduling of {}", Thread.currentThread().getName(), cause);
    }
  }

  /** Calls sched_getattr, which takes a size, or sched_setattr, which takes flags there. */
  @SuppressWarnings("restricted")
  private static long callKernel(
      long number, long threadId, MemorySegment attributes, long sizeOrFlags) throws Throwable {
    Linker linker = Linker.nativeLinker();
    MethodHandle syscall =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("syscall"),
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    return (long) syscall.invokeExact(number, threadId, attributes, sizeOrFlags, 0L);
  }
}
