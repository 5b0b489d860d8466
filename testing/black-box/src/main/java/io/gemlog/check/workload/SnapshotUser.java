package io.gemlog.check.workload;

import static io.gemlog.protocol.Failures.unwrapFailure;

import io.gemlog.check.checker.Promise;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.GemlogException;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.Snapshot;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a log with snapshots, a retention and a writer fence. After each write, it
 * compares the log with a {@link SnapshotModel}. It is deterministic and never blocks, so the
 * simulator runs it too.
 */
public final class SnapshotUser {
  private static final int RETAINED_ENTRY_COUNT = 3;
  private static final int MIN_SNAPSHOT_BYTES = 8;
  private static final int NAME_COUNT = 6;
  private static final LogProperties RETENTION =
      LogProperties.of(Map.of(LifecycleProperties.RETAIN_ENTRIES, "" + RETAINED_ENTRY_COUNT))
          .addUpdates(SnapshotCatalog.SNAPSHOTTED_UPDATE);

  private GemlogClient client;
  private final String log;
  private final int maxSnapshotBytes;
  private final RandomGenerator random;
  private final Consumer<ModelCheck> onChecked;

  /** There are two after a write with an unknown outcome. */
  private final List<SnapshotModel> possibleModels = new ArrayList<>(List.of(SnapshotModel.ABSENT));

  /** The state at the last comparison, or null if a write has followed it. */
  private @Nullable LogState checkedState;

  private long writerEpoch;

  /** Whether a fence with an unknown outcome may have raised the epoch. */
  private boolean epochInDoubt;

  private boolean sealed;

  public SnapshotUser(
      GemlogClient client,
      String log,
      int maxSnapshotBytes,
      RandomGenerator random,
      Consumer<ModelCheck> onChecked) {
    this.client = client;
    this.log = log;
    this.maxSnapshotBytes = maxSnapshotBytes;
    this.random = random;
    this.onChecked = onChecked;
  }

  /** Writes or compares once. The previous step must be complete. It ends after a salvage. */
  public CompletableFuture<?> performStep() {
    if (sealed) {
      return CompletableFuture.allOf();
    }
    LogState state = checkedState;
    checkedState = null;
    return (state == null ? compareLog() : writeLog(state, possibleModels.getFirst()))
        .exceptionally(
            failure -> {
              handleFailure(failure);
              return null;
            });
  }

  private void handleFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof RejectedException rejection
        && rejection.getReason() != RejectedException.Reason.INVALID) {
      sealed |= rejection.getReason() == RejectedException.Reason.SEALED;
    } else if (!(cause instanceof OutcomeUnknownException)) {
      onChecked.accept(new ModelCheck(Promise.SNAPSHOTS, log, cause.toString()));
    }
  }

  private CompletableFuture<?> writeLog(LogState state, SnapshotModel model) {
    int choice = random.nextInt(42);
    if (choice >= 40) {
      return choice == 40 || writerEpoch == 0 ? fenceLog() : writeWithOldEpoch();
    }
    if (!model.exists() || choice < 14) {
      List<byte[]> entries = Collections.nCopies(random.nextInt(1, 5), new byte[1]);
      LogProperties updates = model.exists() ? LogProperties.EMPTY : RETENTION;
      return recordWrite(
          client.appendBatchIf(log, WriteCondition.NONE, entries, updates),
          model.exists() ? model : SnapshotModel.EMPTY);
    }
    if (choice == 14) {
      return recordWrite(client.delete(log), SnapshotModel.ABSENT);
    }
    SnapshotInfo discarded = choice < 20 ? drawSnapshot(model) : null;
    return discarded != null && !discarded.confirmed()
        ? recordWrite(
            client.discardSnapshot(log, discarded.getId()), model.discardSnapshot(discarded))
        : putSnapshot(state, model);
  }

  private CompletableFuture<?> fenceLog() {
    epochInDoubt = true;
    return client
        .fence(log)
        .thenAccept(
            epoch -> {
              if (epoch <= writerEpoch) {
                throw new AssertionError(
                    "a fence returned epoch=" + epoch + " after " + writerEpoch);
              }
              setWriterEpoch(epoch);
            });
  }

  private void setWriterEpoch(long epoch) {
    writerEpoch = epoch;
    epochInDoubt = false;
    client = client.withWriterEpoch(epoch);
  }

  private CompletableFuture<?> writeWithOldEpoch() {
    GemlogClient deposed = client.withWriterEpoch(random.nextLong(writerEpoch));
    return recordWrite(
        random.nextBoolean() ? deposed.delete(log) : deposed.append(log, new byte[1]), null);
  }

  private CompletableFuture<?> putSnapshot(LogState state, SnapshotModel model) {
    long last = state.lastEntryNumber();
    long entryNumber = Math.max(state.createdAfter() + 1, last + 1 - random.nextInt(8));
    byte[] data = new byte[MIN_SNAPSHOT_BYTES + random.nextInt(maxSnapshotBytes)];
    random.nextBytes(data);
    int kind = random.nextInt(3);
    String name = kind == 0 ? "v" + random.nextInt(NAME_COUNT) : "";
    int checksum = SnapshotInfo.computeChecksum(data, 0, data.length);
    var info = new SnapshotInfo(name, entryNumber, data.length, checksum, 0, kind == 1);
    LogCursor at = LogCursor.ofEntryNumber(entryNumber);
    return recordWrite(
        switch (kind) {
          case 0 -> client.putNamedSnapshot(log, name, at, data);
          case 1 -> client.putConfirmedSnapshot(log, at, data);
          default -> client.putSnapshot(log, at, data);
        },
        entryNumber > last ? null : model.putSnapshot(info));
  }

  /** {@code result} is the model if {@code write} takes effect, or null if it must conflict. */
  private CompletableFuture<?> recordWrite(
      CompletableFuture<Acknowledgment> write, @Nullable SnapshotModel result) {
    return write.handle(
        (_, failure) -> {
          Throwable cause = failure == null ? null : unwrapFailure(failure);
          if (result != null && (cause == null || cause instanceof OutcomeUnknownException)) {
            possibleModels.removeIf(_ -> cause == null);
            possibleModels.add(result);
          } else if (cause == null) {
            throw new AssertionError("a write succeeded despite the fence or " + possibleModels);
          } else if (result != null || !(cause instanceof ConflictException)) {
            throw cause instanceof GemlogException known ? known : new CompletionException(cause);
          }
          return null;
        });
  }

  /** A write that changes nothing first ends the doubt about an earlier one. */
  private CompletableFuture<?> compareLog() {
    boolean inDoubt = possibleModels.size() > 1 || epochInDoubt;
    return (inDoubt
            ? client.trim(log, 0).exceptionally(SnapshotUser::ignoreFence)
            : CompletableFuture.allOf())
        .thenCompose(_ -> client.getState(log))
        .thenCompose(
            state -> {
              SnapshotModel model = compareState(state);
              SnapshotInfo expected = drawSnapshot(model);
              return (expected == null
                      ? client.getSnapshot(log)
                      : client.getSnapshot(log, expected.getId()))
                  .thenAccept(
                      actual -> {
                        compareSnapshot(actual, expected);
                        checkedState = state;
                        onChecked.accept(new ModelCheck(Promise.SNAPSHOTS, log, null));
                      });
            });
  }

  private static @Nullable Acknowledgment ignoreFence(Throwable failure) {
    if (!(failure instanceof FencedException)) {
      throw new CompletionException(failure);
    }
    return null;
  }

  private SnapshotModel compareState(LogState state) {
    long epoch = state.getWriterEpoch();
    if (epoch < writerEpoch || (epoch > writerEpoch && !epochInDoubt)) {
      throw new AssertionError("found writerEpoch=" + epoch + ", expected " + writerEpoch);
    }
    setWriterEpoch(epoch);
    var actual =
        new SnapshotModel(
            state.exists(),
            new SnapshotCatalog(state.properties())
                .listSnapshots().stream().map(SnapshotModel::omitTimestamp).toList());
    if (!possibleModels.contains(actual)) {
      throw new AssertionError("found " + actual + ", expected one of " + possibleModels);
    }
    possibleModels.clear();
    possibleModels.add(actual);
    long trimmable =
        Math.min(actual.getConfirmedEntryNumber(), state.lastEntryNumber() - RETAINED_ENTRY_COUNT);
    if (state.firstEntryNumber() > Math.max(state.createdAfter(), trimmable) + 1) {
      throw new AssertionError("retention has trimmed too much: " + state);
    }
    return actual;
  }

  private static void compareSnapshot(Optional<Snapshot> actual, @Nullable SnapshotInfo expected) {
    boolean matches =
        actual.isEmpty()
            ? expected == null
            : SnapshotModel.omitTimestamp(actual.get().info()).equals(expected)
                && SnapshotInfo.computeChecksum(actual.get().data(), 0, actual.get().data().length)
                    == actual.get().info().checksum();
    if (!matches) {
      throw new AssertionError(
          "read " + actual.map(Snapshot::info) + " or other bytes, expected " + expected);
    }
  }

  private @Nullable SnapshotInfo drawSnapshot(SnapshotModel model) {
    List<SnapshotInfo> snapshots = model.snapshots();
    return snapshots.isEmpty() ? null : snapshots.get(random.nextInt(snapshots.size()));
  }
}
