package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A summary is the part of a log's properties that a server always has in memory: the values of
 * {@link #STORED_KEYS}. It is <em>partial</em> if the log may have others, which are then on the
 * disk.
 *
 * <p>Updates can be merged into a partial summary, so a replica applies changes without reading.
 */
public final class PropertySummary {
  public static final String MEDIA_TYPE = "media-type";
  public static final String MEDIA_TYPE_PARAMETERS = "media-type-parameters";

  /** What every HTTP request needs. */
  public static final List<String> KEYS =
      List.of(
          LifecycleProperties.CLOSED,
          LifecycleProperties.EXPIRES_AT_MILLIS,
          ForkProperties.LINKED,
          MEDIA_TYPE,
          MEDIA_TYPE_PARAMETERS,
          LifecycleProperties.TTL_SECONDS);

  /** In ascending order. This list is part of the disk format. */
  public static final List<String> STORED_KEYS =
      Stream.of(
              KEYS,
              LifecycleProperties.KEYS,
              List.of(
                  WriterFence.KEY,
                  ForkProperties.STAGED,
                  ForkProperties.STAGED_AFTER,
                  ForkProperties.RESERVED,
                  LogStart.KEY))
          .flatMap(List::stream)
          .distinct()
          .sorted()
          .toList();

  /** A total order of summaries. Unlike with their hash codes, clients cannot cause collisions. */
  public static final Comparator<LogProperties> ORDER =
      Comparator.<LogProperties, byte[]>comparing(
              summary -> summary.tree.getPairs(), Arrays::compare)
          .thenComparing(PropertySummary::isPartial);

  static final int MAX_VALUE_BYTES = 256;

  /** Replaces a longer value, and like that is neither empty, a number nor a media type. */
  private static final String OMITTED_VALUE = "\0";

  private static final List<PropertyCursor> ENCODED_KEYS =
      STORED_KEYS.stream().map(key -> PropertyCursor.of(key, "")).toList();

  private PropertySummary() {}

  public static LogProperties summarizeProperties(LogProperties properties) {
    if (properties.tree.pairCount == 0) {
      return properties;
    }
    byte[] pairs = ByteWriter.encode(writer -> writePairs(properties.tree, writer));
    boolean partial = properties.partial || pairs.length < properties.tree.sizeBytes;
    return new LogProperties(PropertyTree.of(pairs), partial);
  }

  public static boolean isPartial(LogProperties properties) {
    return properties.partial;
  }

  public static LogProperties withPartialFlag(LogProperties summary, boolean partial) {
    return summary.partial == partial ? summary : new LogProperties(summary.tree, partial);
  }

  /** Returns whether {@code properties} have the log's true value for each of {@code keys}. */
  public static boolean coversKeys(LogProperties properties, Collection<String> keys) {
    return !properties.partial || keys.stream().allMatch(key -> coversKey(properties, key));
  }

  /** Returns whether {@code properties} suffice to evaluate {@code condition}. */
  public static boolean coversCondition(LogProperties properties, WriteCondition condition) {
    if (!properties.partial) {
      return true;
    }
    PropertyCursor expected = condition.expectedProperties().openCursor();
    while (expected.hasPair() && coversKey(properties, expected.getKey())) {
      expected.skipPair();
    }
    return !expected.hasPair();
  }

  private static boolean coversKey(LogProperties summary, String key) {
    return STORED_KEYS.contains(key) && !summary.getValue(key).equals(OMITTED_VALUE);
  }

  private static void writePairs(PropertyTree tree, ByteWriter writer) {
    for (PropertyCursor key : ENCODED_KEYS) {
      PropertyCursor pair = tree.findPair(key);
      if (pair != null && pair.getValueBytes() <= MAX_VALUE_BYTES) {
        pair.copyPair(writer);
      } else if (pair != null) {
        writer.writeString(key.getKey()).writeString(OMITTED_VALUE);
      }
    }
  }
}
