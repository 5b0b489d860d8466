package io.gemlog.check.workload;

import static io.gemlog.protocol.Failures.unwrapFailure;

import io.gemlog.check.checker.Promise;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * The only writer of a source and its forks. It repeats each fork until that has a known outcome,
 * and meanwhile reads the target, which must be absent or whole. It then deletes the fork, whose
 * name must refuse those numbers. It is deterministic and never blocks, so the simulator runs it
 * too.
 */
public final class ForkUser {
  private static final int MAX_BATCH_ENTRIES = 8;
  private static final int MAX_RETAINED_ENTRIES = 24;

  private enum Phase {
    GROWING,
    FORKING,
    COMPARING,
    DELETING,
    REUSING,
    SEALED
  }

  private final GemlogClient client;
  private final String source;
  private final int maxEntryBytes;
  private final RandomGenerator random;
  private final Consumer<ModelCheck> onChecked;
  private volatile Phase phase = Phase.GROWING;
  private int forkCount;
  private long firstNumber = 1;
  private long endNumber;

  public ForkUser(
      GemlogClient client,
      String source,
      int maxEntryBytes,
      RandomGenerator random,
      Consumer<ModelCheck> onChecked) {
    this.client = client;
    this.source = source;
    this.maxEntryBytes = maxEntryBytes;
    this.random = random;
    this.onChecked = onChecked;
  }

  /** The previous step must be complete. A step that fails is repeated. It ends after a salvage. */
  public CompletableFuture<?> performStep() {
    CompletableFuture<?> step =
        switch (phase) {
          case GROWING -> client.getLastEntryNumber(source).thenCompose(this::growSource);
          case FORKING -> forkWhileReading();
          case COMPARING -> compareFork(firstNumber).thenRun(() -> advanceTo(Phase.DELETING));
          case DELETING -> client.delete(getTarget()).thenRun(() -> advanceTo(Phase.REUSING));
          case REUSING -> reuseName();
          case SEALED -> CompletableFuture.allOf();
        };
    return step.handle(
        (_, failure) -> {
          if (failure != null) {
            handleFailure(failure);
          }
          return null;
        });
  }

  private void advanceTo(Phase next) {
    phase = phase == Phase.SEALED ? phase : next;
  }

  private String getTarget() {
    return source + "/" + forkCount;
  }

  /** An entry follows from its number, so a write with an unknown outcome leaves no doubt. */
  private byte[] createPayload(long entryNumber) {
    SplittableRandom bytes = new SplittableRandom(entryNumber);
    byte[] payload = new byte[bytes.nextInt(maxEntryBytes + 1)];
    bytes.nextBytes(payload);
    return payload;
  }

  /** A delayed trim has at most the number of the latest one, and so removes nothing more. */
  private CompletableFuture<?> growSource(long lastNumber) {
    long end = lastNumber + random.nextInt(1, MAX_BATCH_ENTRIES + 1);
    List<byte[]> entries =
        LongStream.rangeClosed(lastNumber + 1, end).mapToObj(this::createPayload).toList();
    firstNumber = Math.max(firstNumber, end - random.nextInt(MAX_RETAINED_ENTRIES, 64));
    return client
        .appendBatchIf(source, lastNumber, entries)
        .thenCompose(_ -> client.trim(source, firstNumber))
        .thenRun(
            () -> {
              forkCount++;
              endNumber = random.nextLong(firstNumber, end + 1);
              advanceTo(Phase.FORKING);
            });
  }

  private CompletableFuture<?> submitFork() {
    return client.fork(source, getTarget(), new LogCursor(endNumber, LogIdentity.ANY));
  }

  /** After a conflict, an earlier attempt must have created the fork. */
  private CompletableFuture<?> forkWhileReading() {
    CompletableFuture<?> fork = submitFork();
    return observeTarget(fork)
        .handle((_, _) -> null)
        .thenCompose(_ -> fork)
        .handle(
            (_, failure) -> {
              if (failure == null || unwrapFailure(failure) instanceof ConflictException) {
                advanceTo(Phase.COMPARING);
                return null;
              }
              throw new CompletionException(unwrapFailure(failure));
            });
  }

  private CompletableFuture<?> observeTarget(CompletableFuture<?> fork) {
    return client
        .readLast(getTarget(), 0)
        .thenCompose(
            slice -> {
              checkState(slice.state(), /* mayBeAbsent= */ true);
              return fork.isDone()
                  ? CompletableFuture.allOf()
                  : observeTarget(fork).thenRun(() -> {});
            });
  }

  private void checkState(LogState state, boolean mayBeAbsent) {
    boolean whole =
        state.exists()
            && state.firstEntryNumber() == firstNumber
            && state.lastEntryNumber() == endNumber;
    recordCheck(
        whole || (mayBeAbsent && state.equals(LogState.NEVER_WRITTEN)),
        "a fork of entries %d to %d has %s".formatted(firstNumber, endNumber, state));
  }

  private CompletableFuture<Void> compareFork(long fromNumber) {
    return client
        .read(getTarget(), fromNumber, Integer.MAX_VALUE)
        .thenCompose(
            slice -> {
              compareEntries(slice);
              return slice.isAtEnd()
                  ? CompletableFuture.allOf()
                  : compareFork(slice.getCursor().entryNumber() + 1);
            });
  }

  private void compareEntries(LogSlice slice) {
    checkState(slice.state(), /* mayBeAbsent= */ false);
    for (Entry entry : slice.entries()) {
      recordCheck(
          Arrays.equals(entry.data(), createPayload(entry.number())),
          "entryNumber=" + entry.number() + " differs from the source's");
    }
  }

  private CompletableFuture<?> reuseName() {
    return submitFork()
        .handle(
            (_, failure) -> {
              if (failure != null && !(unwrapFailure(failure) instanceof ConflictException)) {
                throw new CompletionException(unwrapFailure(failure));
              }
              recordCheck(failure != null, "a fork has reused the numbers of a deleted one");
              advanceTo(Phase.GROWING);
              return null;
            });
  }

  private void handleFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof RejectedException rejection
        && rejection.getReason() != RejectedException.Reason.INVALID) {
      phase = rejection.getReason() == RejectedException.Reason.SEALED ? Phase.SEALED : phase;
    } else if (!(cause instanceof OutcomeUnknownException)
        && !(cause instanceof ConflictException && phase == Phase.GROWING)) {
      recordCheck(false, phase + " failed with " + cause);
    }
  }

  private void recordCheck(boolean holds, String violation) {
    onChecked.accept(new ModelCheck(Promise.FORKS, getTarget(), holds ? null : violation));
  }
}
