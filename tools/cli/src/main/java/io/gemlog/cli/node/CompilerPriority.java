package io.gemlog.cli.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of C2. On a server of one core it first compiles the hot paths: until then it
 * must not starve, and afterwards it would take a third of the core from each first flush or
 * failover. New code waits for C1 in the interpreter, so that is lowered only on one core, and only
 * after the gateway has been busy. See journal/single-core-servers.md, background-threads.md and
 * idle-viewers-in-a-failover.md.
 */
final class CompilerPriority {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompilerPriority.class);
  private static final Duration WARM_UP_CPU_TIME = Duration.ofSeconds(5);
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

  private static final int NICE = 10;

  // The gateway's code is compiled once it has had this much CPU time in this many samples.
  private static final Duration MIN_BUSY_CPU_TIME = Duration.ofMillis(30);
  private static final int BUSY_SAMPLE_COUNT = 15;

  private CompilerPriority() {}

  /** Does nothing outside Linux. */
  static void start() {
    if (Files.isDirectory(CoreSeparator.THREADS_DIRECTORY)) {
      boolean singleCore = Runtime.getRuntime().availableProcessors() == 1;
      Duration cpuTime = singleCore ? WARM_UP_CPU_TIME : Duration.ZERO;
      Thread.ofPlatform()
          .name("compiler-priority")
          .daemon()
          .start(() -> lowerAfterCpuTime("C2 Compiler", cpuTime));
      if (singleCore) {
        Thread.ofPlatform()
            .name("c1-priority")
            .daemon()
            .start(() -> lowerAfterLoad("C1 Compiler", "gemlog-http", BUSY_SAMPLE_COUNT));
      }
    }
  }

  /**
   * Lowers the threads with {@code prefix} once the one with {@code loadedPrefix} has been busy in
   * {@code sampleCount} samples. Without that thread, it does nothing.
   */
  static void lowerAfterLoad(String prefix, String loadedPrefix, int sampleCount) {
    try {
      List<Path> loaded = findThreads(loadedPrefix);
      if (!loaded.isEmpty()) {
        waitForLoad(loaded.getFirst(), sampleCount);
        lowerAfterCpuTime(prefix, Duration.ZERO);
      }
    } catch (IOException | InterruptedException cause) {
      LOGGER.warn("Cannot lower the priority of thread={}", prefix, cause);
    }
  }

  private static void waitForLoad(Path threadDirectory, int sampleCount)
      throws IOException, InterruptedException {
    long cpuNanos = readCpuNanos(threadDirectory);
    for (int busyCount = 0; busyCount < sampleCount; ) {
      Thread.sleep(SAMPLE_INTERVAL);
      long previousNanos = cpuNanos;
      cpuNanos = readCpuNanos(threadDirectory);
      busyCount += cpuNanos - previousNanos >= MIN_BUSY_CPU_TIME.toNanos() ? 1 : 0;
    }
  }

  /** Blocks until each thread whose name starts with {@code prefix} {@link #isWarm}. */
  static void lowerAfterCpuTime(String prefix, Duration cpuTime) {
    try {
      for (Path directory : findThreads(prefix)) {
        if (cpuTime.isPositive()) {
          waitForWarmUp(directory, cpuTime);
        }
        ThreadScheduling.requestMinNice(CoreSeparator.parseThreadId(directory), NICE);
      }
    } catch (IOException | InterruptedException cause) {
      LOGGER.warn("Cannot lower the priority of thread={}", prefix, cause);
    }
  }

  private static void waitForWarmUp(Path threadDirectory, Duration maxCpuTime)
      throws IOException, InterruptedException {
    long cpuNanos = readCpuNanos(threadDirectory);
    long previousNanos;
    do {
      Thread.sleep(SAMPLE_INTERVAL);
      previousNanos = cpuNanos;
      cpuNanos = readCpuNanos(threadDirectory);
    } while (!isWarm(cpuNanos, cpuNanos - previousNanos, maxCpuTime));
  }

  /** A light load needs less than {@code maxCpuTime}, and leaves the compiler nearly idle. */
  static boolean isWarm(long cpuNanos, long lastSampleNanos, Duration maxCpuTime) {
    return cpuNanos >= maxCpuTime.toNanos()
        || (cpuNanos >= maxCpuTime.toNanos() / 4
            && lastSampleNanos < SAMPLE_INTERVAL.toNanos() / 10);
  }

  private static List<Path> findThreads(String prefix) throws IOException {
    try (Stream<Path> directories = Files.list(CoreSeparator.THREADS_DIRECTORY)) {
      return directories
          .filter(directory -> CoreSeparator.readThreadName(directory).startsWith(prefix))
          .toList();
    }
  }

  private static long readCpuNanos(Path threadDirectory) throws IOException {
    return CoreSeparator.parseCpuNanos(CoreSeparator.readStatFields(threadDirectory));
  }
}
