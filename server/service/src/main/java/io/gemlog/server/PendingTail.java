package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.replication.Primary;
import io.gemlog.server.tenant.ShardTenants;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs of a primary with every uncommitted record applied. It appends the records that no
 * client requests: for expiry, for retention, for TTLs, and before a log is recreated. Owned by the
 * loop.
 */
final class PendingTail {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingTail.class);

  private final Primary primary;
  private final ShardStorage storage;
  private final SealedLogs sealedLogs;
  private final PendingLogs pendingLogs;
  private final EntryClock entryClock;
  private final TtlRecorder ttlRecorder;
  private final LogExpiry expiry;
  private final LogRetention retention;
  private final SnapshotSlots slots;
  private final SlotDeletePacer slotDeletePacer;
  private final ShardTenants tenants;

  PendingTail(
      ShardServices services,
      Primary primary,
      SealedLogs sealedLogs,
      ClientSessions pendingSessions) {
    this.primary = primary;
    this.storage = primary.getStorage();
    this.sealedLogs = sealedLogs;
    this.pendingLogs = new PendingLogs(services.admission.pendingProperties);
    this.entryClock = new EntryClock(services.clock, storage, pendingSessions);
    this.ttlRecorder = new TtlRecorder(services.loop, primary, pendingLogs, entryClock);
    this.expiry =
        new LogExpiry(
            services.loop, services.clock, ttlRecorder, storage, services.admission.expiryTimers);
    this.retention = new LogRetention(primary, services.clock, this, expiry::postponeRetention);
    this.slots = new SnapshotSlots(storage, pendingLogs);
    this.slotDeletePacer = services.admission.slotDeletePacer;
    this.tenants = services.tenants.addShard(new PendingShard(services, primary, this));
  }

  SnapshotSlots getSlots() {
    return slots;
  }

  /** Returns whether memory holds all that is needed to process {@code write}. */
  boolean isReady(Write write) {
    boolean needsLastEntry =
        entryClock.readClock()
            && write.operation().entries().count() > 0
            && entryClock.needsLastEntry(write.name(), getPendingState(write.name()));
    return !needsLastEntry && hasProperties(write) && findUncomparedRow(write) == null;
  }

  /** Reads from the disk a part of what {@code write}, which is not ready, needs. */
  void loadState(Write write, ShardStorage.Callback<LogName> callback) {
    if (!hasProperties(write)) {
      storage.loadProperties(write.name(), callback);
      return;
    }
    SnapshotCatalog.Row row = findUncomparedRow(write);
    if (row != null && write.operation() instanceof WriteOperation.PutSnapshot put) {
      slots.compareBytes(write.name(), row, put, callback);
    } else {
      entryClock.loadLastEntry(write.name(), callback);
    }
  }

  /** Returns the snapshot that {@code write} may repeat, if its bytes must be read to know. */
  private SnapshotCatalog.@Nullable Row findUncomparedRow(Write write) {
    return write.operation() instanceof WriteOperation.PutSnapshot put && !isSealed(write.name())
        ? slots.findUncomparedRow(write.name(), requireNonNull(findWriteState(write)), put)
        : null;
  }

  private boolean hasProperties(Write write) {
    return (!write.needsAllProperties() && write.condition().expectedProperties().isEmpty())
        || findWriteState(write) != null;
  }

  /**
   * Returns the pending state of the log with the properties that {@code write} needs, or null if
   * they are on the disk. If it has a partial summary, no uncommitted change has altered them.
   */
  @Nullable LogState findWriteState(Write write) {
    LogState state = getPendingState(write.name());
    return !write.needsAllProperties()
            && PropertySummary.coversCondition(state.properties(), write.condition())
        ? state
        : addAllProperties(write.name(), state);
  }

  /** Returns the pending state with all properties, or null if they are on the disk. */
  @Nullable LogState findFullState(LogName name) {
    return addAllProperties(name, getPendingState(name));
  }

  private @Nullable LogState addAllProperties(LogName name, LogState state) {
    if (!PropertySummary.isPartial(state.properties())) {
      return state;
    }
    LogProperties committed = storage.findProperties(name);
    return committed == null ? null : state.withProperties(committed);
  }

  LogState getPendingState(LogName name) {
    LogState pendingState = pendingLogs.findState(name);
    return pendingState == null ? sealedLogs.getStateWithStaging(name) : pendingState;
  }

  /** Like {@link #getPendingState}, but reads no file, so a deleted log may count as unwritten. */
  LogState getLivePendingState(LogName name) {
    return pendingLogs.findState(name) == null && !storage.hasLog(name)
        ? LogState.NEVER_WRITTEN
        : getPendingState(name);
  }

  boolean isSealed(LogName name) {
    return sealedLogs.isSealed(name) && pendingLogs.findState(name) == null;
  }

  boolean isExpired(LogName name, LogState state) {
    return expiry.isExpired(name, state);
  }

  /** Returns the stored state of the log of a write that {@link #isReady}, which may be staged. */
  LogState prepareState(Write write) {
    LogName name = write.name();
    LogState state = isSealed(name) ? getPendingState(name) : deleteIfExpired(name);
    return PropertySummary.isPartial(state.properties())
        ? requireNonNull(findWriteState(write))
        : state;
  }

  /** Returns at least the sequence of the log's last change, and 0 if it has none. */
  long getLogSequence(LogName name) {
    return pendingLogs.findState(name) == null
        ? storage.getLogSequence(name)
        : storage.getLastSequence();
  }

  /** Returns why the properties of {@code state} cannot be retained now, or null. */
  @Nullable String findOverload(LogName name, LogState state) {
    return pendingLogs.findOverload(name, state);
  }

  /** The record of {@code change}, from {@code previous} to {@code state}, must be the next. */
  void recordChange(LogChange change, LogState previous, LogState state, boolean resetTtl) {
    LogName name = change.name();
    if (change instanceof LogChange.Trim && LogStart.of(previous) != LogStart.TRIMMED) {
      // A short trim has no properties. If only this record commits, no snapshot is endangered.
      var mark = new WriteOperation.Append(EntryBatch.EMPTY, LogStart.TRIMMED.toProperty());
      primary.appendRecord(null, createChange(mark, name, previous));
      state = LogStart.TRIMMED.recordIn(state);
    }
    tenants.recordChange(change, previous, state);
    ttlRecorder.prepareChange(state);
    if (!previous.exists()) {
      storeCreatedAfter(name, previous);
    }
    pendingLogs.putState(name, storage.getLastSequence() + 1, state);
    updateExpiry(name, state, resetTtl);
  }

  /** Stores and replicates the next record. */
  ShardRecord appendRecord(@Nullable Receipt receipt, Change change, List<LogChange> slotChanges) {
    ShardRecord record = primary.appendRecord(receipt, change, slotChanges);
    if (!slotChanges.isEmpty()) {
      slotDeletePacer.recordSlotChanges(slotChanges.size());
      for (LogChange slotChange : slotChanges) {
        LogState previous = slots.getState(slotChange.name());
        LogState state = slotChange.applyTo(previous);
        pendingLogs.putState(slotChange.name(), record.sequence(), state);
        tenants.recordChange(slotChange, previous, state);
      }
    }
    return record;
  }

  /** Returns the changes of its slots that must accompany the delete of a log in {@code state}. */
  List<LogChange> createSlotDeletes(LogName name, LogState state) {
    return !state.exists() || state.properties().isEmpty()
        ? List.of()
        : slots.createDeletes(name, isSealed(name));
  }

  /** Trims a log for its retention. {@code state} has all of its properties. */
  void appendTrim(LogName name, LogState state, long beforeEntryNumber) {
    if (!(createChange(new WriteOperation.Trim(beforeEntryNumber), name, state)
        instanceof LogChange logChange)) {
      return;
    }
    if (findOverload(name, state) != null) {
      expiry.postponeRetention(name);
      return;
    }
    LOGGER.debug("Trimming log={} for its retention", name);
    recordChange(logChange, state, logChange.applyTo(state), /* resetTtl= */ false);
    primary.appendRecord(null, logChange);
  }

  /** Returns the change that {@code operation} makes to a log in {@code state}. */
  Change createChange(WriteOperation operation, LogName name, LogState state) {
    Change change = operation.toChange(name, state, entryClock.getTimestampMillis(name, state));
    if (operation instanceof WriteOperation.Trim && change instanceof LogChange.Reset reset) {
      return LogChange.Trim.shortenReset(reset, state) instanceof LogChange.Trim trim
          ? trim
          : new LogChange.Reset(name, LogStart.TRIMMED.recordIn(reset.state()));
    }
    return change;
  }

  /** Deletes a log, if it exists, whatever its writer epoch. The shard must not be sealed. */
  void appendDelete(LogName name) {
    removeLostStagedLog(name);
    LogState state = getPendingState(name);
    if (state.exists()
        || ForkProperties.isLinked(state)
        || ForkProperties.isStaged(state.properties())) {
      LogState deleted = isSealed(name) ? sealedLogs.getDeletedState(name) : state.toDeleted();
      appendReset(new LogChange.Reset(name, deleted), state);
    }
  }

  /** Appends a record without a receipt. If it removes the log, it deletes its slots too. */
  void appendReset(LogChange.Reset reset, LogState previous) {
    List<LogChange> slotDeletes =
        reset.state().exists() ? List.of() : createSlotDeletes(reset.name(), previous);
    recordChange(reset, previous, reset.applyTo(previous), /* resetTtl= */ false);
    appendRecord(null, reset, slotDeletes);
  }

  /** Frees the storage of a staged log that an accepted loss has made absent. */
  private void removeLostStagedLog(LogName name) {
    if (sealedLogs.hasLostStagedLog(name) && pendingLogs.findState(name) == null) {
      var deletion = new LogChange.Reset(name, sealedLogs.getDeletedState(name));
      long sequence =
          appendRecord(null, deletion, slots.createDeletes(name, /* sealed= */ true)).sequence();
      pendingLogs.putState(name, sequence, deletion.state());
    }
  }

  /** Must precede the record of a write that leaves its log in {@code state}. */
  void recordWriteWithoutChange(LogName name, LogState state, boolean resetTtl) {
    if (resetTtl) {
      ttlRecorder.recordWriteWithoutChange(name, state);
    }
    updateExpiry(name, state, resetTtl);
  }

  /**
   * An append takes {@link LogState#createdAfter} from the stored delete. A name that an accepted
   * loss or format 2 has deleted gets another delete first.
   */
  private void storeCreatedAfter(LogName name, LogState deleted) {
    if (deleted.createdAfter() > 0
        && pendingLogs.findState(name) == null
        && !storage.getLogState(name).equals(deleted)) {
      primary.appendRecord(null, new LogChange.Reset(name, deleted));
    }
  }

  /** Returns the state of a log at the pending tail, after deleting the log if it has expired. */
  private LogState deleteIfExpired(LogName name) {
    removeLostStagedLog(name);
    LogState state = getPendingState(name);
    if (state.exists() && expiry.isExpired(name, state)) {
      LogChange deletion = new LogChange.Reset(name, StagingRules.toExpired(state));
      LOGGER.debug("Deleting the expired log={}", name);
      long sequence = appendRecord(null, deletion, createSlotDeletes(name, state)).sequence();
      tenants.recordChange(deletion, state, deletion.applyTo(state));
      state = deletion.applyTo(state);
      pendingLogs.putState(name, sequence, state);
    }
    return state;
  }

  /** Notes a read of a log that needs a timer. Returns why it must await a commit, or null. */
  @Nullable String findReadDelay(LogName name, boolean resetTtl) {
    LogState state = deleteIfExpired(name);
    updateExpiry(name, state, resetTtl);
    if (!state.exists()) {
      return "log=" + name + " has expired, and its deletion is not yet committed";
    }
    return !resetTtl || ttlRecorder.recordRead(name, state)
        ? null
        : "the restart of the TTL of log=" + name + " is not yet committed";
  }

  private void updateExpiry(LogName name, LogState state, boolean resetTtl) {
    if (resetTtl) {
      expiry.recordAccess(name, state);
    } else {
      expiry.watchLog(name, state);
    }
  }

  /** See {@link TtlClock#resume}. */
  void resumeClock() {
    ttlRecorder.resumeClock();
  }

  void expireLogs(long nowNanos) {
    ttlRecorder.onTick();
    expiry.runTimers(nowNanos, this::expireLog, retention::checkLog);
  }

  /** Returns the state after a due timer. A log that has expired may have to wait for its turn. */
  private LogState expireLog(LogName name) {
    // The state of a deleted name could take a read, which may fail.
    if ((pendingLogs.findState(name) == null && !storage.hasLog(name)) || isSealed(name)) {
      return LogState.NEVER_WRITTEN;
    }
    LogState state = getPendingState(name);
    return mustPostponeDelete(state) ? state : deleteIfExpired(name);
  }

  /** Returns whether background work must not yet delete a log, which may have many versions. */
  boolean mustPostponeDelete(LogState state) {
    return slotDeletePacer.isPaused() && PropertySummary.isPartial(state.properties());
  }

  void dropCommitted() {
    pendingLogs.dropCommitted(storage.getCommitSequence());
  }

  void releaseMemory() {
    tenants.close();
    expiry.releaseTimers();
    pendingLogs.dropCommitted(Long.MAX_VALUE);
  }
}
