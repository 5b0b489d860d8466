package io.gemlog.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the unconfirmed appends of one log apart from it, with their entry numbers and timestamps.
 * Each run of consecutive entries gets a new log with an {@linkplain UnconfirmedLogNames
 * unconfirmed name}. Owned by the loop.
 */
final class UnconfirmedLogWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnconfirmedLogWriter.class);

  private static final List<String> INHERITED_KEYS =
      List.of(PropertySummary.MEDIA_TYPE, PropertySummary.MEDIA_TYPE_PARAMETERS);

  private final Seal seal;
  private final ShardStorage replica;
  private final ShardStorage target;
  private final LogName log;
  private int nextPartIndex;
  private long nextSequence;

  /** The log of the current run, or null between runs. */
  private @Nullable LogName part;

  /** {@code target} has a transfer in progress, and is {@code replica} or will replace it. */
  UnconfirmedLogWriter(Seal seal, ShardStorage replica, ShardStorage target, LogName log) {
    this.seal = seal;
    this.replica = replica;
    this.target = target;
    this.log = log;
    this.nextSequence = seal.getFirstReservedSequence();
  }

  void storeAppend(LogChange.Append append) {
    LogProperties updates = append.propertyUpdates();
    if (part == null
        || target.getLogState(part).lastEntryNumber() + 1 != append.firstEntryNumber()) {
      part = selectUnusedName();
      updates = getInheritedProperties().addUpdates(updates);
      LOGGER.warn("The salvage stores unconfirmed entries of log={} in log={}", log, part);
    }
    SalvageMerge.storeChange(
        target,
        nextSequence++,
        new LogChange.Append(
            part, append.firstEntryNumber(), append.timestampMillis(), append.entries(), updates));
  }

  /** Stores the bytes of the snapshot whose catalog row the previous append has added. */
  void storeSnapshot(LogChange.Append slotAppend) {
    SalvageMerge.storeChange(
        target,
        nextSequence - 1,
        new LogChange.Append(
            requireNonNull(part).getSlotName(slotAppend.name().getSlotIndex()),
            slotAppend.firstEntryNumber(),
            slotAppend.timestampMillis(),
            slotAppend.entries(),
            LogProperties.EMPTY));
  }

  /** Makes the next append begin another run. */
  void endPart() {
    part = null;
  }

  boolean hasStoredAppends() {
    return nextPartIndex > 0;
  }

  /** An interrupted attempt may have used names. Its logs stay, since they may be the only copy. */
  private LogName selectUnusedName() {
    while (true) {
      LogName name =
          UnconfirmedLogNames.createName(
              log, seal.salvageIndex(), nextPartIndex++, seal.maxShardCount());
      if (replica.getLogSequence(name) == 0) {
        return name;
      }
    }
  }

  private LogProperties getInheritedProperties() {
    LogProperties summary = replica.getLogState(log).properties();
    return PropertySummary.coversKeys(summary, INHERITED_KEYS)
        ? summary.selectKeys(INHERITED_KEYS)
        : LogProperties.EMPTY;
  }
}
