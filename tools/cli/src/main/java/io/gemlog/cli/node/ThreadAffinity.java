package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;

/** The cores on which a thread of this process may run. It needs Linux. */
final class ThreadAffinity {
  /** Holds the most cores that a kernel supports. */
  private static final int MASK_WORDS = 8192 / Long.SIZE;

  private static final MethodHandle GET_AFFINITY = linkFunction("sched_getaffinity");
  private static final MethodHandle SET_AFFINITY = linkFunction("sched_setaffinity");

  private ThreadAffinity() {}

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS));
  }

  /** Returns an empty set if the thread has ended. */
  static BitSet getCores(int threadId) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
      int _ = (int) GET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
      return BitSet.valueOf(mask.toArray(JAVA_LONG));
    }
  }

  /** Does nothing if the thread has ended, or if {@code cores} has none that it may use. */
  static void setCores(int threadId, BitSet cores) throws Throwable {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mask =
          arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cores.toLongArray(), MASK_WORDS));
      int _ = (int) SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask);
    }
  }
}
