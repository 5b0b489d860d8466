package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.DeletedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.MessageScript;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Paged reads, listings and conditional subscriptions with large fan-outs, which race with trims,
 * deletes and faults. One client makes all writes, so their call order gives every state of a log.
 * {@code -Dscenario.runs=N} runs more schedules.
 */
final class RandomReaderScenarioTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void readersMatchTheReferenceModel(long seed) {
    new Schedule(seed, /* entryBits= */ seed % 4 == 0 ? 18 : 11).runSteps();
  }

  private static final class Schedule extends RandomFaultScenario {
    private static final int STEP_COUNT = 600;

    private final int entryBits;
    private final GemlogClient writer =
        createCaller(builder -> builder.timeout(ofMinutes(10))).client();
    private final List<ModelLog> logs = Stream.of("a", "ab", "b").map(ModelLog::new).toList();
    private final List<Caller> readers = Stream.generate(this::createReader).limit(3).toList();
    private final List<ModelSubscriber> subscribers = new ArrayList<>();
    private final List<CompletableFuture<?>> checks = new ArrayList<>();

    private final MessageScript.Selection<Replicate> replications =
        messages.select(Replicate.class);
    private final MessageScript.Selection<Subscribe> resumptions =
        messages
            .select(Subscribe.class)
            .where(request -> !request.observation().equals(Subscribe.Observation.NONE));

    Schedule(long seed, int entryBits) {
      super(
          seed,
          Settings.DEFAULTS
              .with(StorageSettings.MEMTABLE_SIZE, (8 << entryBits) + "B")
              .with(StorageSettings.TAIL_CACHE_SIZE, "1KiB")
              .with(StorageSettings.READ_AHEAD_SIZE, (8 << entryBits) + "B"));
      this.entryBits = entryBits;
    }

    private Caller createReader() {
      return createCaller(
          builder -> builder.timeout(ofMinutes(10)).subscriptionBufferBytes(drawSize(22)));
    }

    void runSteps() {
      for (int step = 0; step < STEP_COUNT; step++) {
        ModelLog log = logs.get(random.nextInt(1 + random.nextInt(logs.size())));
        Caller reader = drawElement(readers);
        int choice = random.nextInt(100);
        if (choice < 50) {
          appendEntries(log);
        } else if (choice < 53) {
          removeEntries(log);
        } else if (choice < 78) {
          checkRead(reader.client(), log);
        } else if (choice < 83) {
          checkListing(reader.client(), drawElement(List.of("", "a", "b")));
        } else if (choice < 91) {
          addSubscribers(reader.client(), log);
        } else if (choice < 96 && !subscribers.isEmpty()) {
          drawElement(subscribers).cancel();
        } else {
          injectFault(reader.machine());
        }
        if (random.nextInt(3) == 0) {
          runFor(ofMillis(drawSize(9)).dividedBy(2));
        }
      }
      waitUntil(() -> checks.stream().allMatch(CompletableFuture::isDone));
      checks.forEach(CompletableFuture::join);
      waitUntil(() -> subscribers.stream().allMatch(ModelSubscriber::isUpToDate));
      readers.forEach(reader -> reader.client().close());
      runFor(ofSeconds(1));
      subscribers.forEach(ModelSubscriber::checkOutcome);
    }

    private void appendEntries(ModelLog log) {
      LogState state = log.states.getLast();
      long last = state.lastEntryNumber() + drawSize(4) - 1;
      List<byte[]> entries =
          LongStream.rangeClosed(state.lastEntryNumber() + 1, last)
              .mapToObj(number -> createEntry(log, number))
              .toList();
      LogProperties updates = random.nextInt(15) == 0 ? drawProperties() : LogProperties.EMPTY;
      addWrite(
          log,
          writer.appendBatchIf(log.name, WriteCondition.NONE, entries, updates),
          new LogState(
              true,
              state.firstEntryNumber(),
              last,
              state.properties().merge(updates),
              state.createdAfter()));
    }

    private void removeEntries(ModelLog log) {
      LogState state = log.states.getLast();
      long last = state.lastEntryNumber();
      if (random.nextBoolean()) {
        addWrite(
            log, writer.delete(log.name), new LogState(false, last + 1, last, LogProperties.EMPTY));
      } else {
        long first = random.nextLong(state.firstEntryNumber(), last + 2);
        addWrite(
            log,
            writer.trim(log.name, first),
            new LogState(state.exists(), first, last, state.properties(), state.createdAfter()));
      }
    }

    private void addWrite(ModelLog log, CompletableFuture<Acknowledgment> write, LogState result) {
      int index = log.states.size();
      log.states.add(result);
      checks.add(
          write.thenAccept(
              acknowledgment -> {
                assertThat(acknowledgment.lastEntryNumber()).isEqualTo(result.lastEntryNumber());
                log.acknowledgedIndex = Math.max(log.acknowledgedIndex, index);
              }));
    }

    private void checkRead(GemlogClient reader, ModelLog log) {
      int startIndex = log.acknowledgedIndex;
      long from = random.nextBoolean() ? 0 : drawEntryNumber(log);
      int maxEntries = drawSize(12) - 1;
      int maxBytes = random.nextBoolean() ? Integer.MAX_VALUE : drawSize(entryBits + 7);
      checks.add(
          reader
              .readWithProperties(log.name, from, maxEntries, maxBytes)
              .thenAccept(
                  slice -> {
                    assertThat(log.listStatesFrom(startIndex)).contains(slice.state());
                    checkSlice(log, slice, from, maxEntries, maxBytes);
                    if (!slice.entries().isEmpty() && !slice.isAtEnd()) {
                      simulation.schedule(0, () -> checkNextPage(reader, log, slice, maxBytes));
                    }
                  }));
    }

    /** Continues where a read ended, which the read-ahead serves. */
    private void checkNextPage(GemlogClient reader, ModelLog log, LogSlice previous, int maxBytes) {
      long from = previous.entries().getLast().number() + 1;
      checks.add(
          reader
              .readWithProperties(log.name, from, 50, maxBytes)
              .thenAccept(slice -> checkSlice(log, slice, from, 50, maxBytes)));
    }

    private void checkSlice(ModelLog log, LogSlice slice, long from, int maxEntries, int maxBytes) {
      long last = slice.state().lastEntryNumber();
      long first =
          Math.max(slice.state().firstEntryNumber(), from == 0 ? last - maxEntries + 1 : from);
      int count = 0;
      for (long bytes = 0;
          count < maxEntries && first + count <= last && bytes < maxBytes;
          count++) {
        Entry entry = slice.entries().get(count);
        checkEntry(log, entry, first + count);
        bytes += entry.getCostBytes();
      }
      assertThat(slice.entries().size()).isEqualTo(count);
    }

    private void checkListing(GemlogClient reader, String prefix) {
      CompletableFuture<List<String>> listing = reader.list(prefix);
      for (ModelLog log : logs) {
        int startIndex = log.acknowledgedIndex;
        checks.add(
            listing.thenAccept(
                names ->
                    assertThat(log.listStatesFrom(startIndex))
                        .anyMatch(
                            state ->
                                names.contains(log.name)
                                    == (state.exists() && log.name.startsWith(prefix)))));
      }
    }

    private void addSubscribers(GemlogClient reader, ModelLog log) {
      for (int count = drawSize(entryBits > 11 ? 2 : 7); count > 0; count--) {
        WriteCondition condition =
            random.nextBoolean()
                ? WriteCondition.NONE
                : new WriteCondition(
                    WriteCondition.ANY_ENTRY_NUMBER,
                    drawElement(List.of(Existence.ANY, Existence.PRESENT)),
                    drawProperties());
        ModelSubscriber subscriber = new ModelSubscriber(log, condition);
        subscribers.add(subscriber);
        reader
            .subscribeWhile(log.name, subscriber.nextEntryNumber, condition)
            .subscribe(subscriber);
      }
    }

    /** Returns whether a compaction may erase a property update after the resumption's mark. */
    private boolean hasMissedAnObsoleteUpdate(Subscribe resumption) {
      SortedMap<Long, LogChange> missedChanges = new TreeMap<>();
      for (Replicate sent : replications.getSent()) {
        if (sent.record().change() instanceof LogChange change
            && change.name().equals(resumption.name())
            && sent.record().sequence() > resumption.observation().sequence() + 1) {
          missedChanges.put(sent.record().sequence(), change);
        }
      }
      long minUpdateEntryNumber = Long.MAX_VALUE;
      for (LogChange change : missedChanges.values()) {
        if (change instanceof LogChange.Append append && !append.propertyUpdates().isEmpty()) {
          long entryNumber = append.entries().count() == 0 ? 0 : append.getLastEntryNumber();
          minUpdateEntryNumber = Math.min(minUpdateEntryNumber, entryNumber);
        } else if (change instanceof LogChange.Reset reset
            && reset.state().firstEntryNumber() > minUpdateEntryNumber) {
          return true;
        }
      }
      return false;
    }

    private long drawEntryNumber(ModelLog log) {
      return Math.max(1, log.states.getLast().lastEntryNumber() + 5 - drawSize(10));
    }

    private LogProperties drawProperties() {
      return LogProperties.of(Map.of("key", drawElement(List.of("", "", "value"))));
    }

    private byte[] createEntry(ModelLog log, long number) {
      long hash = (number + log.name.hashCode() * 1_000L) * 0x9E3779B97F4A7C15L;
      int extraBytes = (int) (hash >>> (Long.SIZE - entryBits + (number / 16 % 3) * 4));
      return ByteBuffer.allocate(Long.BYTES + extraBytes).putLong(hash).array();
    }

    private void checkEntry(ModelLog log, Entry entry, long expectedNumber) {
      if (entry.number() != expectedNumber
          || !Arrays.equals(entry.data(), createEntry(log, expectedNumber))) {
        throw new AssertionError(
            "log=%s has a wrong entryNumber=%d at expectedNumber=%d"
                .formatted(log.name, entry.number(), expectedNumber));
      }
    }

    private final class ModelSubscriber implements Flow.Subscriber<Entry> {
      private final ModelLog log;
      private final WriteCondition condition;
      private final long fromEntryNumber;
      private final long minCreatedAfter;
      private final int startIndex;
      private final long batchEntries = random.nextBoolean() ? Long.MAX_VALUE : drawSize(7);
      private final List<Throwable> failures = new ArrayList<>();
      private Flow.@Nullable Subscription subscription;
      private long nextEntryNumber;
      private long demand;
      private boolean cancelled;
      private boolean missedObsoleteUpdate;

      ModelSubscriber(ModelLog log, WriteCondition condition) {
        this.log = log;
        this.condition = condition;
        startIndex = log.acknowledgedIndex;
        nextEntryNumber = drawEntryNumber(log);
        fromEntryNumber = nextEntryNumber;
        minCreatedAfter = Math.min(fromEntryNumber - 1, log.states.get(startIndex).createdAfter());
      }

      void cancel() {
        if (subscription != null && failures.isEmpty()) {
          cancelled = true;
          subscription.cancel();
        }
      }

      boolean isUpToDate() {
        LogState state = log.states.getLast();
        return cancelled
            || !failures.isEmpty()
            || (nextEntryNumber > state.lastEntryNumber()
                && condition.isSatisfiedBy(state)
                && (nextEntryNumber == fromEntryNumber || state.createdAfter() < fromEntryNumber));
      }

      void checkOutcome() {
        assertThat(failures).hasSize(cancelled ? 0 : 1);
        for (Throwable failure : failures) {
          List<LogState> states = log.listStatesFrom(startIndex);
          switch (failure) {
            case DeletedException deleted ->
                assertThat(states)
                    .anyMatch(
                        state ->
                            state.firstEntryNumber() == deleted.getFirstEntryNumber()
                                && state.createdAfter() > minCreatedAfter);
            case TrimmedException trimmed -> {
              assertThat(trimmed.getFirstEntryNumber()).isGreaterThan(nextEntryNumber);
              assertThat(states)
                  .anyMatch(state -> state.firstEntryNumber() == trimmed.getFirstEntryNumber());
            }
            case ConflictException conflict ->
                assertThat(states)
                    .anyMatch(
                        state ->
                            !condition.isSatisfiedBy(state)
                                && state.lastEntryNumber() == conflict.getLastEntryNumber());
            case RejectedException rejected
                when rejected.getReason() == RejectedException.Reason.INVALID -> {
              assertThat(rejected).hasMessageContaining("cannot be verified");
              assertThat(condition.expectedProperties().isEmpty()).isFalse();
              assertThat(missedObsoleteUpdate).isTrue();
            }
            case RejectedException rejected ->
                assertThat(rejected.getReason()).isEqualTo(RejectedException.Reason.CLOSED);
            default ->
                throw new AssertionError("log=" + log.name + " failed a subscriber", failure);
          }
        }
      }

      @Override
      public void onSubscribe(Flow.Subscription started) {
        subscription = started;
        requestBatch();
      }

      @Override
      public void onNext(Entry entry) {
        if (cancelled || demand-- == 0 || !failures.isEmpty()) {
          failures.add(new AssertionError("entryNumber=" + entry.number() + " was not requested"));
        }
        if (nextEntryNumber > fromEntryNumber
            && log.states.stream().anyMatch(state -> state.createdAfter() == nextEntryNumber - 1)) {
          failures.add(new AssertionError("entryNumber=" + entry.number() + " follows a delete"));
        }
        checkEntry(log, entry, nextEntryNumber++);
        if (demand == 0) {
          simulation.schedule(ofMillis(drawSize(6) - 1), this::requestBatch);
        }
      }

      @Override
      public void onError(Throwable failure) {
        failures.add(failure);
        missedObsoleteUpdate =
            failure instanceof RejectedException
                && resumptions.getSent().stream()
                    .filter(request -> request.name().toString().equals(log.name))
                    .filter(request -> request.condition().equals(condition))
                    .filter(request -> request.fromEntryNumber() >= nextEntryNumber)
                    .anyMatch(Schedule.this::hasMissedAnObsoleteUpdate);
      }

      @Override
      public void onComplete() {
        failures.add(new AssertionError("onComplete was called"));
      }

      private void requestBatch() {
        demand += batchEntries;
        requireNonNull(subscription).request(batchEntries);
      }
    }
  }

  private static final class ModelLog {
    final String name;

    /** The state after each submitted write. */
    final List<LogState> states = new ArrayList<>(List.of(LogState.NEVER_WRITTEN));

    int acknowledgedIndex;

    ModelLog(String name) {
      this.name = name;
    }

    List<LogState> listStatesFrom(int index) {
      return states.subList(index, states.size());
    }
  }
}
