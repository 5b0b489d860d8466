package io.gemlog.backup;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Supplier;

/** Tests the writes of a restore by the rules of a primary, and keeps only one log's state. */
final class DryRunTarget implements RestoreTarget {
  private String currentLog = "";
  private LogState state = LogState.NEVER_WRITTEN;

  @Override
  public void reserveEntryNumbers(long lastEntryNumber) {}

  @Override
  public void importEntries(
      String log, long firstEntryNumber, long timestampMillis, List<Entry> entries) {
    applyWrite(
        log,
        WriteCondition.NONE,
        () ->
            new WriteOperation.Import(
                firstEntryNumber,
                timestampMillis,
                EntryBatch.of(entries.stream().map(Entry::data).toList())));
  }

  @Override
  public void importSnapshot(String log, SnapshotInfo info, byte[] data) {
    applyWrite(
        log,
        WriteCondition.NONE,
        () ->
            new WriteOperation.PutSnapshot(
                info.getId(),
                info.confirmed(),
                EntryBatch.of(List.of(data)),
                info.timestampMillis()));
  }

  @Override
  public void updateProperties(String log, WriteCondition condition, LogProperties updates) {
    applyWrite(log, condition, () -> new WriteOperation.Append(EntryBatch.EMPTY, updates));
  }

  @Override
  public void deleteLog(String log, WriteCondition condition, LogProperties keptProperties) {
    applyWrite(log, condition, () -> new WriteOperation.Delete(keptProperties));
  }

  @Override
  public void claimWriterEpoch(String log, long epoch) {
    applyWrite(log, WriteCondition.NONE, () -> new WriteOperation.Fence(epoch));
  }

  private void applyWrite(String log, WriteCondition condition, Supplier<WriteOperation> factory) {
    if (!log.equals(currentLog)) {
      currentLog = log;
      state = LogState.NEVER_WRITTEN;
    }
    try {
      LogName name = LogName.of(log);
      WriteOperation operation = factory.get();
      operation.validate();
      checkArgument(
          condition.isSatisfiedBy(state) && operation.isApplicableTo(state),
          "operation=%s conflicts with %s",
          operation.getClass().getSimpleName(),
          state.withoutProperties());
      checkArgument(
          !ForkProperties.hasStagedKey(operation.propertyUpdates()),
          "property=%s is reserved",
          ForkProperties.STAGED);
      if (!(operation instanceof WriteOperation.PutSnapshot)
          && operation.toChange(name, state, 0) instanceof LogChange change) {
        state = change.applyTo(state);
      }
    } catch (IllegalArgumentException e) {
      throw new UncheckedIOException(
          new IOException("log=" + log + " cannot be restored: " + e.getMessage()));
    }
  }
}
