package io.gemlog.protocol;

import io.gemlog.protocol.snapshot.SnapshotCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The properties of forks. One that takes several writes is <i>staged</i> until the last: it is
 * stored like any log, and clients see its name as absent. See journal/forks.md.
 */
public final class ForkProperties {
  /** Marks a staged log. The value is a checksum of its entries so far. */
  public static final String STAGED = "gemlog-staged";

  /**
   * Marks a source or a fork whose relatives the HTTP API has recorded. A deleted name has it while
   * it is reserved for its forks.
   */
  public static final String LINKED = "gemlog-fork-linked";

  /** What a fork takes from its source, and so what creating one may set without {@code manage}. */
  public static final List<String> INHERITED_KEYS =
      List.of(
          PropertySummary.MEDIA_TYPE,
          PropertySummary.MEDIA_TYPE_PARAMETERS,
          LifecycleProperties.TTL_SECONDS,
          LifecycleProperties.EXPIRES_AT_MILLIS,
          SnapshotCatalog.SNAPSHOTTED,
          LogStart.KEY);

  /** The names of a log's latest forks, which a closed log accepts too. */
  public static final String FORKS = "gemlog-forks";

  /** The position in a fork's source, a line feed and the source's name. */
  public static final String ORIGIN = "gemlog-forked-from";

  /** The primary deletes a staged log that no write has continued for this long. */
  private static final Duration STAGING_TTL = Duration.ofDays(1);

  private static final PropertyCursor ENCODED_STAGED = PropertyCursor.of(STAGED, "");

  private ForkProperties() {}

  /** Returns whether {@code properties} mark a staged log. Every request asks this. */
  public static boolean isStaged(LogProperties properties) {
    return hasStagedKey(properties) && properties.getValueBytes(STAGED) > 0;
  }

  /** Returns whether {@code updates} set or remove {@link #STAGED}. */
  public static boolean hasStagedKey(LogProperties updates) {
    return updates.tree.pairCount > 0 && updates.tree.findPair(ENCODED_STAGED) != null;
  }

  /** Returns the state that clients see: for a staged log, that of its name before it. */
  public static LogState hideIfStaged(LogState state) {
    return isStaged(state.properties())
        ? LogState.ofDeleted(state.createdAfter())
            .withProperties(WriterFence.toProperty(state.getWriterEpoch()))
        : state;
  }

  /** Returns the updates that stage a log with {@code checksum}, or publish it if that is empty. */
  static LogProperties toStagingUpdates(String checksum) {
    String ttlSeconds = checksum.isEmpty() ? "" : Long.toString(STAGING_TTL.toSeconds());
    return LogProperties.of(Map.of(STAGED, checksum, LifecycleProperties.TTL_SECONDS, ttlSeconds));
  }

  static boolean onlyLinksForks(LogProperties updates) {
    return updates.getKeyCount() == 2
        && updates.selectKeys(List.of(FORKS, LINKED)).getKeyCount() == 2;
  }

  static boolean mayOutliveLog(LogProperties kept) {
    return kept.getValueBytes(LINKED) > 0
        && kept.selectKeys(List.of(FORKS, LINKED, ORIGIN)).equals(kept);
  }

  public static boolean isLinked(LogState state) {
    return state.properties().getValueBytes(LINKED) > 0;
  }
}
