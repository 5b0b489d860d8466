package io.gemlog.protocol;

import io.gemlog.protocol.snapshot.SnapshotCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The properties of forks. One that takes several writes is <i>staged</i> until the last: it is
 * stored like any log, and clients see its name as absent. See journal/forks.md.
 */
public final class ForkProperties {
  /**
   * Marks a staged log. The value identifies its source and its last entry, or is {@link
   * #DISCARDED} or {@link #FENCED}.
   */
  public static final String STAGED = "gemlog-staged";

  /** Marks an absent name whose last entry numbers no client has seen. */
  public static final String DISCARDED = "discarded";

  /** Marks an empty staged log, by which the fence of an absent name counts against a quota. */
  public static final String FENCED = "fenced";

  /** What the condition of a delete expects in order to remove any staged log. */
  public static final LogProperties ANY_STAGED = LogProperties.of(Map.of(STAGED, "*"));

  /** The sequence of a staged name's last visible change. */
  public static final String STAGED_AFTER = "gemlog-staged-after";

  /**
   * Marks a source or a fork whose relatives the HTTP API has recorded. A deleted name has it while
   * it is reserved for its forks.
   */
  public static final String LINKED = "gemlog-fork-linked";

  /** Marks a name that was deleted and reserved, so that a condition can exclude it. */
  public static final String RESERVED = "gemlog-fork-reserved";

  public static final LogProperties UNRESERVED = LogProperties.of(Map.of(RESERVED, ""));

  /** What a fork takes from its source, and may set without {@code manage}. */
  public static final List<String> INHERITED_KEYS =
      List.of(
          PropertySummary.MEDIA_TYPE,
          PropertySummary.MEDIA_TYPE_PARAMETERS,
          SnapshotCatalog.SNAPSHOTTED,
          LogStart.KEY);

  /** What a fork takes from its source too, but may set only with an {@link #EXPIRY_PROOF}. */
  public static final List<String> EXPIRY_KEYS =
      List.of(LifecycleProperties.TTL_SECONDS, LifecycleProperties.EXPIRES_AT_MILLIS);

  /** No log stores this key. A read that selects it gets a server's proof of the log's expiry. */
  public static final String EXPIRY_PROOF = "gemlog-expiry-proof";

  /** Starts the keys of the lists of a log's forks, which a closed log accepts too. */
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

  /** Returns whether {@code properties} name the copy of one fork, and no other staged state. */
  public static boolean identifiesCopy(LogProperties properties) {
    return isStaged(properties)
        && !List.of(DISCARDED, FENCED, ANY_STAGED.getValue(STAGED))
            .contains(properties.getValue(STAGED));
  }

  /** Returns whether {@code updates} set or remove {@link #STAGED}. */
  public static boolean hasStagedKey(LogProperties updates) {
    return updates.tree.pairCount > 0 && updates.tree.findPair(ENCODED_STAGED) != null;
  }

  /** Returns the state that clients see: for a staged log, that of its name before it. */
  public static LogState hideIfStaged(LogState state) {
    if (!isStaged(state.properties())) {
      return state;
    }
    LogProperties epoch = WriterFence.toProperty(state.getWriterEpoch());
    return LogState.ofDeleted(state.createdAfter())
        .withProperties(epoch.merge(selectLinks(state.properties())));
  }

  /** Returns the updates that stage a log with {@code value}, or publish it if that is empty. */
  public static LogProperties toStagingUpdates(String value) {
    return LogProperties.of(
        value.isEmpty()
            ? Map.of(
                STAGED, "", STAGED_AFTER, "", RESERVED, "", LifecycleProperties.TTL_SECONDS, "")
            : Map.of(
                STAGED,
                value,
                LifecycleProperties.TTL_SECONDS,
                Long.toString(STAGING_TTL.toSeconds())));
  }

  /** Returns the properties that relate a name to its forks and its source. */
  public static LogProperties selectLinks(LogProperties properties) {
    List<String> keys = new ArrayList<>(properties.listKeys(FORKS, Integer.MAX_VALUE));
    keys.addAll(List.of(LINKED, RESERVED, ORIGIN));
    return properties.selectKeys(keys);
  }

  static boolean onlyLinksForks(LogProperties updates) {
    return updates.getKeyCount() == 2
        && updates.getValueBytes(LINKED) > 0
        && !updates.listKeys(FORKS, 1).isEmpty();
  }

  static boolean mayOutliveLog(LogProperties kept) {
    return kept.getValueBytes(LINKED) > 0 && selectLinks(kept).equals(kept);
  }

  public static boolean isLinked(LogState state) {
    return state.properties().getValueBytes(LINKED) > 0;
  }
}
