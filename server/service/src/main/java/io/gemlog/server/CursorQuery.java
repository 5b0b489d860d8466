package io.gemlog.server;

import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.VerifyCursor;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.control.RecoveryArchiveClient;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a cursor of an earlier branch is valid in the current one. It is if the log had
 * reached the cursor's entry number at the last sequence inherited from that branch. Owned by the
 * loop. See journal/log-identity.md.
 */
final class CursorQuery extends Query<ClientMessage> {
  private final long requestId;
  private final LogName name;
  private final LogCursor cursor;

  CursorQuery(ClientSession session, ShardService shard, VerifyCursor request) {
    super(session, shard, request.requestId(), request.name().getBytes().length);
    this.requestId = request.requestId();
    this.name = request.name();
    this.cursor = request.cursor();
  }

  static Refusal createDeletedRefusal(long requestId, LogName name, LogState state) {
    return new Refusal(
        requestId,
        RefusalCode.DELETED,
        state.firstEntryNumber(),
        "log=%s was deleted after entryNumber=%d".formatted(name, state.createdAfter()));
  }

  static Refusal createTrimmedRefusal(
      long requestId, LogName name, long entryNumber, LogState state) {
    return new Refusal(
        requestId,
        RefusalCode.TRIMMED,
        state.firstEntryNumber(),
        "entryNumber=%d of log=%s is trimmed: firstEntryNumber=%d"
            .formatted(entryNumber, name, state.firstEntryNumber()));
  }

  @Override
  LogName getLogName() {
    return name;
  }

  @Override
  void readStorage(ShardStorage storage) {
    LogState state = getState();
    String delay = shard.findReadDelay(name, state, /* resetTtl= */ false);
    if (delay != null) {
      onUnavailable(delay);
    } else if (cursor.entryNumber() == 0
        || cursor.identity().matchesBranch(shard.getLineage().branchId())) {
      finishSearch(true);
    } else if (cursor.identity().isDeletedIn(state)
        || cursor.entryNumber() > state.lastEntryNumber()) {
      finishSearch(false);
    } else {
      searchBranch(cursor.identity().branchId());
    }
  }

  private void searchBranch(long branchId) {
    ShardLineage lineage = shard.findLineage(branchId);
    if (lineage == null) {
      onUnavailable(RecoveryArchiveClient.FETCHING_MESSAGE);
    } else {
      searchChanges(lineage.findInheritedSequence(branchId));
    }
  }

  private void searchChanges(long inheritedSequence) {
    long logSequence = shard.getStorage().getLogSequence(name);
    if (logSequence <= inheritedSequence) {
      finishSearch(true);
      return;
    }
    readFirstChange(
        inheritedSequence,
        logSequence,
        first -> {
          // A compaction drops only trimmed entries, so a retained one before this change is
          // inherited.
          long previousNumber =
              first == null ? Long.MAX_VALUE : first.change().getPreviousEntryNumber();
          if (previousNumber < cursor.entryNumber()) {
            finishSearch(false);
          } else if (first != null && previousNumber >= getState().firstEntryNumber()) {
            finishSearch(true);
          } else {
            searchInheritedChanges(0, inheritedSequence);
          }
        });
  }

  /**
   * Bisects the sequences in {@code (after, through]} for a change that reaches the cursor. Their
   * entries are all trimmed, so a compaction may have dropped that proof.
   */
  private void searchInheritedChanges(long after, long through) {
    if (after >= through) {
      finishSearch(false);
      return;
    }
    long middle = after + (through - after) / 2;
    readFirstChange(
        middle,
        through,
        first -> {
          if (first == null) {
            searchInheritedChanges(after, middle);
          } else if (first.change().applyTo(LogState.NEVER_WRITTEN).lastEntryNumber()
              < cursor.entryNumber()) {
            searchInheritedChanges(first.sequence(), through);
          } else {
            finishSearch(true);
          }
        });
  }

  private void readFirstChange(long after, long through, Consumer<@Nullable StoredChange> handler) {
    var range =
        new ChangeRange(after, through, new ChangeKey(name, after), new ChangeKey(name, through));
    shard
        .getStorage()
        .readChanges(
            range,
            /* maxBytes= */ 1,
            withResultHandler(
                page -> {
                  if (tryLoadState()) {
                    handler.accept(page.changes().isEmpty() ? null : page.changes().getFirst());
                  } else {
                    executeQuery();
                  }
                }));
  }

  private void finishSearch(boolean inherited) {
    LogState state = getState();
    long entryNumber = cursor.entryNumber();
    if (cursor.identity().isDeletedIn(state)) {
      onResult(createDeletedRefusal(requestId, name, state));
    } else if (entryNumber + 1 < state.firstEntryNumber()) {
      onResult(createTrimmedRefusal(requestId, name, entryNumber + 1, state));
    } else if (inherited) {
      onResult(
          new ReadResult(
              requestId,
              state.withoutProperties(),
              List.of(),
              shard.getHistoryMark(),
              EntryRange.ofRetained(state)));
    } else if (shard.getSealedLogs().isSealed(name)) {
      onResult(shard.getSealedLogs().createRefusal(requestId, name));
    } else {
      String message =
          "entryNumber=%d of log=%s was seen before a recovery, and is not provably in the recovered history"
              .formatted(entryNumber, name);
      onResult(new Refusal(requestId, RefusalCode.HISTORY_CHANGED, 0, message));
    }
  }

  private LogState getState() {
    return shard.getSealedLogs().getLogState(name);
  }

  @Override
  ClientMessage createResponse(ClientMessage result) {
    return result;
  }

  @Override
  long measureResult(ClientMessage result) {
    return 0;
  }
}
