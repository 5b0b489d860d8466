package io.gemlog.cli;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.BitSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On two cores, keeps a worker's only thread off the core of the event loop. While a compiler
 * occupies the other core, Linux keeps waking the worker on the loop's core, and the loop loses a
 * third of its time just when it has a backlog. See journal/failover-at-peak-load.md.
 */
final class WorkerAffinity {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerAffinity.class);
  private static final int CORE_COUNT = 2;
  private static final int CALLING_THREAD_ID = 0;

  /** The length of a cpu_set_t. */
  private static final int MASK_WORDS = 16;

  /** The operating system's id of the worker's thread, or 0 while this class does nothing. */
  private volatile int workerThreadId;

  private int excludedCore = -1;

  /** Declares the calling thread as that of the worker. */
  void registerThread() {
    if (System.getProperty("os.name").equals("Linux")
        && Runtime.getRuntime().availableProcessors() == CORE_COUNT) {
      try {
        // A CPU quota also limits the available processors, but not the choice of cores.
        if (Calls.getAllowedCores().cardinality() == CORE_COUNT) {
          workerThreadId = readThreadId();
        }
      } catch (Throwable cause) {
        LOGGER.warn("Cannot read the affinity of a worker", cause);
      }
    }
  }

  private static int readThreadId() throws IOException {
    return Integer.parseInt(Path.of("/proc/thread-self").toRealPath().getFileName().toString());
  }

  /** The event loop calls this before it wakes the worker's thread. */
  void excludeCurrentCore() {
    if (workerThreadId == 0) {
      return;
    }
    try {
      int core = (int) Calls.GET_CPU.invokeExact();
      if (core != excludedCore) {
        excludedCore = core;
        BitSet cores = Calls.getAllowedCores();
        if (cores.cardinality() == CORE_COUNT) {
          cores.clear(core);
        }
        Calls.setAllowedCores(workerThreadId, cores);
      }
    } catch (Throwable cause) {
      workerThreadId = 0;
      LOGGER.warn("Cannot set the affinity of a worker", cause);
    }
  }

  /** The functions of the C library, which are linked only if they are needed. */
  private static final class Calls {
    private static final FunctionDescriptor AFFINITY_DESCRIPTOR =
        FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    static final MethodHandle GET_CPU =
        linkFunction("sched_getcpu", FunctionDescriptor.of(JAVA_INT));
    private static final MethodHandle GET_AFFINITY =
        linkFunction("sched_getaffinity", AFFINITY_DESCRIPTOR);
    private static final MethodHandle SET_AFFINITY =
        linkFunction("sched_setaffinity", AFFINITY_DESCRIPTOR);

    private Calls() {}

    static BitSet getAllowedCores() throws Throwable {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment mask = arena.allocate(JAVA_LONG, MASK_WORDS);
        checkResult((int) GET_AFFINITY.invokeExact(CALLING_THREAD_ID, mask.byteSize(), mask));
        return BitSet.valueOf(mask.toArray(JAVA_LONG));
      }
    }

    static void setAllowedCores(int threadId, BitSet cores) throws Throwable {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment mask = arena.allocateFrom(JAVA_LONG, cores.toLongArray());
        checkResult((int) SET_AFFINITY.invokeExact(threadId, mask.byteSize(), mask));
      }
    }

    private static void checkResult(int result) throws IOException {
      if (result != 0) {
        throw new IOException("the system call returned result=" + result);
      }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
      Linker linker = Linker.nativeLinker();
      return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
    }
  }
}
