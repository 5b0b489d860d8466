package io.gemlog.cli.sweep;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Counts the responses of a probe by kind, and records what each log must contain. Thread-safe. */
final class Outcomes {
  private static final Pattern VALUE = Pattern.compile("=[^ ,]+");
  private static final int MAX_DESCRIPTION_LENGTH = 130;

  /** Beyond this many logs, only one in {@link #SAMPLING_DIVISOR} is verified. */
  private static final int MAX_UNSAMPLED_LOGS = 5000;

  private static final int SAMPLING_DIVISOR = 251;

  /** The bounds of a log's last entry number. */
  private static final class Bounds {
    final LongAdder acknowledged = new LongAdder();
    final LongAdder unrefused = new LongAdder();
  }

  private final Map<String, LongAdder> counts = new ConcurrentHashMap<>();
  private final Map<String, Bounds> boundsByLog = new HashMap<>();
  private final Queue<Consumer<GemlogClient>> checks = new ConcurrentLinkedQueue<>();

  /** Adds assertions to {@link #verifyLogs}. */
  void addCheck(Consumer<GemlogClient> check) {
    checks.add(check);
  }

  void countOutcome(String description) {
    String kind =
        description.contains("=") ? VALUE.matcher(description).replaceAll("") : description;
    counts
        .computeIfAbsent(
            kind.substring(0, Math.min(kind.length(), MAX_DESCRIPTION_LENGTH)),
            _ -> new LongAdder())
        .increment();
  }

  /** Returns a future of whether {@code request} succeeded. */
  CompletableFuture<Boolean> trackRequest(CompletableFuture<?> request) {
    return request.handle(
        (_, failure) -> {
          countOutcome(failure == null ? "success" : String.valueOf(failure.getMessage()));
          return failure == null;
        });
  }

  /** Like {@link #trackRequest}. All appends to {@code log} must be tracked. */
  synchronized CompletableFuture<Boolean> trackAppend(
      String log, int entryCount, CompletableFuture<?> append) {
    boolean sampled =
        boundsByLog.size() < MAX_UNSAMPLED_LOGS || log.hashCode() % SAMPLING_DIVISOR == 0;
    Bounds bounds =
        sampled ? boundsByLog.computeIfAbsent(log, _ -> new Bounds()) : boundsByLog.get(log);
    if (bounds == null) {
      return trackRequest(append);
    }
    bounds.unrefused.add(entryCount);
    return trackRequest(
        append.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                bounds.acknowledged.add(entryCount);
              } else if (failure instanceof RejectedException
                  || failure instanceof ConflictException) {
                bounds.unrefused.add(-entryCount);
              }
            }));
  }

  /** Asserts that every acknowledged append is stored, and that no refused one is. */
  void verifyLogs(GemlogClient client) {
    Map<String, CompletableFuture<Long>> ends = new HashMap<>();
    boundsByLog.keySet().forEach(log -> ends.put(log, client.getLastEntryNumber(log)));
    boundsByLog.forEach(
        (log, bounds) ->
            assertThat(requireNonNull(ends.get(log)).join())
                .as("last entry number of log=%s", log)
                .isBetween(bounds.acknowledged.sum(), bounds.unrefused.sum()));
    checks.forEach(check -> check.accept(client));
  }

  @Override
  public String toString() {
    return new TreeMap<>(counts)
        .entrySet().stream()
            .map(count -> "%n%12d %s".formatted(count.getValue().sum(), count.getKey()))
            .collect(Collectors.joining());
  }
}
