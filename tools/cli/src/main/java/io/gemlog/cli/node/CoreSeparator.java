package io.gemlog.cli.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.gemlog.storage.Storage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the workers, the compilers and the concurrent collector off the core of a busy event loop.
 * Linux often wakes a worker on the core of its waker, where it takes a quarter of the loop's time
 * and evicts its cache. The loop itself is not pinned, since other processes may share the cores.
 * See journal/tail-latency.md.
 *
 * <p>A collection stops the loop, so the threads of its pause get the loop's core. Otherwise they
 * queue on one core, or behind the workers. See journal/collection-pauses.md.
 */
final class CoreSeparator {
  static final int NO_CORE = -1;
  static final Path THREADS_DIRECTORY = Path.of("/proc/self/task");

  private static final Logger LOGGER = LoggerFactory.getLogger(CoreSeparator.class);
  private static final Path CURRENT_THREAD_LINK = Path.of("/proc/thread-self");
  private static final Duration LOAD_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CORE_INTERVAL = Duration.ofMillis(20);

  /** Below this share of a core, the loop leaves enough of it for the workers to use. */
  private static final double MIN_BUSY_SHARE = 0.6;

  private static final List<String> THREAD_NAME_PREFIXES =
      Stream.concat(
              Storage.BACKGROUND_WORKER_NAMES.stream(),
              Stream.of(Storage.LOG_WORKER_NAME, "heap-sizer", "C1 Compiler", "C2 Compiler", "G1 "))
          .toList();

  /** The thread that runs each pause, and the first of its parallel workers. */
  private static final List<String> PAUSE_THREAD_NAMES = List.of("VM Thread", "GC Thread#0");

  private static final String PAUSE_WORKER_PREFIX = "GC Thread#";

  // The fields of a thread's stat file, counted after its name, and the unit of its times.
  private static final int USER_TIME_INDEX = 11;
  private static final int SYSTEM_TIME_INDEX = 12;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int CORE_INDEX = 36;
  private static final long TICK_NANOS = 10_000_000;

  private record LoopSample(long timeNanos, long cpuNanos, int core, int threadCount) {}

  private final int loopThreadId;
  private final int processorCount;
  private int reservedCore = NO_CORE;

  /** The threads of the process at the last {@link #reserveCore}. */
  private int threadCount;

  CoreSeparator(int loopThreadId, int processorCount) {
    this.processorCount = processorCount;
    this.loopThreadId = loopThreadId;
  }

  /** Follows the calling thread, on Linux. */
  static void start() {
    int processorCount = Runtime.getRuntime().availableProcessors();
    if (Files.isDirectory(CURRENT_THREAD_LINK) && processorCount > 1) {
      try {
        CoreSeparator separator = new CoreSeparator(getCurrentThreadId(), processorCount);
        Thread.ofPlatform().name("core-separator").daemon().start(separator::followLoop);
      } catch (IOException cause) {
        LOGGER.warn("Cannot identify the thread of the event loop", cause);
      }
    }
  }

  static int getCurrentThreadId() throws IOException {
    return parseThreadId(Files.readSymbolicLink(CURRENT_THREAD_LINK));
  }

  static int parseThreadId(Path threadDirectory) {
    return Integer.parseInt(threadDirectory.getFileName().toString());
  }

  private void followLoop() {
    try {
      for (LoopSample start = readSample(); ; ) {
        Thread.sleep(reservedCore == NO_CORE ? LOAD_INTERVAL : CORE_INTERVAL);
        LoopSample sample = readSample();
        long elapsedNanos = sample.timeNanos - start.timeNanos;
        if (elapsedNanos >= LOAD_INTERVAL.toNanos()) {
          boolean busy = sample.cpuNanos - start.cpuNanos >= MIN_BUSY_SHARE * elapsedNanos;
          start = sample;
          if (busy || reservedCore != NO_CORE) {
            reserveCore(busy ? sample.core : NO_CORE); // Also for the threads that are new.
          }
        } else if (reservedCore != NO_CORE && sample.core != reservedCore) {
          reserveCore(sample.core);
        } else {
          separateNewThreads(sample.threadCount);
        }
      }
    } catch (Throwable cause) {
      LOGGER.warn("Cannot keep the workers off the core of the event loop", cause);
    }
  }

  /** A worker starts with its first task, as in a catch-up, and inherits the cores of the loop. */
  void separateNewThreads(int currentThreadCount) throws Throwable {
    if (reservedCore != NO_CORE && currentThreadCount != threadCount) {
      reserveCore(reservedCore);
    }
  }

  private LoopSample readSample() throws IOException {
    String[] fields = readStatFields(THREADS_DIRECTORY.resolve(Integer.toString(loopThreadId)));
    return new LoopSample(
        System.nanoTime(),
        parseCpuNanos(fields),
        Integer.parseInt(fields[CORE_INDEX]),
        Integer.parseInt(fields[THREAD_COUNT_INDEX]));
  }

  static String[] readStatFields(Path threadDirectory) throws IOException {
    String stat = Files.readString(threadDirectory.resolve("stat"), ISO_8859_1);
    return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
  }

  static long parseCpuNanos(String[] statFields) {
    return TICK_NANOS
        * (Long.parseLong(statFields[USER_TIME_INDEX])
            + Long.parseLong(statFields[SYSTEM_TIME_INDEX]));
  }

  /** Gives the workers the cores of the loop, except for {@code core} if there is another. */
  void reserveCore(int core) throws Throwable {
    reservedCore = core;
    threadCount = readSample().threadCount;
    BitSet allCores = ThreadAffinity.getCores(loopThreadId);
    BitSet loopCores = (BitSet) allCores.clone();
    BitSet otherCores = (BitSet) allCores.clone();
    if (core != NO_CORE && allCores.cardinality() > 1) {
      otherCores.clear(core);
      // With more cores than it may use, the process shares them, and another may take this one.
      if (allCores.cardinality() <= processorCount) {
        loopCores.andNot(otherCores);
      }
    }
    try (Stream<Path> threadDirectories = Files.list(THREADS_DIRECTORY)) {
      for (Path directory : threadDirectories.toList()) {
        String name = readThreadName(directory);
        int threadId = parseThreadId(directory);
        if (PAUSE_THREAD_NAMES.contains(name) || name.startsWith(PAUSE_WORKER_PREFIX)) {
          ThreadScheduling.requestShortSlice(threadId);
          ThreadAffinity.setCores(
              threadId, PAUSE_THREAD_NAMES.contains(name) ? loopCores : otherCores);
        } else if (THREAD_NAME_PREFIXES.stream().anyMatch(name::startsWith)) {
          ThreadAffinity.setCores(threadId, otherCores);
        }
      }
    }
  }

  /** Returns an empty name if the thread has ended. */
  static String readThreadName(Path threadDirectory) {
    try {
      return Files.readString(threadDirectory.resolve("comm"), ISO_8859_1).strip();
    } catch (IOException ended) {
      return "";
    }
  }
}
