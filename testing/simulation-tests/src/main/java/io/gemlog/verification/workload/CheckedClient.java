package io.gemlog.verification.workload;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.gemlog.verification.history.Invariant.INTEGRITY;
import static io.gemlog.verification.history.Invariant.P5_BOUNDED_OUTCOME;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.AppendPipeline;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.GemlogException;
import io.gemlog.client.IncompleteListingException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.durability.CopyLedger;
import io.gemlog.verification.history.Append;
import io.gemlog.verification.history.LogHistory;
import io.gemlog.verification.history.LogHistory.Bounds;
import io.gemlog.verification.history.LogHistory.Removal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A production client whose every call and answer goes into the history of its log. */
public final class CheckedClient {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckedClient.class);

  /** Logs under this prefix record their latest append in a property. */
  static final String PROPERTY_LOG_PREFIX = "property/";

  /** Every append to a log under this prefix sets {@link #TTL}. */
  static final String EXPIRING_LOG_PREFIX = "expiring/";

  /** Logs under this prefix have producers. They are never deleted, which would forget those. */
  static final String PRODUCER_LOG_PREFIX = "producer/";

  private static final Duration TTL = Duration.ofSeconds(2);

  /** The least true time that {@link #TTL} takes, since a clock may run twice as fast. */
  private static final Duration MIN_LIFETIME = TTL.dividedBy(2);

  private final Simulation simulation;
  private final CopyLedger ledger;
  private final int id;
  private final GemlogClient client;
  private final Duration outcomeDeadline;
  private int pendingCount;

  public CheckedClient(
      Simulation simulation, CopyLedger ledger, int id, GemlogClient client, Duration timeout) {
    this.simulation = simulation;
    this.ledger = ledger;
    this.id = id;
    this.client = client;
    // The client's clock may run slow, and it tests its deadlines periodically.
    this.outcomeDeadline = timeout.multipliedBy(2).plusSeconds(1);
  }

  public int getPendingCount() {
    return pendingCount;
  }

  public CompletableFuture<Acknowledgment> append(
      LogHistory log, int entryCount, int fillerBytes, long expectedLastEntryNumber) {
    WriteCondition condition = WriteCondition.ofLastEntryNumber(expectedLastEntryNumber);
    return sendAppend(
        log,
        log.beginAppend(id, entryCount, fillerBytes, expectedLastEntryNumber),
        (entries, updates) -> client.appendBatchIf(log.getName(), condition, entries, updates));
  }

  /** Sends one batch for each of {@code entryCounts} through a new {@link AppendPipeline}. */
  void appendThroughPipeline(
      LogHistory log, int[] entryCounts, int fillerBytes, long expectedLastEntryNumber) {
    AppendPipeline pipeline = client.createPipeline(log.getName(), expectedLastEntryNumber);
    long expected = expectedLastEntryNumber;
    Append append = null;
    for (int entryCount : entryCounts) {
      append = log.beginAppend(id, entryCount, fillerBytes, expected, append);
      sendAppend(log, append, pipeline::appendBatch);
      expected += entryCount;
    }
  }

  private CompletableFuture<Acknowledgment> sendAppend(
      LogHistory log,
      Append append,
      BiFunction<List<byte[]>, LogProperties, CompletableFuture<Acknowledgment>> sender) {
    if (canExpire(log)) {
      log.forbidExpiry(append);
      simulation.schedule(MIN_LIFETIME, () -> log.permitExpiry(append));
    }
    LOGGER.trace("Calling {} on log={}", append, log.getName());
    CompletableFuture<Acknowledgment> future =
        sender.apply(append.createPayloads(), createUpdates(log, append));
    simulation.schedule(
        outcomeDeadline,
        () ->
            P5_BOUNDED_OUTCOME.check(
                future.isDone(), "log=%s has no outcome for %s", log.getName(), append));
    return check(
        future,
        result -> {
          LOGGER.trace("Completed {} on log={}: {}", append, log.getName(), result);
          log.acknowledgeAppend(append, result);
          ledger.addAcknowledgment(log, append, result);
        },
        failure -> {
          LOGGER.trace("Failed {} on log={}: {}", append, log.getName(), failure.toString());
          log.observeFailure(failure);
          log.failAppend(append, failure);
        });
  }

  /** Makes one of possibly several attempts to store {@code append}. */
  void appendAsProducer(
      LogHistory log,
      Append append,
      Producer producer,
      Runnable onApplied,
      Consumer<Throwable> onFailure) {
    LOGGER.trace("Calling {} as {} on log={}", append, producer, log.getName());
    check(
        client.appendInOrder(
            log.getName(),
            new AppendOrder(producer, null),
            WriteCondition.NONE,
            append.createPayloads(),
            LogProperties.EMPTY),
        result -> {
          log.acknowledgeAppend(append, result);
          ledger.addAcknowledgment(log, append, result);
          onApplied.run();
        },
        failure -> {
          LOGGER.trace("Failed {} on log={}: {}", append, log.getName(), failure.toString());
          log.observeFailure(failure);
          onFailure.accept(failure);
        });
  }

  /** Trims, or deletes if {@code beforeEntryNumber} is {@link LogHistory#DELETE}. */
  void remove(LogHistory log, long beforeEntryNumber) {
    Removal removal = log.beginRemoval(beforeEntryNumber);
    LOGGER.trace("Removing the entries of log={} below {}", log.getName(), beforeEntryNumber);
    check(
        beforeEntryNumber == LogHistory.DELETE
            ? client.delete(log.getName())
            : client.trim(log.getName(), beforeEntryNumber),
        result -> log.acknowledgeRemoval(removal, result),
        failure -> log.failRemoval(removal, failure));
  }

  public CompletableFuture<LogSlice> read(LogHistory log, long fromEntryNumber, int maxEntries) {
    Bounds bounds = log.getBounds();
    long minExpiryNanos = simulation.getNowNanos() + MIN_LIFETIME.toNanos();
    return check(
        client.read(log.getName(), fromEntryNumber, maxEntries),
        slice -> {
          log.observeSlice(slice, fromEntryNumber, maxEntries, bounds);
          long remainingNanos = minExpiryNanos - simulation.getNowNanos();
          if (canExpire(log) && slice.state().exists() && maxEntries > 0 && remainingNanos > 0) {
            log.forbidExpiry(slice.state());
            simulation.schedule(remainingNanos, () -> log.permitExpiry(slice.state()));
          }
        },
        log::observeFailure);
  }

  void readLast(LogHistory log, int maxEntries) {
    Bounds bounds = log.getBounds();
    check(
        client.readLast(log.getName(), maxEntries),
        slice -> log.observeSlice(slice, null, maxEntries, bounds),
        log::observeFailure);
  }

  void readBounded(LogHistory log, ReadRange range, int maxEntries) {
    Bounds bounds = log.getBounds();
    check(
        client.read(log.getName(), range, maxEntries),
        slice -> log.observeBoundedSlice(slice, range, maxEntries, bounds),
        failure -> {
          INTEGRITY.check(
              !(failure instanceof TrimmedException trim)
                  || (range.hasTimeBound() && trim.getFirstEntryNumber() > range.fromEntryNumber()),
              "log=%s failed %s with %s",
              log.getName(),
              range,
              failure);
          log.observeFailure(failure);
        });
  }

  void readState(LogHistory log) {
    Bounds bounds = log.getBounds();
    check(
        client.getState(log.getName()),
        state -> {
          log.observeState(state, bounds);
          if (hasProperties(log)) {
            log.observeWriterProperty(state);
          }
        },
        log::observeFailure);
  }

  void list(List<LogHistory> allLogs, String prefix) {
    List<LogHistory> logs =
        allLogs.stream().filter(log -> log.getName().startsWith(prefix)).toList();
    List<Bounds> bounds = logs.stream().map(LogHistory::getBounds).toList();
    Consumer<List<String>> checkNames =
        listedNames -> {
          List<String> names =
              listedNames.stream().filter(name -> !isUnconfirmedLogOf(name, logs)).toList();
          INTEGRITY.check(
              names.equals(
                  logs.stream().map(LogHistory::getName).filter(names::contains).sorted().toList()),
              "prefix=%s lists names=%s",
              prefix,
              names);
          for (int index = 0; index < logs.size(); index++) {
            LogHistory log = logs.get(index);
            log.observeListing(names.contains(log.getName()), bounds.get(index));
          }
        };
    check(
        client.list(prefix),
        checkNames,
        failure -> {
          if (failure instanceof IncompleteListingException incomplete) {
            checkNames.accept(incomplete.getSurvivingPage().names().stream().sorted().toList());
          }
        });
  }

  private static boolean isUnconfirmedLogOf(String name, List<LogHistory> logs) {
    return logs.stream()
        .anyMatch(
            log -> log.isSalvaged() && name.startsWith(log.getName() + UnconfirmedLogNames.INFIX));
  }

  void subscribe(CheckedSubscriber subscriber) {
    client
        .subscribe(subscriber.getLog().getName(), subscriber.getNextEntryNumber())
        .subscribe(subscriber);
  }

  void close() {
    client.close();
  }

  private static LogProperties createUpdates(LogHistory log, Append append) {
    if (canExpire(log)) {
      return LogProperties.of(
          Map.of(LifecycleProperties.TTL_SECONDS, String.valueOf(TTL.toSeconds())));
    }
    return hasProperties(log)
        ? LogProperties.of(Map.of(LogHistory.WRITER_PROPERTY, String.valueOf(append.getId())))
        : LogProperties.EMPTY;
  }

  private static boolean canExpire(LogHistory log) {
    return log.getName().startsWith(EXPIRING_LOG_PREFIX);
  }

  private static boolean hasProperties(LogHistory log) {
    return log.getName().startsWith(PROPERTY_LOG_PREFIX);
  }

  private <T> CompletableFuture<T> check(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<Throwable> onFailure) {
    pendingCount++;
    return future.whenComplete(
        (result, thrown) ->
            Callbacks.runChecks(
                simulation,
                () -> {
                  pendingCount--;
                  if (thrown == null) {
                    LOGGER.debug("A request succeeded");
                    onResult.accept(result);
                    return;
                  }
                  Throwable failure = unwrapFailure(thrown);
                  if (!(failure instanceof GemlogException)) {
                    throw new AssertionError("a request failed with " + failure, failure);
                  }
                  LOGGER.debug("A request failed with " + failure.getClass().getSimpleName());
                  onFailure.accept(failure);
                }));
  }
}
