package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.createTexts;
import static io.gemlog.client.ScriptedCluster.encodeText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

class WriteTest {
  private static final byte[] DATA = encodeText("data");

  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedServer primary = cluster.servers.getFirst();
  private final GemlogClient client = cluster.createConnectedClient();

  private void scriptWrites(BiFunction<Write, Supplier<Message>, Message> script) {
    primary.script =
        (message, normal) ->
            message instanceof Write write ? script.apply(write, normal) : normal.get();
  }

  private static Refusal refuse(Write write, RefusalCode code) {
    return new Refusal(write.requestId(), code, 5_000_000, "scripted");
  }

  @Test
  void reportsEntryNumbersAndConflicts() {
    assertThat(cluster.awaitResult(client.appendBatch("log", List.of(DATA, DATA))))
        .isEqualTo(new Acknowledgment(1, 2, 3));
    var conflict = cluster.awaitFailure(client.appendIf("log", 1, DATA), ConflictException.class);
    assertThat(conflict.getLastEntryNumber()).isEqualTo(2);
    assertThat(conflict)
        .hasMessage("expectedLastEntryNumber=1 does not match lastEntryNumber=2 for log=log");
    assertThat(cluster.awaitResult(client.trim("log", 2))).isEqualTo(new Acknowledgment(3, 2, 3));
    cluster.awaitResult(client.delete("log"));
    assertThat(cluster.awaitResult(client.getState("log")).exists()).isFalse();
  }

  @Test
  void finalRefusalsDoNotDelayLaterWritesByAGrowingBackoff() {
    scriptWrites(
        (write, normal) -> {
          if (write.previousId() != 0) {
            return refuse(write, RefusalCode.OUT_OF_ORDER);
          }
          return write.operation().entries().count() > 0
              ? refuse(write, RefusalCode.STORAGE_FULL)
              : normal.get();
        });
    var appends = Stream.generate(() -> client.append("log", DATA)).limit(500).toList();

    cluster.awaitResult(client.delete("log"));
    assertThat(appends)
        .extracting(append -> cluster.awaitFailure(append, RejectedException.class).getReason())
        .containsOnly(Reason.STORAGE_FULL);
  }

  @Test
  void creditLimitsTheUnacknowledgedWritesOfOneShard() {
    scriptWrites((write, normal) -> write.name().toString().equals("hot") ? null : normal.get());
    for (int index = 0; index < 100; index++) {
      client.append("hot", new byte[100_000]);
    }
    cluster.awaitResult(client.append("other", DATA));
    assertThat(countWrites("hot")).isEqualTo(WriteCredit.INITIAL_CREDIT_BYTES / 100_000 + 1);

    answerHotWrites(/* creditBytes= */ 150_000);
    assertThat(
            IntStream.of(150_000, 1, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1 << 20, 1)
                .map(this::answerHotWrites))
        .containsExactly(2, 2, 1, 2, 4, 8, 11, 11);
  }

  private long countWrites(String log) {
    return primary.getReceived(Write.class).stream()
        .filter(write -> write.name().toString().equals(log))
        .count();
  }

  /** Answers the unanswered writes, with {@code creditBytes}, and returns their count. */
  private int answerHotWrites(int creditBytes) {
    List<Write> writes = primary.getReceived(Write.class);
    primary.received.clear();
    List<Message> answers = new ArrayList<>();

    writes.forEach(
        write ->
            answers.add(
                new WriteResult(
                    write.requestId(),
                    true,
                    1,
                    false,
                    1,
                    3,
                    creditBytes,
                    HistoryMark.NONE,
                    null,
                    null)));
    cluster.machines.getFirst().getProcess().execute(() -> answers.forEach(primary::sendToAll));
    cluster.runForMillis(10);
    return writes.size();
  }

  @Test
  void rejectsLimitViolationsAtOnce() {
    assertThat(client.append("log", new byte[Limits.MAX_ENTRY_BYTES + 1]).exceptionNow())
        .isInstanceOf(RejectedException.class)
        .hasMessage("entry bytes=10485761 exceeds the limit of 10485760");
    assertThat(client.append("x".repeat(513), DATA).exceptionNow()).hasMessageContaining("513");
    assertThat(client.appendIf("log", -1, DATA).exceptionNow()).hasMessageContaining("=-1");
  }

  @Test
  void rejectsWhileTheBufferIsFull() {
    GemlogClient small =
        cluster.createClient(builder -> builder.maxPendingRequests(2).maxPendingBytes(5000));
    small.append("log", new byte[3000]);
    assertThat(small.append("log", new byte[3000]).exceptionNow())
        .hasMessageContaining("maxPendingBytes=5000");
    var second = small.append("log", DATA);
    assertThat(small.append("log", DATA).exceptionNow())
        .hasMessageContaining("3 exceeds maxPendingRequests=2");
    cluster.awaitResult(second);
    assertThat(cluster.awaitResult(small.append("log", new byte[3000])).lastEntryNumber())
        .isEqualTo(3);
  }

  @Test
  void conflictOfOneCallerDoesNotFailAnotherWithoutChaining() {
    GemlogClient client = cluster.createClient(builder -> builder.chainConditionalWrites(false));
    cluster.appendEntries("log", List.of("first"));
    var stale = client.appendIf("log", 0, encodeText("stale"));
    client.appendIf("log", 1, encodeText("second"));
    var third = client.appendIf("log", 2, encodeText("third"));

    assertThat(cluster.awaitFailure(stale, ConflictException.class).getLastEntryNumber())
        .isEqualTo(1);
    cluster.awaitResult(third);
    assertThat(cluster.store.getTexts("log")).containsExactly("first", "second", "third");
  }

  @Test
  void conflictThatFollowsFromAnotherCallNamesThatCall() {
    cluster.appendEntries("log", List.of("first"));
    var stale = client.appendIf("log", 0, encodeText("stale"));
    var current = client.appendIf("log", 1, encodeText("second"));
    cluster.runForMillis(100);

    assertThat(stale.exceptionNow()).isExactlyInstanceOf(ConflictException.class);
    assertThat(current.exceptionNow())
        .hasMessageContaining("expectedLastEntryNumber=0")
        .isInstanceOfSatisfying(
            PredecessorFailedException.class,
            failure -> assertThat(failure.getPredecessorExpectedLastEntryNumber()).isZero());
    cluster.awaitResult(client.appendIf("log", 1, encodeText("second")));
    assertThat(cluster.store.getTexts("log")).containsExactly("first", "second");
  }

  @Test
  void pipelineDoesNotContinueTheAppendOfAnotherCaller() {
    cluster.appendEntries("log", List.of("first"));
    client.appendIf("log", 0, encodeText("stale"));
    cluster.awaitResult(client.createPipeline("log", 1).append(encodeText("second")));
    assertThat(cluster.store.getTexts("log")).containsExactly("first", "second");
  }

  @Test
  void conditionalWritesFailWithTheAppendThatTheyContinue() {
    cluster.appendEntries("log", List.of("rival"));
    WriteCondition afterFirst = WriteCondition.ofLastEntryNumber(1);
    client.appendIf("log", 0, DATA);
    var successors =
        List.of(
            client.trimIf("log", afterFirst, 2),
            client.deleteIf("log", afterFirst),
            client.appendIf("log", 1, DATA));

    successors.forEach(write -> cluster.awaitFailure(write, ConflictException.class));
    assertThat(cluster.awaitResult(client.read("log", 1, 10)).entries()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writeFailsIfEitherOfTwoPossiblePredecessorsDoes(boolean staleIsFirst) {
    cluster.appendEntries("log", List.of("B1"));
    Runnable stale = () -> client.appendBatchIf("log", 0, List.of(DATA, DATA));
    Runnable current = () -> client.appendIf("log", 1, encodeText("B2"));
    (staleIsFirst ? List.of(stale, current) : List.of(current, stale)).forEach(Runnable::run);
    WriteCondition afterSecond = WriteCondition.ofLastEntryNumber(2);
    var successors =
        List.of(
            client.trimIf("log", afterSecond, 3),
            client.deleteIf("log", afterSecond),
            client.appendIf("log", 2, DATA));

    successors.forEach(write -> cluster.awaitFailure(write, ConflictException.class));
    assertThat(cluster.store.getTexts("log")).containsExactly("B1", "B2");
    assertThat(cluster.awaitResult(client.appendIf("log", 2, DATA)).lastEntryNumber()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {WriteCondition.ANY_ENTRY_NUMBER, 1})
  void writeFailsWithAnAppendWithoutEntries(long expectedLastEntryNumber) {
    cluster.appendEntries("log", List.of("rival"));
    submitAppend(expectedLastEntryNumber, Existence.ABSENT, 0);

    cluster.awaitFailure(client.appendIf("log", 1, DATA), ConflictException.class);
    assertThat(cluster.awaitResult(client.appendIf("log", 1, DATA)).lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void writeFailsWithAnAppendWithoutAnExpectedNumber() {
    cluster.appendEntries("log", List.of("rival"));
    submitAppend(WriteCondition.ANY_ENTRY_NUMBER, Existence.ABSENT, 1);

    cluster.awaitFailure(client.appendIf("log", 1, DATA), ConflictException.class);
  }

  /** Each of three appends without entries leaves the number 1. The index 3 fails none. */
  @CartesianTest
  void writeAppliesOnlyIfAllAppendsThatItContinuesDo(
      @Values(longs = {-1, 1}) long firstNumber,
      @Values(longs = {-1, 1}) long secondNumber,
      @Values(longs = {-1, 1}) long thirdNumber,
      @Values(ints = {0, 1, 2, 3}) int failingIndex) {
    submitAppend(0, Existence.ANY, 1);
    long[] numbers = {firstNumber, secondNumber, thirdNumber};
    for (int index = 0; index < numbers.length; index++) {
      submitAppend(numbers[index], index == failingIndex ? Existence.ABSENT : Existence.PRESENT, 0);
    }

    var applied = client.appendIf("log", 1, DATA).handle((_, failure) -> failure == null);

    assertThat(cluster.awaitResult(applied)).isEqualTo(failingIndex == numbers.length);
  }

  @Test
  void writeContinuesAPipelineThatEndsWithoutEntries() {
    AppendPipeline pipeline = client.createPipeline("log", 0);
    var _ = pipeline.append(DATA);
    var _ = pipeline.appendBatch(List.of());

    assertThat(cluster.awaitResult(client.appendIf("log", 1, DATA)).lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void appendThatCompletesDuringTheNextCallLeavesItsLogUsable() throws Exception {
    WriteRequest first =
        ((DefaultClient) client)
            .createWrite(
                LogName.of("log"),
                WriteCondition.ofLastEntryNumber(0),
                new WriteOperation.Append(EntryBatch.of(List.of(DATA)), LogProperties.EMPTY));
    // It stands for a future that another thread completes between two tests.
    var future =
        new CompletableFuture<Acknowledgment>() {
          private int callCount;

          @Override
          public boolean isDone() {
            return ++callCount > 1;
          }
        };
    var field = WriteRequest.class.getDeclaredField("future");
    field.setAccessible(true);
    field.set(first, future);
    ((DefaultClient) client).submitRequest(first);

    cluster.awaitResult(client.trimIf("log", WriteCondition.ofLastEntryNumber(1), 2));

    assertThat(cluster.awaitResult(client.appendIf("log", 1, DATA)).lastEntryNumber()).isEqualTo(2);
  }

  private void submitAppend(long expectedLastEntryNumber, Existence existence, int entryCount) {
    var condition = new WriteCondition(expectedLastEntryNumber, existence, LogProperties.EMPTY);
    var _ =
        client.appendBatchIf(
            "log", condition, Collections.nCopies(entryCount, DATA), LogProperties.EMPTY);
  }

  @Test
  void propertiesDoNotFollowLaterChangesOfTheirMap() {
    var values = new TreeMap<>(Map.of("owner", "a"));
    var append =
        client.appendBatchIf("log", WriteCondition.NONE, List.of(DATA), new LogProperties(values));
    values.put("owner", "b");

    cluster.awaitResult(append);
    assertThat(cluster.awaitResult(client.getState("log")).properties().values())
        .isEqualTo(Map.of("owner", "a"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"\uD83C", "\uDFA8a", "\uDFA8\uD83C"})
  void refusesAPropertyWithAnUnpairedSurrogate(String text) {
    for (Map<String, String> values : List.of(Map.of(text, "value"), Map.of("key", text))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> LogProperties.of(values))
          .withMessageContaining("unpaired surrogate");
    }
    assertThat(client.getState("log", List.of(text))).isCompletedExceptionally();
    assertThat(LogProperties.of(Map.of("🎨", "🎨")).getValue("🎨")).isEqualTo("🎨");
  }

  @Test
  void failsASuccessorWhoseConditionAnotherWriterMadeTrue() {
    cluster.appendEntries("log", List.of("rival"));
    AppendPipeline pipeline = client.createPipeline("log", 0);
    pipeline.append(DATA);
    var successor = pipeline.append(DATA);
    cluster.awaitFailure(successor, ConflictException.class);
    assertThat(cluster.store.getTexts("log")).containsExactly("rival");
  }

  @Test
  void doesNotChainARetryToTheConflictThatCausedIt() {
    cluster.appendEntries("log", List.of("rival"));
    var retry =
        client.appendIf("log", 0, DATA).exceptionallyCompose(_ -> client.appendIf("log", 1, DATA));
    assertThat(cluster.awaitResult(retry).lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void pipelineStaysFailedAfterAConflictOrARejection() {
    cluster.appendEntries("log", List.of("rival"));
    AppendPipeline conflicted = client.createPipeline("log", 0);
    cluster.awaitFailure(conflicted.append(DATA), ConflictException.class);
    cluster.awaitFailure(conflicted.append(DATA), ConflictException.class);

    AppendPipeline pipeline = client.createPipeline("log", 1);
    pipeline.append(DATA);
    assertThat(cluster.awaitResult(pipeline.append(DATA)).lastEntryNumber()).isEqualTo(3);
    pipeline.append(new byte[Limits.MAX_ENTRY_BYTES + 1]);
    assertThat(cluster.awaitFailure(pipeline.append(DATA), RejectedException.class).getReason())
        .isEqualTo(Reason.PREDECESSOR_FAILED);
  }

  @Test
  void retainsTheReceiptOfATimedOutPredecessor() {
    scriptWrites(
        (write, normal) -> {
          if (write.condition().expectedLastEntryNumber() != 0) {
            return refuse(write, RefusalCode.UNAVAILABLE);
          }
          Message lost = normal.get();
          assertThat(lost).isInstanceOf(WriteResult.class);
          return null;
        });
    AppendPipeline pipeline = client.withTimeout(Duration.ofSeconds(2)).createPipeline("log", 0);
    var first = pipeline.append(DATA);
    cluster.simulation.runFor(Duration.ofMillis(1900));
    var unrelated = client.trim("log", 0);
    var successor = pipeline.append(DATA);
    cluster.awaitFailure(first, OutcomeUnknownException.class);
    primary.script = ScriptedServer.NORMAL;
    cluster.awaitResult(unrelated);
    assertThat(cluster.awaitResult(successor).lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void timesOutAsRejectedIfEveryAttemptWasRefused() {
    scriptWrites((write, _) -> refuse(write, RefusalCode.UNAVAILABLE));
    var failure = cluster.awaitFailure(client.append("log", DATA), RejectedException.class);
    assertThat(failure.getReason()).isEqualTo(Reason.TIMEOUT);
    assertThat(failure).hasMessageContaining("UNAVAILABLE: scripted");
    assertThat(primary.getReceived(Write.class)).hasSizeLessThan(100);
  }

  @ParameterizedTest
  @EnumSource(names = {"SEALED", "FORBIDDEN", "INVALID", "EXPIRED", "UNAVAILABLE"})
  void neverRejectsAfterAnInterruptedAttempt(RefusalCode laterCode) {
    scriptWrites(
        (write, _) ->
            refuse(
                write,
                primary.getReceived(Write.class).size() == 1
                    ? RefusalCode.INTERRUPTED
                    : laterCode));
    cluster.awaitFailure(client.append("log", DATA), OutcomeUnknownException.class);
    assertThat(primary.getReceived(Write.class).stream().map(Write::createdMillis).distinct())
        .hasSize(1);
  }

  @Test
  void rejectsAFinalRefusalAndContinuesWithItsSuccessor() {
    scriptWrites(
        (write, normal) ->
            write.operation() instanceof WriteOperation.Delete
                ? refuse(write, RefusalCode.FORBIDDEN)
                : normal.get());
    var refused = client.delete("log");
    var successor = client.append("log", DATA);
    assertThat(cluster.awaitFailure(refused, RejectedException.class).getReason())
        .isEqualTo(Reason.FORBIDDEN);
    assertThat(cluster.awaitResult(successor).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void stampsWithTheServersClockAndRestampsAnExpiredWrite() {
    scriptWrites(
        (write, normal) ->
            write.createdMillis() < 5_000_000 ? refuse(write, RefusalCode.EXPIRED) : normal.get());
    cluster.awaitResult(client.append("log", DATA));
    assertThat(primary.getReceived(Write.class).getFirst().createdMillis())
        .isBetween(ScriptedServer.CLOCK_MILLIS, ScriptedServer.CLOCK_MILLIS + 100);
  }

  @Test
  void neverStampsBelowAWriteWhoseOutcomeIsUnknown() {
    scriptWrites((_, _) -> null);
    cluster.awaitFailure(client.append("log", DATA), OutcomeUnknownException.class);
    long unknownMillis = primary.getReceived(Write.class).getLast().createdMillis();
    AtomicBoolean clockReported = new AtomicBoolean();
    scriptWrites(
        (write, normal) ->
            clockReported.getAndSet(true)
                ? normal.get()
                : new Refusal(write.requestId(), RefusalCode.EXPIRED, 1, "the clock has jumped"));

    cluster.awaitResult(client.append("log", DATA));

    assertThat(primary.getReceived(Write.class).getLast().createdMillis()).isEqualTo(unknownMillis);
  }

  @Test
  void resendsLinearlyUnderOverload() {
    scriptWrites(
        (write, normal) ->
            primary.received.size() % 100 == 0
                ? refuse(write, RefusalCode.OVERLOADED)
                : normal.get());
    List<String> texts = createTexts(10_000);
    var futures = texts.stream().map(text -> client.append("log", encodeText(text))).toList();
    futures.forEach(cluster::awaitResult);
    assertThat(cluster.store.getTexts("log")).isEqualTo(texts);
    assertThat(primary.getReceived(Write.class)).hasSizeLessThan(5 * texts.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAClientThatShedsLoadRejectsAGrowingBacklog(boolean shedsLoad) {
    Queue<Message> answers = new ArrayDeque<>();
    scriptWrites(
        (_, normal) -> {
          answers.add(normal.get());
          return null;
        });
    SimulatedProcess process = cluster.clientMachine.getProcess();
    ClientOptions options = GemlogClient.builder("server0:7400").toOptions(shedsLoad);
    ClientEngine engine = new ClientEngine(process, process.getNetwork(), options);
    GemlogClient writer = new DefaultClient(engine, Duration.ofSeconds(10), () -> {});
    cluster.awaitResult(writer.getState("log"));

    boolean rejected = false;
    for (int step = 0; step < 900; step++) {
      rejected |= writer.append("log", DATA).isDone();
      rejected |= writer.append("log", DATA).isDone();
      cluster.runForMillis(10);
      cluster.machines.getFirst().getProcess().execute(() -> primary.sendToAll(answers.remove()));
    }

    assertThat(rejected).isEqualTo(shedsLoad);
  }

  @Test
  void overloadOfReadsRejectsNoWrite() {
    Queue<Message> answers = new ArrayDeque<>();
    primary.script =
        (message, normal) -> {
          if (message instanceof Read) {
            answers.add(normal.get());
            return null;
          }
          return normal.get();
        };

    boolean readRejected = false;
    for (int step = 0; step < 1000; step++) {
      readRejected |= client.getState("log").isDone();
      readRejected |= client.getState("log").isDone();
      cluster.runForMillis(10);
      cluster.machines.getFirst().getProcess().execute(() -> primary.sendToAll(answers.remove()));
    }

    assertThat(readRejected).isTrue();

    scriptWrites((_, _) -> null);
    for (int count = 0; count < 100; count++) {
      assertThat(client.append("log", DATA)).isNotDone();
      cluster.runForMillis(1);
    }
  }

  @Test
  void fullBufferOfReadsRejectsNoWrite() {
    GemlogClient small = cluster.createClient(builder -> builder.maxPendingRequests(1));
    small.getState("log");
    assertThat(small.getState("log")).isCompletedExceptionally();

    cluster.awaitResult(small.append("log", DATA));
  }

  @Test
  void closeCompletesEverythingHonestly() {
    scriptWrites((_, _) -> null);
    var sent = client.append("log", DATA);
    var subscriber = RecordingSubscriber.subscribe(client, "log", 1);
    cluster.runForMillis(10);
    client.close();
    cluster.awaitFailure(sent, OutcomeUnknownException.class);
    for (var future : List.of(subscriber.termination, client.append("log", DATA))) {
      assertThat(cluster.awaitFailure(future, RejectedException.class).getReason())
          .isEqualTo(Reason.CLOSED);
    }
  }

  @Test
  void refusesToBlockTheLoop() {
    var blocked = client.append("log", DATA).thenApply(_ -> client.append("log", DATA).join());
    assertThat(cluster.awaitFailure(blocked, IllegalStateException.class))
        .hasMessageContaining("deadlock");
  }
}
