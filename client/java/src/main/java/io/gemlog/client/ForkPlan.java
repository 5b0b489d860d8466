package io.gemlog.client;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a fork inherits from one state of its source. Immutable. */
final class ForkPlan {
  final long firstNumber;
  final long endNumber;
  final LogProperties properties;

  /** The snapshot that stands for the trimmed entries, or null. */
  final @Nullable SnapshotInfo snapshot;

  private final String sourceLog;
  private final long createdAfter;

  /** If the start is unknown, a confirmed snapshot may lack the content of a lower one. */
  private final boolean prefersLowest;

  /** {@code source} has all properties. Throws if it cannot be forked at that position. */
  ForkPlan(ForkRequest request, LogState source) {
    LogCursor at = request.at();
    sourceLog = request.source();
    createdAfter = source.createdAfter();
    firstNumber = source.firstEntryNumber();
    endNumber = at == null ? source.lastEntryNumber() : at.entryNumber();
    if (at != null && at.identity().isDeletedIn(source)) {
      throw new DeletedException(describeRemoval(source), firstNumber);
    }
    checkArgument(source.exists(), "the source log=%s does not exist", sourceLog);
    Limits.checkMinimum("entryNumber", endNumber, 0);
    checkArgument(
        endNumber <= source.lastEntryNumber(),
        "entryNumber=%d is beyond lastEntryNumber=%d of log=%s",
        endNumber,
        source.lastEntryNumber(),
        sourceLog);
    if (endNumber < firstNumber - 1) {
      throw createRemoval(source);
    }
    var catalog = new SnapshotCatalog(source.properties());
    LogStart start = LogStart.of(source);
    prefersLowest = start == LogStart.UNKNOWN;
    // An unknown start without such a snapshot is inherited as it is. A log that follows its
    // deleted predecessor may well be whole, so a snapshot after the fork's end is no obstacle.
    long maxNumber = firstNumber == createdAfter + 1 ? endNumber : Long.MAX_VALUE;
    boolean needsSnapshot =
        start == LogStart.TRIMMED
            ? catalog.isSnapshottedWithoutVersions()
            : start == LogStart.UNKNOWN
                && catalog.listUnnamedRows().stream()
                    .anyMatch(
                        row ->
                            row.info().reachesEntry(firstNumber)
                                && row.info().entryNumber() <= maxNumber);
    snapshot = needsSnapshot ? selectSnapshot(catalog.listSnapshots()) : null;
    if (snapshot != null && snapshot.confirmed()) {
      start = LogStart.TRIMMED; // The source relies on that snapshot, and so may the fork.
    }
    properties =
        selectInherited(catalog, request.propertyUpdates())
            .merge(start.toUpdate(firstNumber))
            .merge(request.propertyUpdates());
  }

  /** An expiry of the fork's own replaces both kinds of the source's. */
  private static LogProperties selectInherited(SnapshotCatalog catalog, LogProperties updates) {
    LogProperties inherited = catalog.properties().selectKeys(ForkProperties.INHERITED_KEYS);
    if (!catalog.isSnapshottedWithoutVersions()) {
      inherited = inherited.merge(LogProperties.of(Map.of(SnapshotCatalog.SNAPSHOTTED, "")));
    }
    return updates.selectKeys(ForkProperties.EXPIRY_KEYS).isEmpty()
        ? inherited.merge(catalog.properties().selectKeys(ForkProperties.EXPIRY_KEYS))
        : inherited;
  }

  /** Returns the snapshot from which the fork continues: a confirmed one, or else the lowest. */
  SnapshotInfo selectSnapshot(List<SnapshotInfo> snapshots) {
    return snapshots.stream()
        .filter(info -> info.name().isEmpty() && info.entryNumber() <= endNumber)
        .filter(info -> info.reachesEntry(firstNumber))
        .min(
            Comparator.comparing((SnapshotInfo info) -> prefersLowest || !info.confirmed())
                .thenComparingLong(SnapshotInfo::entryNumber))
        .orElseThrow(this::createSnapshotFailure);
  }

  TrimmedException createSnapshotFailure() {
    return new TrimmedException(
        "log=%s has no snapshot for its trimmed entries at or before entryNumber=%d"
            .formatted(sourceLog, endNumber),
        firstNumber);
  }

  /** Returns the failure for a source that is now in {@code state}, and lacks the entries. */
  TrimmedException createRemoval(LogState state) {
    return isSource(state)
        ? new TrimmedException(describeRemoval(state), state.firstEntryNumber())
        : new DeletedException(describeRemoval(state), state.firstEntryNumber());
  }

  boolean isSource(LogState state) {
    return state.exists() && state.createdAfter() == createdAfter;
  }

  private String describeRemoval(LogState state) {
    return "log=%s no longer has the entries of the fork: firstEntryNumber=%d"
        .formatted(sourceLog, state.firstEntryNumber());
  }

  /**
   * Returns the SHA-256 that identifies a copy through {@code last}, or an empty one if that is
   * null. A log's entries never change, and a recovery that reused the number has another entry.
   */
  String computeStagingId(@Nullable Entry last) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
    byte[] name = sourceLog.getBytes(UTF_8);
    ByteBuffer header =
        ByteBuffer.allocate(4 * Long.BYTES).putLong(name.length).putLong(createdAfter);
    if (last != null) {
      header.putLong(last.number()).putLong(last.timestampMillis());
    }
    digest.update(header.array());
    digest.update(name);
    return HexFormat.of().formatHex(digest.digest(last == null ? new byte[0] : last.data()));
  }
}
