package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.createTexts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.Message;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final GemlogClient client = cluster.createClient();

  private void assertRange(CompletableFuture<LogSlice> read, long first, long last) {
    assertThat(cluster.awaitResult(read).entries().stream().map(Entry::number))
        .isEqualTo(LongStream.rangeClosed(first, last).boxed().toList());
  }

  @Test
  void readsRangesInPages() {
    cluster.appendEntries("log", createTexts(1000));
    assertRange(client.read("log", 5, 350), 5, 354);
    assertRange(client.read("log", 700, Integer.MAX_VALUE), 700, 1000);
    assertRange(client.readLast("log", 250), 751, 1000);
    assertRange(client.readLast("log", 5000), 1, 1000);
    assertThat(cluster.awaitResult(client.read("log", 2000, 10)).entries()).isEmpty();
    assertThat(cluster.awaitResult(client.getLastEntryNumber("log"))).isEqualTo(1000);
    assertThat(cluster.awaitResult(client.getLastEntryNumber("other"))).isZero();
  }

  @Test
  void rejectsReadsAtOnceUnderLastingOverload() {
    ScriptedServer primary = cluster.servers.getFirst();
    Deque<Message> answers = new ArrayDeque<>();
    primary.script =
        (message, normal) ->
            message instanceof Read && answers.add(normal.get()) ? null : normal.get();
    GemlogClient reader = client.withTimeout(Duration.ofSeconds(10));
    cluster.runForMillis(10);
    List<CompletableFuture<Long>> reads = new ArrayList<>();
    // The server completes one of the two reads that arrive in each step.
    for (int step = 0; step < 2000; step++) {
      reads.add(reader.getLastEntryNumber("log"));
      reads.add(reader.getLastEntryNumber("log"));
      cluster.runForMillis(10);
      cluster.machines.getFirst().getProcess().execute(() -> primary.sendToAll(answers.remove()));
    }

    assertThat(reads)
        .filteredOn(CompletableFuture::isCompletedExceptionally)
        .hasSizeGreaterThan(1000)
        .allMatch(read -> read.exceptionNow().getMessage().contains("the shard is overloaded"));
  }

  @Test
  void endsAtTheResultLimit() {
    cluster.appendEntries("log", createTexts(1000));
    GemlogClient small = cluster.createClient(builder -> builder.maxResultBytes(100));
    var read = small.read("log", 1, 1000);
    assertRange(read, 1, 3);
    assertThat(read.join().isAtEnd()).isFalse();
  }

  @Test
  void rejectsLastEntriesBeyondTheResultLimit() {
    cluster.appendEntries("log", createTexts(1000));
    GemlogClient small = cluster.createClient(builder -> builder.maxResultBytes(100));
    var read = small.readLast("log", 50);
    assertRange(small.readLast("log", 2), 999, 1000);
    assertThat(read).isCompletedExceptionally();
    assertThatThrownBy(read::join).hasMessageContaining("exceed maxResultBytes=100");
  }

  @Test
  void startsAgainIfATrimOvertakesIt() {
    cluster.appendEntries("log", createTexts(300));
    cluster.servers.getFirst().script =
        (message, normal) -> {
          if (message instanceof Read read && read.range().fromEntryNumber() == 101) {
            cluster.store.applyOperation(read.name(), new WriteOperation.Trim(150));
          }
          return normal.get();
        };
    assertRange(client.read("log", 1, 300), 150, 300);
  }

  @Test
  void readsBothHalvesOfALongRangeAtOnce() {
    List<Long> requestedNumbers = scriptLongLog(read -> {});
    assertRange(client.read("log", 1, 1000), 1, 1000);
    assertThat(requestedNumbers).doesNotHaveDuplicates().containsSubsequence(551L, 201L);
  }

  @Test
  void startsAgainIfATrimOvertakesTheSecondHalf() {
    scriptLongLog(
        read -> {
          if (read.range().fromEntryNumber() == 551) {
            cluster.store.applyOperation(read.name(), new WriteOperation.Trim(600));
          }
        });
    assertRange(client.read("log", 1, 1000), 600, 1000);
  }

  @Test
  void readsTheSecondHalfItselfIfTheBufferIsFull() {
    scriptLongLog(read -> {});
    GemlogClient small = cluster.createClient(builder -> builder.maxPendingRequests(1));
    assertRange(small.read("log", 1, 1000), 1, 1000);
  }

  /** Creates a log of 8 MB, and returns the list that receives the start of each request. */
  private List<Long> scriptLongLog(Consumer<Read> beforeRead) {
    cluster.appendEntries("log", Collections.nCopies(1000, "x".repeat(8000)));
    List<Long> requestedNumbers = new ArrayList<>();
    cluster.servers.getFirst().script =
        (message, normal) -> {
          if (message instanceof Read read) {
            requestedNumbers.add(read.range().fromEntryNumber());
            beforeRead.accept(read);
          }
          return normal.get();
        };
    return requestedNumbers;
  }

  @Test
  void returnsPropertiesWithTheState() {
    LogProperties properties = LogProperties.of(Map.of("owner", "ada"));
    cluster.awaitResult(client.appendBatchIf("log", WriteCondition.NONE, List.of(), properties));
    assertThat(cluster.awaitResult(client.getState("log")).properties()).isEqualTo(properties);
  }

  @Test
  void listsAllShardsInSortedOrder() {
    List<String> names = IntStream.range(0, 1000).mapToObj("doc/%04d"::formatted).toList();
    names.forEach(name -> cluster.appendEntries(name, List.of("x")));
    cluster.appendEntries("chat/1", List.of("x"));
    assertThat(cluster.awaitResult(client.list("doc/"))).isEqualTo(names);
    GemlogClient small = cluster.createClient(builder -> builder.maxResultBytes(100));
    assertThat(cluster.awaitFailure(small.list(""), RejectedException.class))
        .hasMessageContaining("maxResultBytes=100");
  }
}
