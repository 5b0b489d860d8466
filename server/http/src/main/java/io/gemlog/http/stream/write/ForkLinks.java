package io.gemlog.http.stream.write;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.gemlog.protocol.ForkProperties.ORIGIN;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The protocol's soft delete: the name of a deleted source stays reserved while a fork of it
 * exists. A fork is a copy, so no data depends on this. A source lists its forks and a fork names
 * its source, and only a link that both sides have counts, so a stale one reserves nothing. See
 * journal/forks.md.
 */
public record ForkLinks(GemlogClient client) {
  static final LogProperties UNLINKED = LogProperties.of(Map.of(ForkProperties.LINKED, ""));

  // A fork's name selects one of several lists, so that adding it rewrites few others.
  private static final int LIST_COUNT = 64;
  private static final int MAX_LIST_BYTES = 3 << 10;
  private static final int MAX_LIST_NAMES = 64;

  /** Marks a source with forks that its lists could not take. Its reservation never ends. */
  private static final String OVERFLOW = ForkProperties.FORKS + "/overflow";

  private static final int MAX_LINK_ATTEMPTS = 32;

  /** Bounds the reads for one request, also if forks of empty logs form a cycle. */
  private static final int MAX_CHAIN_LENGTH = 8;

  static LogProperties createOrigin(String source, String position) {
    return LogProperties.of(
        Map.of(ForkProperties.LINKED, "true", ORIGIN, position + "\n" + source));
  }

  static String getSource(LogState fork) {
    String origin = fork.properties().getValue(ORIGIN);
    return origin.substring(origin.indexOf('\n') + 1);
  }

  /** Returns the properties of {@code state} that outlive it while its name is reserved. */
  private static LogProperties selectLinks(LogState state) {
    return ForkProperties.selectLinks(state.properties())
        .merge(LogProperties.of(Map.of(ForkProperties.RESERVED, "true")));
  }

  /** Lists {@code fork} at its source. A failure only loses that link. */
  CompletableFuture<Boolean> tryAddFork(String source, LogIdentity identity, String fork) {
    return addFork(source, identity, fork, MAX_LINK_ATTEMPTS)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Void> addFork(
      String source, LogIdentity identity, String fork, int remainingAttempts) {
    String key = ForkProperties.FORKS + "/" + Math.floorMod(fork.hashCode(), LIST_COUNT);
    return client
        .getState(source, List.of(key, OVERFLOW, WriterFence.KEY))
        .thenCompose(
            state -> {
              if (!state.exists() || identity.isDeletedIn(state) || hasOverflow(state)) {
                return completedFuture(null);
              }
              String listed = state.properties().getValue(key);
              WriteCondition condition =
                  createCondition(state, Existence.PRESENT, LogProperties.of(Map.of(key, listed)))
                      .withIdentity(LogIdentity.ofCreatedAfter(identity.maxCreatedAfter()));
              List<String> forks =
                  Stream.concat(listed.lines(), Stream.of(fork)).distinct().toList();
              return (fitsList(forks)
                      ? completedFuture(forks)
                      : selectForks(source, forks, MAX_CHAIN_LENGTH))
                  .thenCompose(
                      kept ->
                          client.appendBatchIf(
                              source, condition, List.of(), createLinkUpdates(key, kept)))
                  .thenRun(() -> {});
            })
        .exceptionallyCompose(
            failure ->
                unwrapFailure(failure) instanceof ConflictException && remainingAttempts > 1
                    ? addFork(source, identity, fork, remainingAttempts - 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean fitsList(List<String> forks) {
    return forks.size() <= MAX_LIST_NAMES
        && String.join("\n", forks).getBytes(UTF_8).length <= MAX_LIST_BYTES;
  }

  private static LogProperties createLinkUpdates(String key, List<String> forks) {
    return LogProperties.of(
        fitsList(forks)
            ? Map.of(ForkProperties.LINKED, "true", key, String.join("\n", forks))
            : Map.of(ForkProperties.LINKED, "true", OVERFLOW, "true"));
  }

  private static boolean hasOverflow(LogState source) {
    return !source.properties().getValue(OVERFLOW).isEmpty();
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
        failure -> {
          if (failure instanceof RejectedException rejection
              && rejection.getReason() == RejectedException.Reason.SEALED) {
            // A sealed log reveals neither a conflict nor its links, so its name is not reserved.
            return client.deleteIf(log, condition);
          }
          return StreamErrors.isUnexplainedConflict(failure)
              ? client
                  .getState(log)
                  .thenCompose(
                      state ->
                          state.exists() && ForkProperties.isLinked(state)
                              ? deleteLinkedLog(log, condition, state)
                              : deletion)
              : deletion;
        });
  }

  private CompletableFuture<Acknowledgment> deleteLinkedLog(
      String log, WriteCondition condition, LogState state) {
    return hasFork(log, state, MAX_CHAIN_LENGTH)
        .thenCompose(
            reserved ->
                reserved
                    ? client.deleteKeeping(log, condition, selectLinks(state))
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
            .getState(source)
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
    return confirmReservation(log, MAX_CHAIN_LENGTH);
  }

  private CompletableFuture<Boolean> confirmReservation(String log, int remainingLength) {
    return client
        .getState(log)
        .thenCompose(
            state ->
                isReserved(state)
                    ? confirmReservation(log, state, remainingLength)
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

  /** Asks the lists of {@code state}, which has all properties, in turn. */
  private CompletableFuture<Boolean> hasFork(String log, LogState state, int remainingLength) {
    CompletableFuture<Boolean> found = completedFuture(hasOverflow(state));
    for (String key :
        state
            .properties()
            .listKeys(ForkProperties.FORKS, remainingLength > 0 ? LIST_COUNT + 2 : 0)) {
      List<String> forks = state.properties().getValue(key).lines().toList();
      found =
          found.thenCompose(
              earlier ->
                  earlier
                      ? completedFuture(true)
                      : selectForks(log, forks, remainingLength)
                          .thenApply(kept -> !kept.isEmpty()));
    }
    return found;
  }

  /** Returns those of {@code names} that are still forks of {@code source}. */
  private CompletableFuture<List<String>> selectForks(
      String source, List<String> names, int remainingLength) {
    List<CompletableFuture<Boolean>> checks =
        names.stream().map(name -> isForkOf(source, name, remainingLength)).toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                IntStream.range(0, names.size())
                    .filter(index -> checks.get(index).join())
                    .mapToObj(names::get)
                    .toList());
  }

  /** A fork that cannot be read may exist. */
  private CompletableFuture<Boolean> isForkOf(String source, String fork, int remainingLength) {
    return client
        .getState(fork, List.of(ORIGIN))
        .thenCompose(
            state ->
                !getSource(state).equals(source) || state.exists()
                    ? completedFuture(getSource(state).equals(source))
                    : confirmReservation(fork, remainingLength - 1))
        .exceptionally(_ -> true);
  }
}
