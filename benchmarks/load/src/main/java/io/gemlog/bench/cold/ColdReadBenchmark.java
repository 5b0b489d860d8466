package io.gemlog.bench.cold;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.bench.host.DataFiles;
import io.gemlog.bench.load.TaskWindow;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * {@code gemlog bench cold-read}: writes the workload's active logs, an entry per append, among its
 * other logs. It then opens each through every interface, with an empty page cache. Linux only.
 */
public final class ColdReadBenchmark {
  public static final String WORKLOAD_NAME = "cold-read";

  private static final int WINDOW_SIZE = 2048;
  private static final int OTHER_BATCH_ENTRIES = 10;
  private static final int OPENED_OTHER_LOGS = 1000;
  private static final long IDLE_CHECK_MILLIS = 500;
  private static final int MAX_IDLE_CHECKS = 240;

  /** The time to open each document, in order, and what the servers read from the disk for it. */
  public record Timings(List<Long> millis, List<Long> diskReadMib) {}

  /**
   * The figures of a run.
   *
   * @param dataMib per server
   * @param peakResidentMib of the largest server
   * @param firstRead the first reads that the client and the servers run, so their code is cold too
   */
  public record Result(
      int entryCount,
      long dataMib,
      long peakResidentMib,
      Timings firstRead,
      Timings read,
      Timings subscribe,
      Timings http,
      int violationCount) {}

  private interface Reader {
    BooleanSupplier openDocument(Document document) throws IOException;
  }

  private final Workload workload;
  private final LocalCluster cluster;
  private final GemlogClient client;
  private final DataFiles files;
  private final List<Document> documents;
  private int violationCount;

  public ColdReadBenchmark(Workload workload, LocalCluster cluster, GemlogClient client) {
    Workload.Logs logs = workload.logs();
    checkArgument(
        logs.activeCount() > 0 && logs.initialActiveEntries() > 0,
        "logs.activeCount=%d and logs.initialActiveEntries=%d must be positive",
        logs.activeCount(),
        logs.initialActiveEntries());
    this.workload = workload;
    this.cluster = cluster;
    this.client = client;
    files = new DataFiles(cluster);
    documents =
        IntStream.range(0, logs.activeCount())
            .mapToObj(id -> createDocument(id, logs.initialActiveEntries()))
            .toList();
  }

  /** Writes the logs unless an earlier run has, and times the reads. */
  public Result runBenchmark(Consumer<String> progressListener)
      throws IOException, InterruptedException {
    if (client.getLastEntryNumber(documents.getFirst().name()).join() == 0) {
      progressListener.accept("writing " + workload.logs().count() + " logs");
      writeLogs();
    }
    waitUntilDiskIsIdle();
    progressListener.accept("opening " + documents.stream().map(Document::name).toList());
    DocumentReaders readers = new DocumentReaders(client, cluster.getServer(1).getHttpUrl());
    Timings firstRead = timeReader(readers::readEntries);
    Timings read = timeAfterOtherLogs(readers::readEntries);
    Timings subscribe = timeAfterOtherLogs(readers::subscribeFromStart);
    Timings http = timeAfterOtherLogs(readers::readOverHttp);
    return new Result(
        workload.logs().initialActiveEntries(),
        files.getMibPerServer(),
        readServerCounters("status", "VmHWM").max().orElse(0) >> 10,
        firstRead,
        read,
        subscribe,
        http,
        violationCount);
  }

  private Document createDocument(long id, int entryCount) {
    return new Document(
        workload.logs().names().getName(id), entryCount, workload.appends().sizes());
  }

  private int getOtherBatchCount() {
    return Math.ceilDiv(workload.logs().initialEntries(), OTHER_BATCH_ENTRIES);
  }

  /** Spreads each document evenly over the whole stream of appends. */
  private void writeLogs() throws InterruptedException {
    Workload.Logs logs = workload.logs();
    int otherLogCount = logs.count() - documents.size();
    long batchCount = (long) otherLogCount * getOtherBatchCount();
    List<Iterator<byte[]>> payloads =
        IntStream.range(0, logs.count())
            .mapToObj(id -> createDocument(id, Integer.MAX_VALUE).generatePayloads())
            .toList();
    TaskWindow window = new TaskWindow("writing the logs", WINDOW_SIZE);
    long batchIndex = 0;
    for (int number = 1; number <= logs.initialActiveEntries(); number++) {
      for (int index = 0; index < documents.size(); index++) {
        String name = documents.get(index).name();
        byte[] payload = payloads.get(index).next();
        window.startTask(1, () -> client.append(name, payload));
      }
      for (; batchIndex < batchCount * number / logs.initialActiveEntries(); batchIndex++) {
        int id = documents.size() + (int) (batchIndex % otherLogCount);
        String name = logs.names().getName(id);
        List<byte[]> batch =
            Stream.generate(payloads.get(id)::next).limit(OTHER_BATCH_ENTRIES).toList();
        window.startTask(1, () -> client.appendBatch(name, batch));
      }
    }
    window.waitUntilEmpty();
  }

  /** Waits for the merges that the burst of writes has left, so that a read's bytes are its own. */
  private void waitUntilDiskIsIdle() throws InterruptedException {
    long previousBytes = -1;
    for (int check = 0; check < MAX_IDLE_CHECKS && previousBytes != sumDiskReadBytes(); check++) {
      previousBytes = sumDiskReadBytes();
      Thread.sleep(IDLE_CHECK_MILLIS);
    }
  }

  /** Opens some other logs first, which compiles the code as the traffic of a deployment does. */
  private Timings timeAfterOtherLogs(Reader reader) throws IOException, InterruptedException {
    Workload.Logs logs = workload.logs();
    int entryCount = getOtherBatchCount() * OTHER_BATCH_ENTRIES;
    int endId = entryCount == 0 ? 0 : Math.min(logs.count(), documents.size() + OPENED_OTHER_LOGS);
    for (int id = documents.size(); id < endId; id++) {
      Document other = createDocument(id, entryCount);
      violationCount += reader.openDocument(other).getAsBoolean() ? 0 : 1;
    }
    return timeReader(reader);
  }

  private Timings timeReader(Reader reader) throws IOException, InterruptedException {
    Timings timings = new Timings(new ArrayList<>(), new ArrayList<>());
    for (Document document : documents) {
      files.evictPageCache();
      long startBytes = sumDiskReadBytes();
      long startNanos = System.nanoTime();
      BooleanSupplier check = reader.openDocument(document);
      timings.millis().add(Math.round((System.nanoTime() - startNanos) / 1e6));
      timings.diskReadMib().add((sumDiskReadBytes() - startBytes) >> 20);
      violationCount += check.getAsBoolean() ? 0 : 1;
    }
    return timings;
  }

  private long sumDiskReadBytes() {
    return readServerCounters("io", "read_bytes").sum();
  }

  /** Reads the line {@code key: NUMBER} of each server's file in /proc. */
  private LongStream readServerCounters(String fileName, String key) {
    return cluster.getNodes(Role.SERVER).stream()
        .map(LocalNode::findProcess)
        .flatMap(Optional::stream)
        .flatMap(process -> readLines(Path.of("/proc/" + process.pid(), fileName)))
        .filter(line -> line.startsWith(key + ":"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")));
  }

  private static Stream<String> readLines(Path file) {
    try {
      return Files.readAllLines(file).stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
