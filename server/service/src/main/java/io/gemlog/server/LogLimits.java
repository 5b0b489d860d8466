package io.gemlog.server;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriterFence;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.Storage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The limits that depend on the state of a log, and that a primary therefore enforces. */
final class LogLimits {
  private static final List<String> CLIENT_SUMMARY_KEYS =
      List.of(
          LifecycleProperties.CLOSED,
          PropertySummary.MEDIA_TYPE,
          PropertySummary.MEDIA_TYPE_PARAMETERS);

  private LogLimits() {}

  /** Returns why {@code append} must not turn the properties {@code before} into {@code after}. */
  static @Nullable String findExcessProperties(
      LogChange.Append append, LogProperties before, LogProperties after) {
    int limitBytes = Limits.MAX_LOG_PROPERTIES_BYTES;
    if (append.entries().count() > 0 && after.getKeyCount() > before.getKeyCount()) {
      limitBytes = Limits.MAX_NEW_KEY_PROPERTIES_BYTES;
    }
    return after.estimateBytes() > limitBytes
            && countBytes(after) > Math.max(limitBytes, countBytes(before))
        ? "log properties bytes=" + countBytes(after) + " exceeds the limit of " + limitBytes
        : null;
  }

  /**
   * Omits the {@link LogStart}, which a trim adds beyond the limit and a restore writes again, and
   * the epoch, so that no writer can prevent its fence.
   */
  private static int countBytes(LogProperties all) {
    LogProperties properties = WriterFence.omitEpoch(all);
    return properties.getValue(LogStart.KEY).length() > LogStart.TRIMMED.getValue().length()
        ? properties.estimateBytes()
        : LogStart.omitKey(properties).estimateBytes();
  }

  /**
   * Returns why a replica's index cannot take {@code append} to a log in the state {@code before}.
   *
   * @param applies whether the append follows unless it is refused, so that it may use the reserve
   */
  static @Nullable String findExhaustedCapacity(
      Storage storage,
      IndexReserves reserve,
      Primary primary,
      LogChange.Append append,
      LogState before,
      boolean applies) {
    String fullIndex = describeFullIndex(storage, primary, IndexSpace.FULL);
    if (fullIndex == null && !primary.getFullDisks().isAnyIndexFull()) {
      reserve.clear();
    }
    if (fullIndex != null
        && (before.exists() || primary.getStorage().getLogSequence(append.name()) > 0)) {
      boolean setsSummary =
          !LogProperties.EMPTY.matches(
                  append.propertyUpdates().selectKeys(PropertySummary.STORED_KEYS))
              || mayCreateSummaryByRemoval(append, before);
      // A deleted name may have left the heap.
      fullIndex =
          setsSummary || !before.exists()
              ? describeFullIndex(storage, primary, IndexSpace.EXHAUSTED)
              : null;
    }
    if (fullIndex == null) {
      return null;
    }
    long bytes = PrefixReserve.estimateBytes(append.applyTo(before));
    if (!reserve.hasCapacity(primary.getConfiguration(), append.name(), bytes)
        || describeFullIndex(storage, primary, IndexSpace.OVERFULL) != null) {
      return "no capacity for log=%s: %s".formatted(append.name().getOwner(), fullIndex);
    }
    if (applies) {
      reserve.addBytes(primary.getConfiguration(), append.name(), bytes);
    }
    return null;
  }

  /**
   * What remains of a shared summary may be a new one. An expiry or a retention must be removable,
   * since it deletes data, and so must the keys of forks, since a delete may need that.
   */
  private static boolean mayCreateSummaryByRemoval(LogChange.Append append, LogState before) {
    if (before.properties().matches(append.propertyUpdates().selectKeys(CLIENT_SUMMARY_KEYS))) {
      return false;
    }
    LogState after = append.applyTo(before);
    return after.properties().selectKeys(PropertySummary.STORED_KEYS).getKeyCount() > 0
        && LifecycleProperties.needsTimer(after) == LifecycleProperties.needsTimer(before);
  }

  /** Describes a server whose index has no more room than {@code space}, or returns null. */
  private static @Nullable String describeFullIndex(
      Storage storage, Primary primary, IndexSpace space) {
    if (storage.getIndexSpace().compareTo(space) >= 0) {
      MemoryAccount index = storage.getIndexMemory();
      return "the logs of its primary server take bytes=%d of log-index-size=%d"
          .formatted(index.getUsedBytes(), index.getLimitBytes());
    }
    Member server = primary.getFullDisks().findFullIndex(primary.getConfiguration(), space);
    return server == null
        ? null
        : "the logs of %s fill its log-index-size"
            .formatted(ServerInfo.formatId(server.serverId()));
  }
}
