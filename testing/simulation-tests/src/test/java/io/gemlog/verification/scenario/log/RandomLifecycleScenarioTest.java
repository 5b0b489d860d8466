package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Failures;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import io.gemlog.protocol.tenant.QuotaLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mixes the operations of a log's lifecycle on a few names, under faults. After each, every name,
 * the listing and the feed must match a model, which a refused operation does not change.
 */
final class RandomLifecycleScenarioTest {
  private static final int STEP_COUNT = 150;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void contentSurvivesEveryOrder(long seed) {
    Scenario scenario = new Scenario(seed);
    for (int step = 0; step < STEP_COUNT; step++) {
      scenario.performStep();
    }
    assertThat(scenario.forkCount).isPositive();
  }

  /** What clients see of one name. */
  private static final class Model {
    boolean exists;
    long lastNumber;
    long createdAfter;
    long epoch;

    /** The end of the copy that an unfinished fork has left, or 0. */
    long stagedNumber;

    /** All entries of the log, of which the first {@link #trimmedCount} are trimmed. */
    List<String> content = new ArrayList<>();

    int trimmedCount;

    long getFirstNumber() {
      return lastNumber + 1 - content.size() + trimmedCount;
    }

    long getUsedNumber() {
      return Math.max(lastNumber, stagedNumber);
    }
  }

  private static final class Scenario extends RandomFaultScenario {
    private final Map<String, Model> models = new TreeMap<>();
    private final Set<String> feedNames = new TreeSet<>();
    private final Caller caller = createCaller(builder -> builder.timeout(ofMinutes(2)));
    private final GemlogClient client = caller.client();

    /** Copies one entry with each write. */
    private final GemlogClient forker =
        createCaller(builder -> builder.timeout(ofMinutes(2)).maxResultBytes(1)).client();

    private final List<String> names = new ArrayList<>(List.of("t/a", "t/b", "t/c", "t/d"));
    private String feedCursor = FeedRequest.START;
    private int stepNumber;
    private int forkCount;

    Scenario(long seed) {
      super(seed, SERVER_SETTINGS);
      if (seed % 2 == 0) {
        // Forks then measure their sources, and fences of absent names count as logs.
        awaitResult(
            cluster.getAdmin().getTenants().setQuota("t/", new QuotaLimits(1000L, 1L << 30, null)));
      }
    }

    private Model getModel(String name) {
      return models.computeIfAbsent(name, _ -> new Model());
    }

    private GemlogClient getWriter(String name) {
      return client.withWriterEpoch(getModel(name).epoch);
    }

    void performStep() {
      stepNumber++;
      String name = drawElement(names);
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> appendEntry(name);
        case 3 -> compactLog(name);
        case 4 -> deleteLog(name);
        case 5 -> getModel(name).epoch = awaitResult(client.fence(name));
        case 6 -> sendRefusedWrite(name);
        case 7 -> names.set(random.nextInt(names.size()), "t/" + stepNumber);
        case 8 -> injectFault(caller.machine());
        default -> forkLog(drawElement(names), name);
      }
      names.forEach(this::checkName);
      checkListingAndFeed();
    }

    private void appendEntry(String name) {
      Model model = getModel(name);
      String data = "e" + stepNumber;
      long number =
          awaitResult(getWriter(name).appendIf(name, model.lastNumber, encode(data)))
              .lastEntryNumber();
      assertThat(number).isEqualTo(model.getUsedNumber() + 1);
      model.exists = true;
      model.lastNumber = number;
      model.stagedNumber = 0;
      model.content.add(data);
    }

    /** Trims through a confirmed snapshot, and then stores a wrong one as an editor could. */
    private void compactLog(String name) {
      Model model = getModel(name);
      if (model.content.size() == model.trimmedCount) {
        return;
      }
      GemlogClient writer = getWriter(name);
      LogCursor end = awaitResult(client.readLast(name, 1)).getCursor();
      awaitResult(writer.putConfirmedSnapshot(name, end, encode(String.join(",", model.content))));
      model.trimmedCount = random.nextInt(model.trimmedCount, model.content.size() + 1);
      awaitResult(writer.trim(name, model.getFirstNumber()));
      appendEntry(name);
      awaitResult(
          writer.putSnapshot(name, LogCursor.ofEntryNumber(model.lastNumber), encode("wrong")));
    }

    private void deleteLog(String name) {
      awaitResult(getWriter(name).delete(name));
      Model model = getModel(name);
      if (model.exists || model.stagedNumber > 0) {
        model.createdAfter = model.getUsedNumber();
        model.lastNumber = model.createdAfter;
      }
      model.exists = false;
      model.stagedNumber = 0;
      model.content = new ArrayList<>();
      model.trimmedCount = 0;
    }

    private void sendRefusedWrite(String name) {
      Model model = getModel(name);
      long beyondEnd = model.getUsedNumber() + 1;
      CompletableFuture<?> write =
          switch (random.nextInt(3)) {
            case 0 ->
                getWriter(name).putSnapshot(name, LogCursor.ofEntryNumber(beyondEnd), encode("x"));
            case 1 -> getWriter(name).appendIf(name, beyondEnd, encode("x"));
            default -> client.withWriterEpoch(model.epoch + 1).delete(name);
          };
      assertThat(awaitFailure(write)).isInstanceOf(ConflictException.class);
    }

    private Throwable awaitFailure(CompletableFuture<?> request) {
      return Failures.unwrapFailure(awaitResult(request.handle((_, failure) -> failure)));
    }

    private void forkLog(String sourceName, String name) {
      Model source = getModel(sourceName);
      Model target = getModel(name);
      if (target.stagedNumber > 0) {
        return;
      }
      GemlogClient writer = forker.withWriterEpoch(target.epoch);
      if (!source.exists || target.exists || source.getFirstNumber() <= target.lastNumber) {
        assertThat(awaitFailure(writer.fork(sourceName, name)))
            .isInstanceOfAny(
                ConflictException.class, RejectedException.class, TrimmedException.class);
        return;
      }
      if (source.lastNumber > source.getFirstNumber() && random.nextBoolean()) {
        interruptFork(writer, sourceName, name);
        checkName(name);
        checkListingAndFeed();
        sendRefusedWrite(name);
        if (random.nextBoolean()) {
          return;
        }
        compactLog(sourceName);
      }
      awaitResult(writer.fork(sourceName, name));
      forkCount++;
      target.exists = true;
      target.lastNumber = source.lastNumber;
      target.stagedNumber = 0;
      target.content = new ArrayList<>(source.content);
      target.trimmedCount = source.trimmedCount;
    }

    private void interruptFork(GemlogClient writer, String sourceName, String name) {
      long end = getModel(sourceName).lastNumber;
      var lastWrites =
          messages
              .select(Write.class)
              .where(
                  write ->
                      write.operation() instanceof WriteOperation.Fork fork
                          && fork.firstEntryNumber() == end)
              .drop();
      awaitFailure(writer.withTimeout(ofSeconds(10)).fork(sourceName, name));
      assertThat(lastWrites.wasSent()).isTrue();
      lastWrites.stopDropping();
      getModel(name).stagedNumber = end - 1;
    }

    /** The lowest snapshot and the retained entries must give the whole content. */
    private void checkName(String name) {
      Model model = getModel(name);
      String description = "log=%s after step=%d".formatted(name, stepNumber);
      LogSlice slice =
          awaitResult(client.readWithProperties(name, 1, 1000, 1 << 20, LogStart.ALL_KEYS));
      assertThat(slice.state().withoutProperties())
          .as(description)
          .isEqualTo(
              new LogState(
                  model.exists,
                  model.getFirstNumber(),
                  model.lastNumber,
                  LogProperties.EMPTY,
                  model.createdAfter));
      assertThat(decode(slice.entries()))
          .as(description)
          .isEqualTo(model.content.subList(model.trimmedCount, model.content.size()));
      assertThat(LogStart.of(slice.state()))
          .as(description)
          .isEqualTo(model.trimmedCount > 0 ? LogStart.TRIMMED : LogStart.START);
      if (model.trimmedCount > 0) {
        SnapshotInfo lowest = awaitResult(client.listSnapshots(name)).getFirst();
        int count = model.content.size() - (int) (model.lastNumber - lowest.entryNumber());
        assertThat(count).as(description).isGreaterThanOrEqualTo(model.trimmedCount);
        assertThat(awaitResult(client.getSnapshot(name, lowest.getId())).orElseThrow().data())
            .as(description)
            .isEqualTo(encode(String.join(",", model.content.subList(0, count))));
      } else if (!model.exists) {
        assertThat(awaitResult(client.getSnapshot(name))).as(description).isEmpty();
      }
    }

    private void checkListingAndFeed() {
      FeedPage page;
      do {
        page = awaitResult(client.readChanges(FeedRequest.ofPrefix("t/").withCursor(feedCursor)));
        feedCursor = page.cursor();
        for (ChangedLog change : page.changes()) {
          feedNames.remove(change.log());
          if (!change.deleted()) {
            feedNames.add(change.log());
          }
        }
      } while (!page.upToDate());
      List<String> existing =
          models.keySet().stream().filter(name -> getModel(name).exists).toList();
      assertThat(awaitResult(client.list("t/"))).isEqualTo(existing);
      assertThat(feedNames).containsExactlyElementsOf(existing);
    }
  }
}
