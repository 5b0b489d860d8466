package io.gemlog.server;

import static io.gemlog.protocol.ForkProperties.STAGED;
import static io.gemlog.protocol.ForkProperties.STAGED_AFTER;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.WriteOperation.Fork;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a write does to a name that has, or gets, a {@linkplain ForkProperties staged} log.
 * A write is tested against the state that clients see, and only one that applies changes the
 * stored state. It appends no record. Owned by the loop. See journal/unfinished-forks.md.
 */
final class StagingRules {
  /**
   * The records of one write.
   *
   * @param preparation precedes {@code change} in a record of its own, and no client can see it
   * @param previous the state to which {@code change} applies
   */
  record Plan(LogChange.@Nullable Reset preparation, LogState previous, Change change) {}

  private final PendingTail tail;
  private final WriteLimits limits;

  StagingRules(PendingTail tail, WriteLimits limits) {
    this.tail = tail;
    this.limits = limits;
  }

  /** Returns the state against which to test {@code write}. */
  static LogState selectState(Write write, LogState stored) {
    if (!ForkProperties.isStaged(stored.properties())) {
      return stored;
    }
    LogProperties expected = write.condition().expectedProperties();
    if (!stored.exists() || !ForkProperties.isStaged(expected)) {
      return ForkProperties.hideIfStaged(stored);
    }
    return write.operation() instanceof WriteOperation.Delete
            && expected.matches(ForkProperties.ANY_STAGED)
        ? stored.withProperties(stored.properties().merge(ForkProperties.ANY_STAGED))
        : stored;
  }

  /** Returns the absent {@code state} with the entry numbers that its {@code stored} one used. */
  static LogState addUsedNumbers(LogState state, LogState stored) {
    return state.exists() ? state : withLastEntryNumber(state, stored.lastEntryNumber());
  }

  private static LogState withLastEntryNumber(LogState absent, long last) {
    return new LogState(false, last + 1, last, absent.properties(), absent.createdAfter());
  }

  /**
   * A copy replaces another only if it starts later, so that two never replace each other in turn.
   */
  static boolean isApplicable(WriteOperation operation, LogState state, LogState stored) {
    if (state.exists() || !ForkProperties.isStaged(stored.properties())) {
      return operation.isApplicableTo(state);
    }
    return operation.isApplicableTo(addUsedNumbers(state, stored))
        && !(operation instanceof Fork fork
            && !fork.stagedChecksum().isEmpty()
            && stored.exists()
            && !stored.properties().getValue(STAGED).equals(ForkProperties.FENCED)
            && fork.firstEntryNumber() == stored.firstEntryNumber());
  }

  /** Returns the state of an expired log. A staged one leaves its name as clients have seen it. */
  static LogState toExpired(LogState stored) {
    return ForkProperties.isStaged(stored.properties())
            && stored.lastEntryNumber() > stored.createdAfter()
        ? toDiscarded(stored, stored.lastEntryNumber(), LogProperties.EMPTY)
        : stored.toDeleted();
  }

  private static LogState toDiscarded(LogState stored, long last, LogProperties stagedAfter) {
    LogState absent = ForkProperties.hideIfStaged(stored);
    Map<String, String> marks =
        Map.of(
            STAGED,
            ForkProperties.DISCARDED,
            STAGED_AFTER,
            stored.properties().getValue(STAGED_AFTER));
    return withLastEntryNumber(absent, last)
        .withProperties(absent.properties().merge(LogProperties.of(marks)).merge(stagedAfter));
  }

  /** {@code operation} applies to the {@code state} that was selected for {@code stored}. */
  Plan planChange(WriteOperation operation, LogName name, LogState state, LogState stored) {
    if (operation instanceof WriteOperation.Delete
        && ForkProperties.identifiesCopy(state.properties())) {
      // A fork discards its own copy, which no client has seen.
      return new Plan(null, stored, new LogChange.Reset(name, toExpired(stored)));
    }
    if (state.exists()) {
      return operation instanceof Fork fork
              && fork.firstRetainedNumber() > stored.firstEntryNumber()
          ? planAfterTrim(fork, name, stored)
          : createPlan(operation, name, stored);
    }
    return switch (operation) {
      case WriteOperation.Append _, WriteOperation.Import _, Fork _ ->
          planCreation(operation, name, stored);
      case WriteOperation.Fence fence when !stored.exists() && limits.countsLogs(name) ->
          planCountedFence(fence, name, stored);
      case WriteOperation.Fence _, WriteOperation.Delete _ -> createPlan(operation, name, stored);
      default -> new Plan(null, stored, Change.NONE);
    };
  }

  private Plan createPlan(WriteOperation operation, LogName name, LogState previous) {
    return new Plan(null, previous, tail.createChange(operation, name, previous));
  }

  /** The source has lost entries since an earlier call copied them. */
  private Plan planAfterTrim(Fork fork, LogName name, LogState stored) {
    LogState trimmed = stored.withEntryRange(fork.firstRetainedNumber(), stored.lastEntryNumber());
    return new Plan(
        new LogChange.Reset(name, trimmed), trimmed, tail.createChange(fork, name, trimmed));
  }

  private Plan planCountedFence(WriteOperation.Fence fence, LogName name, LogState stored) {
    LogProperties updates =
        ForkProperties.toStagingUpdates(ForkProperties.FENCED)
            .addUpdates(createStagedAfter(name, stored))
            .addUpdates(WriterFence.toProperty(fence.epoch()));
    return createPlan(new WriteOperation.Append(EntryBatch.EMPTY, updates), name, stored);
  }

  /**
   * The preparation removes a staged log, and uses the numbers that a fork or an import skips. A
   * salvage thereby knows that those are not lost entries.
   */
  private Plan planCreation(WriteOperation operation, LogName name, LogState stored) {
    boolean stages = operation instanceof Fork fork && !fork.stagedChecksum().isEmpty();
    long last =
        switch (operation) {
          case Fork fork -> fork.firstEntryNumber() - 1;
          case WriteOperation.Import imported when imported.entries().count() > 0 ->
              imported.firstEntryNumber() - 1;
          default -> stored.lastEntryNumber();
        };
    boolean prepares =
        ForkProperties.isStaged(stored.properties()) || last > stored.lastEntryNumber();
    if (!prepares && !stages && !ForkProperties.isLinked(stored)) {
      return createPlan(operation, name, stored);
    }
    LogProperties stagedAfter = createStagedAfter(name, stored);
    LogState previous = prepares ? toDiscarded(stored, last, stagedAfter) : stored;
    LogProperties updates = stages ? stagedAfter : ForkProperties.toStagingUpdates("");
    if (operation instanceof WriteOperation.Append && last > stored.createdAfter()) {
      updates = updates.addUpdates(LogStart.START.toProperty());
    }
    var append = (LogChange.Append) tail.createChange(operation, name, previous);
    return new Plan(
        prepares ? new LogChange.Reset(name, previous) : null,
        previous,
        append.withEarlierUpdates(updates));
  }

  private LogProperties createStagedAfter(LogName name, LogState stored) {
    return ForkProperties.isStaged(stored.properties())
        ? LogProperties.EMPTY
        : LogProperties.of(Map.of(STAGED_AFTER, Long.toString(tail.getLogSequence(name))));
  }
}
