package io.gemlog.http.stream.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.LogSlice;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReadPacerTest {
  private static final long MAX_WAIT_NANOS = 1000;

  private long nowNanos;
  private final ManualMemory memory = new ManualMemory();
  private final ReadPacer pacer = new ReadPacer(() -> nowNanos, MAX_WAIT_NANOS, memory);
  private final Queue<CompletableFuture<LogSlice>> running = new ArrayDeque<>();
  private long lastEntryNumber;
  private boolean connected = true;
  private boolean lastReadWasBulk;

  @Test
  void largeResultsAreReadOneAtATimeBesideOtherLogs() {
    submitReads("large", 100);
    completeReads(20, 10 << 20);
    assertThat(running).hasSize(1);
    assertThat(lastReadWasBulk).isTrue();

    submitReads("other", 3);
    assertThat(running).hasSize(2);
    assertThat(lastReadWasBulk).isFalse();
  }

  @Test
  void smallResultsWidenTheWindow() {
    List<CompletableFuture<ReadPacer.Result>> results = submitReads("log", 200);
    completeReads(8, 100);
    assertThat(running).hasSize(192);

    completeReads(192, 100);
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  @Test
  void cancelledReadsAreDroppedWhileEarlierOnesRun() {
    submitReads("log", 1);
    connected = false;
    List<CompletableFuture<ReadPacer.Result>> results = submitReads("log", 10_000);

    assertThat(results).filteredOn(result -> !result.isDone()).hasSizeLessThanOrEqualTo(8);
    completeReads(1, 1);
    assertThat(running).isEmpty();
  }

  @Test
  void readThatWaitedTooLongIsRefused() {
    List<CompletableFuture<ReadPacer.Result>> results = submitReads("log", 2);
    nowNanos = MAX_WAIT_NANOS;
    completeReads(1, 1);

    assertThat(results.getLast().exceptionNow()).hasMessageContaining("http-operation-timeout");
  }

  @Test
  void equalReadsShareOnlyARequestThatStartsAfterThem() {
    var first = submitRead("log", 1);
    var second = submitRead("log", 1);
    var third = submitRead("log", 1);
    completeReads(1, 1);
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();

    completeReads(1, 1);
    assertThat(third.resultNow()).isSameAs(second.resultNow());
    assertThat(running).isEmpty();
  }

  @Test
  void resultWithoutMemoryIsReadAgainWithAReservation() {
    memory.exhausted = true;
    var result = submitRead("log", 1);
    completeReads(1, 1 << 20);
    assertThat(result).isNotDone();
    assertThat(running).isEmpty();

    memory.waiters.remove().run();
    assertThat(memory.reservedBytes).isGreaterThan(1 << 20);
    completeReads(1, 1 << 20);
    assertThat(result).isCompleted();
    assertThat(memory.reservedBytes).isZero();
  }

  /** Each read has a range of its own. */
  private List<CompletableFuture<ReadPacer.Result>> submitReads(String log, int count) {
    return Stream.generate(() -> submitRead(log, ++lastEntryNumber)).limit(count).toList();
  }

  private CompletableFuture<ReadPacer.Result> submitRead(String log, long fromEntryNumber) {
    return pacer.submitRead(
        log,
        new ReadPacer.Range(ReadRange.ALL.withFrom(fromEntryNumber), 1, false),
        () -> connected,
        this::startRead);
  }

  private CompletableFuture<LogSlice> startRead(boolean bulk) {
    lastReadWasBulk = bulk;
    CompletableFuture<LogSlice> read = new CompletableFuture<>();
    running.add(read);
    return read;
  }

  private void completeReads(int count, int entryBytes) {
    LogSlice slice =
        new LogSlice(LogState.NEVER_WRITTEN, List.of(new Entry(1, 0, new byte[entryBytes])));
    for (int index = 0; index < count; index++) {
      running.remove().complete(slice);
    }
  }

  private static final class ManualMemory implements PageMemory {
    final Queue<Runnable> waiters = new ArrayDeque<>();
    boolean exhausted;
    long reservedBytes;

    @Override
    public boolean hasCapacity(long bytes) {
      return !exhausted;
    }

    @Override
    public boolean tryReserve(long bytes) {
      reservedBytes += exhausted ? 0 : bytes;
      return !exhausted;
    }

    @Override
    public void reserveInTurn(long bytes, BooleanSupplier isNeeded, LongConsumer onResume) {
      waiters.add(
          () -> {
            reservedBytes += bytes;
            onResume.accept(bytes);
          });
    }

    @Override
    public void releaseReservation(long bytes) {
      reservedBytes -= bytes;
    }
  }
}
