package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.AppendPipeline;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.Settings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Contended pipelines with very short timeouts, cancelled futures, full buffers and closed clients.
 * {@code -Dscenario.runs=N} runs more schedules.
 */
final class RandomWriterScenarioTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void outcomesMatchTheFinalLog(long seed) {
    new Schedule(seed).runSteps();
  }

  /** An append of one entry, which may apply only after its {@code predecessor}. */
  private record Call(
      String data,
      GemlogClient client,
      long expectedLastEntryNumber,
      @Nullable Call predecessor,
      CompletableFuture<Acknowledgment> future) {}

  private static final class Schedule extends RandomFaultScenario {
    private static final String LOG = "log";
    private static final int STEP_COUNT = 600;

    private final List<Call> calls = new ArrayList<>();
    private final List<Writer> writers = new ArrayList<>(List.of(new Writer(), new Writer()));
    private final GemlogClient reader = createCaller(cluster.getServerAddresses()).client();
    private long knownLastEntryNumber;

    Schedule(long seed) {
      super(
          seed,
          Settings.DEFAULTS
              .with(ReplicationSettings.DEDUPLICATION_HORIZON, seed % 2 == 0 ? "2s" : "120s")
              .with(ReplicationSettings.MAX_PENDING_BYTES, seed % 3 == 0 ? "8KiB" : "64MiB"));
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        int index = random.nextInt(1 + random.nextInt(writers.size()));
        Writer writer = writers.get(index);
        int choice = random.nextInt(100);
        if (choice < 55) {
          for (int count = drawSize(5); count > 0; count--) {
            writer.continueChain();
          }
        } else if (choice < 82) {
          writer.startChain();
          var _ = reader.getLastEntryNumber(LOG).thenAccept(this::observeEntryNumber);
        } else if (choice < 90) {
          writer.appendUnconditionally();
        } else if (choice < 93 && writer.lastCall != null) {
          writer.lastCall.future().cancel(false);
        } else if (choice < 95) {
          writer.caller.client().close();
          writers.set(index, new Writer());
        } else {
          injectFault(writer.caller.machine());
        }
        runFor(ofMillis(drawSize(10)).dividedBy(8));
      }
      waitUntil(() -> calls.stream().allMatch(call -> call.future().isDone()));
      runFor(ofSeconds(10));
      checkCalls(decode(awaitResult(reader.read(LOG, 1, Integer.MAX_VALUE)).entries()));
    }

    private void observeEntryNumber(long entryNumber) {
      knownLastEntryNumber = Math.max(knownLastEntryNumber, entryNumber);
    }

    private void checkCalls(List<String> entries) {
      Map<String, Long> numbers = new HashMap<>();
      entries.forEach(data -> assertThat(numbers.put(data, numbers.size() + 1L)).isNull());
      Map<GemlogClient, Long> lastNumbers = new HashMap<>();
      for (Call call : calls) {
        Long number = numbers.get(call.data());
        switch (call.future().state()) {
          case SUCCESS -> assertThat(number).isEqualTo(call.future().join().lastEntryNumber());
          case FAILED -> {
            if (number != null) {
              assertThat(call.future().exceptionNow()).isInstanceOf(OutcomeUnknownException.class);
            }
          }
          default -> {}
        }
        if (number != null) {
          assertThat(number).isGreaterThan(lastNumbers.getOrDefault(call.client(), 0L));
          lastNumbers.put(call.client(), number);
          assertThat(call.expectedLastEntryNumber())
              .isIn(WriteCondition.ANY_ENTRY_NUMBER, number - 1);
          if (call.predecessor() != null) {
            assertThat(numbers.get(call.predecessor().data())).isEqualTo(number - 1);
          }
        }
      }
    }

    private final class Writer {
      final Caller caller =
          createCaller(
              builder ->
                  builder.timeout(ofMillis(drawSize(12))).maxPendingRequests(4 * drawSize(8)));
      @Nullable Call lastCall;
      private @Nullable AppendPipeline pipeline;
      private long expectedLastEntryNumber;

      void startChain() {
        lastCall = null;
        expectedLastEntryNumber = knownLastEntryNumber;
        pipeline =
            random.nextBoolean() ? caller.client().createPipeline(LOG, knownLastEntryNumber) : null;
      }

      void continueChain() {
        String data = createData();

        var future =
            pipeline != null
                ? pipeline.append(encode(data))
                : drawHandle().appendIf(LOG, expectedLastEntryNumber, encode(data));
        lastCall =
            addCall(
                new Call(
                    data,
                    caller.client(),
                    expectedLastEntryNumber++,
                    pipeline != null ? lastCall : null,
                    future));
      }

      void appendUnconditionally() {
        String data = createData();
        var future = drawHandle().append(LOG, encode(data));
        addCall(new Call(data, caller.client(), WriteCondition.ANY_ENTRY_NUMBER, null, future));
      }

      private GemlogClient drawHandle() {
        return caller.client().withTimeout(ofMillis(drawSize(13)));
      }

      private String createData() {
        return calls.size() + ".".repeat(drawSize(9));
      }

      private Call addCall(Call call) {
        calls.add(call);
        var _ = call.future().thenAccept(result -> observeEntryNumber(result.lastEntryNumber()));
        return call;
      }
    }
  }
}
