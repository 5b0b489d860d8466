package io.gemlog.storage;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/**
 * Gives the sorted runs or RocksDB the same appends and reads. The arguments are an engine (runs,
 * universal or leveled), an empty directory, a record count and records per second.
 */
public final class StoreComparison {
  static final int SHARD_COUNT = 120;
  private static final int LOG_COUNT = 2_000_000;
  private static final int ACTIVE_LOG_COUNT = 50_000;
  private static final int BATCH_RECORDS = 500;
  private static final int DOCUMENT_ENTRIES = 100_000;
  private static final int DOCUMENT_ID = LOG_COUNT;

  record Append(LogName name, long entryNumber, byte[] payload) {}

  interface Engine {
    void appendBatch(List<Append> batch) throws Exception;

    /** Returns the number of entries read. */
    int readEntries(LogName name, long from, long through) throws Exception;
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final int[] lastEntryNumbers = new int[LOG_COUNT + 1];
  private final Engine engine;
  private final Path directory;

  private StoreComparison(Engine engine, Path directory) {
    this.engine = engine;
    this.directory = directory;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    Engine engine =
        arguments[0].equals("runs")
            ? new SortedRunEngine(directory)
            : new RocksEngine(directory, arguments[0].equals("universal"));
    StoreComparison comparison = new StoreComparison(engine, directory);
    comparison.measureAppends(Long.parseLong(arguments[2]), Long.parseLong(arguments[3]));
    comparison.measureReads();
    System.exit(0);
  }

  private static LogName getName(int logId) {
    return LogName.of("bench/doc/" + new java.util.UUID(logId * 0x9e3779b97f4a7c15L, logId));
  }

  /** Approximates Zipf 0.8 over the active logs, which take 95% of the appends. */
  private int selectLog() {
    return random.nextInt(20) == 0
        ? random.nextInt(LOG_COUNT)
        : (int) (ACTIVE_LOG_COUNT * Math.pow(random.nextDouble(), 5));
  }

  private void measureAppends(long recordCount, long rate) throws Exception {
    byte[] filler = new byte[1 << 20];
    random.nextBytes(filler);
    long startNanos = System.nanoTime();
    long engineNanos = 0;
    long payloadBytes = 0;
    long[] batchMicros = new long[(int) (recordCount / BATCH_RECORDS)];
    for (long index = 0; index < (long) batchMicros.length * BATCH_RECORDS; ) {
      List<Append> batch = new ArrayList<>();
      for (; batch.size() < BATCH_RECORDS; index++) {
        int logId = index % (recordCount / DOCUMENT_ENTRIES) == 0 ? DOCUMENT_ID : selectLog();
        int size = (int) Math.min(128 * Math.exp(1.177 * random.nextGaussian()), 1 << 16);
        int offset = random.nextInt(filler.length - size);
        byte[] payload = Arrays.copyOfRange(filler, offset, offset + size);
        batch.add(new Append(getName(logId), ++lastEntryNumbers[logId], payload));
        payloadBytes += size;
      }
      TimeUnit.NANOSECONDS.sleep(startNanos + index * 1_000_000_000 / rate - System.nanoTime());
      long startCpuNanos = getThreadCpuNanos();
      long batchStartNanos = System.nanoTime();
      engine.appendBatch(batch);
      batchMicros[(int) (index / BATCH_RECORDS - 1)] = (System.nanoTime() - batchStartNanos) / 1000;
      engineNanos += getThreadCpuNanos() - startCpuNanos;
    }
    System.out.printf("%.0f records/s%n", recordCount * 1e9 / (System.nanoTime() - startNanos));
    printPercentiles("batch", batchMicros);
    for (long cpuNanos = 0; getProcessCpuNanos() - cpuNanos > 100_000_000; ) {
      cpuNanos = getProcessCpuNanos();
      Thread.sleep(1000);
    }
    System.out.printf(
        "per record: payload %d B, stored %d B, caller %d ns%n",
        payloadBytes / recordCount,
        listFiles().stream().mapToLong(file -> file.toFile().length()).sum() / recordCount,
        engineNanos / recordCount);
    printThreadCosts(recordCount);
  }

  private void measureReads() throws Exception {
    IntSupplier idleLog =
        () -> {
          int logId;
          do {
            logId = random.nextInt(ACTIVE_LOG_COUNT, LOG_COUNT);
          } while (lastEntryNumbers[logId] == 0);
          return logId;
        };
    for (int pass = 0; pass < 2; pass++) {
      timeReads("tail, warming", 150_000, idleLog, 1);
    }
    timeReads("tail, cached", 20_000, idleLog, 1);
    for (int pass = 0; pass < 2; pass++) {
      timeReads("100 entries, cached", 10_000, () -> random.nextInt(5000), 100);
    }
    evictPageCache();
    timeReads("tail, cold", 2000, idleLog, 1);
    evictPageCache();
    timeReads("100 entries, cold", 500, () -> random.nextInt(5000), 100);
    for (int pass = 0; pass < 4; pass++) {
      evictPageCache();
      long startNanos = System.nanoTime();
      for (long next = 1; next <= DOCUMENT_ENTRIES; ) {
        next += engine.readEntries(getName(DOCUMENT_ID), next, DOCUMENT_ENTRIES);
      }
      System.out.printf("document, cold: %d ms%n", (System.nanoTime() - startNanos) / 1_000_000);
    }
  }

  private void timeReads(String label, int readCount, IntSupplier logIds, int entryCount)
      throws Exception {
    long[] micros = new long[readCount];
    for (int index = 0; index < readCount; index++) {
      int logId = logIds.getAsInt();
      int last = lastEntryNumbers[logId];
      int count = Math.min(entryCount, last);
      long from = entryCount == 1 ? last : 1 + random.nextInt(last - count + 1);
      LogName name = getName(logId);
      long startNanos = System.nanoTime();
      checkState(engine.readEntries(name, from, from + count - 1) == count, "entries are missing");
      micros[index] = (System.nanoTime() - startNanos) / 1000;
    }
    printPercentiles(label, micros);
  }

  private static void printPercentiles(String label, long[] micros) {
    Arrays.sort(micros);
    System.out.printf(
        "%s: p50 %d us, p99 %d us%n",
        label, micros[micros.length / 2], micros[micros.length * 99 / 100]);
  }

  private static void printThreadCosts(long recordCount) throws IOException {
    Map<String, long[]> costs = new TreeMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
      for (Path thread : threads.toList()) {
        String name = Files.readString(thread.resolve("comm")).replaceAll("[\\d#\\s]", "");
        long[] cost = costs.computeIfAbsent(name, _ -> new long[3]);
        List<String> io = Files.readAllLines(thread.resolve("io"));
        cost[0] += Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        cost[1] += Long.parseLong(io.get(4).replaceAll("\\D", ""));
        cost[2] += Long.parseLong(io.get(5).replaceAll("\\D", ""));
      }
    }
    costs.forEach(
        (name, cost) -> {
          if (cost[0] > 20 * recordCount) {
            System.out.printf(
                "  %s: %d ns, read %d B, written %d B%n",
                name, cost[0] / recordCount, cost[1] / recordCount, cost[2] / recordCount);
          }
        });
  }

  private List<Path> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.getFileName().toString().startsWith("wal")).toList();
    }
  }

  private void evictPageCache() throws IOException, InterruptedException {
    for (Path file : listFiles()) {
      new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0").start().waitFor();
    }
  }

  private static long getThreadCpuNanos() {
    return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
