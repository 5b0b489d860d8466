package io.gemlog.http.stream.write;

import static io.gemlog.protocol.ForkProperties.ORIGIN;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.WriterFence;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The protocol's soft delete: the name of a deleted source stays reserved while a fork of it
 * exists. A fork is a copy, so no data depends on this. A source lists its latest forks and a fork
 * names its source, and only a link that both sides have counts, so a stale one reserves nothing.
 * See journal/forks.md.
 */
public record ForkLinks(GemlogClient client) {
  static final LogProperties UNLINKED = LogProperties.of(Map.of(ForkProperties.LINKED, ""));

  private static final int MAX_LISTED_FORKS = 16;

  /** Bounds the reads for one request, also if forks of empty logs form a cycle. */
  private static final int MAX_CHAIN_LENGTH = 8;

  private static final List<String> KEYS =
      List.of(ForkProperties.LINKED, ForkProperties.FORKS, ORIGIN, WriterFence.KEY);

  static LogProperties createOrigin(String source, String position) {
    return LogProperties.of(
        Map.of(ForkProperties.LINKED, "true", ORIGIN, position + "\n" + source));
  }

  private static String getSource(LogState fork) {
    String origin = fork.properties().getValue(ORIGIN);
    return origin.substring(origin.indexOf('\n') + 1);
  }

  private static Stream<String> streamForks(LogState source) {
    return source.properties().getValue(ForkProperties.FORKS).lines();
  }

  /** Lists {@code fork} at its source. A failure, or a concurrent call, only loses that link. */
  CompletableFuture<Boolean> tryAddFork(String source, LogIdentity identity, String fork) {
    return client
        .getState(source, KEYS)
        .thenCompose(
            state -> {
              String forks =
                  Stream.concat(Stream.of(fork), streamForks(state))
                      .distinct()
                      .limit(MAX_LISTED_FORKS)
                      .collect(Collectors.joining("\n"));
              return client.appendBatchIf(
                  source,
                  createCondition(state, Existence.PRESENT, LogProperties.EMPTY)
                      .withIdentity(LogIdentity.ofCreatedAfter(identity.maxCreatedAfter())),
                  List.of(),
                  LogProperties.of(
                      Map.of(ForkProperties.LINKED, "true", ForkProperties.FORKS, forks)));
            })
        .handle((_, failure) -> failure == null);
  }

  private static WriteCondition createCondition(
      LogState state, Existence existence, LogProperties expected) {
    return new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, existence, expected)
        .withWriterEpoch(state.getWriterEpoch());
  }

  /** Deletes {@code log}. One without links takes one write. */
  public CompletableFuture<Acknowledgment> deleteLog(String log, WriteCondition condition) {
    CompletableFuture<Acknowledgment> deletion =
        client.deleteIf(log, condition.withExpectedProperties(UNLINKED));
    return deletion.exceptionallyCompose(
        failure ->
            StreamErrors.isUnexplainedConflict(failure)
                ? client
                    .getState(log, KEYS)
                    .thenCompose(
                        state ->
                            state.exists() && ForkProperties.isLinked(state)
                                ? deleteLinkedLog(log, condition, state)
                                : deletion)
                : deletion);
  }

  private CompletableFuture<Acknowledgment> deleteLinkedLog(
      String log, WriteCondition condition, LogState state) {
    return hasFork(log, state, MAX_CHAIN_LENGTH)
        .thenCompose(
            reserved ->
                reserved
                    ? client.deleteKeeping(
                        log, condition, WriterFence.omitEpoch(state.properties()))
                    : client
                        .deleteIf(log, condition)
                        .thenCompose(
                            deleted ->
                                releaseSources(state, MAX_CHAIN_LENGTH).handle((_, _) -> deleted)));
  }

  /** Releases the reserved ancestors of a {@code fork} that is gone, if they have no other. */
  private CompletableFuture<?> releaseSources(LogState fork, int remainingLength) {
    String source = getSource(fork);
    return source.isEmpty() || remainingLength == 0
        ? completedFuture(null)
        : client
            .getState(source, KEYS)
            .thenCompose(
                state ->
                    isReserved(state)
                        ? confirmReservation(source, state, MAX_CHAIN_LENGTH)
                            .thenCompose(
                                reserved ->
                                    reserved
                                        ? completedFuture(null)
                                        : releaseSources(state, remainingLength - 1))
                        : completedFuture(null));
  }

  public static boolean isReserved(LogState state) {
    return !state.exists() && ForkProperties.isLinked(state);
  }

  /** Returns whether the name {@code log} is reserved, after releasing it if its forks are gone. */
  CompletableFuture<Boolean> confirmReservation(String log) {
    return client
        .getState(log, KEYS)
        .thenCompose(
            state ->
                isReserved(state)
                    ? confirmReservation(log, state, MAX_CHAIN_LENGTH)
                    : completedFuture(false));
  }

  private CompletableFuture<Boolean> confirmReservation(
      String log, LogState reserved, int remainingLength) {
    return hasFork(log, reserved, remainingLength)
        .thenCompose(
            found ->
                found
                    ? completedFuture(true)
                    : client
                        .deleteIf(
                            log, createCondition(reserved, Existence.ABSENT, LogProperties.EMPTY))
                        .handle((_, _) -> false));
  }

  /** Asks the listed forks in turn. One that cannot be read does not count. */
  private CompletableFuture<Boolean> hasFork(String log, LogState state, int remainingLength) {
    CompletableFuture<Boolean> found = completedFuture(false);
    for (String fork :
        streamForks(state).limit(remainingLength > 0 ? MAX_LISTED_FORKS : 0).toList()) {
      found =
          found.thenCompose(
              earlier -> earlier ? completedFuture(true) : isForkOf(log, fork, remainingLength));
    }
    return found;
  }

  private CompletableFuture<Boolean> isForkOf(String source, String fork, int remainingLength) {
    return client
        .getState(fork, KEYS)
        .thenCompose(
            state ->
                !getSource(state).equals(source) || state.exists()
                    ? completedFuture(getSource(state).equals(source))
                    : confirmReservation(fork, state, remainingLength - 1))
        .exceptionally(_ -> false);
  }
}
