package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Key-value metadata of a log, which an append can test and update atomically with its entries.
 *
 * <p>The empty string stands for an absent key: as an update it removes the key, and as a condition
 * it requires that the key is absent.
 *
 * <p>Instances are immutable and stay encoded. Testing or updating a key takes logarithmic time.
 */
public final class LogProperties {
  public static final LogProperties EMPTY = new LogProperties(PropertyTree.EMPTY, false);

  private static final int HEAP_BYTES = 24;

  final PropertyTree tree;

  /** True for a {@link PropertySummary} that omits something. */
  final boolean partial;

  public LogProperties(SortedMap<String, String> values) {
    this(of(values).tree, false);
  }

  LogProperties(PropertyTree tree, boolean partial) {
    this.tree = tree;
    this.partial = partial;
  }

  /** Throws {@link IllegalArgumentException} if a key or value has an unpaired surrogate. */
  public static LogProperties of(Map<String, String> values) {
    return EMPTY.withTree(
        PropertyTree.ofUnsorted(
            values.entrySet().stream()
                .map(property -> PropertyCursor.of(property.getKey(), property.getValue()))));
  }

  /** Decodes all properties. */
  public SortedMap<String, String> values() {
    return Collections.unmodifiableSortedMap(decodePairs(openCursor()));
  }

  public boolean isEmpty() {
    return tree.pairCount == 0 && !partial;
  }

  public int getKeyCount() {
    return tree.pairCount;
  }

  /** Returns the value of {@code key}, or the empty string. */
  public String getValue(String key) {
    PropertyCursor pair = findPair(key);
    return pair == null ? "" : pair.getValue();
  }

  /** Returns the first {@code maxCount} keys that start with {@code prefix}. */
  public List<String> listKeys(String prefix, int maxCount) {
    List<String> keys = new ArrayList<>();
    tree.collectKeys(PropertyCursor.of(prefix, ""), maxCount, keys);
    keys.removeIf(key -> !key.startsWith(prefix));
    return keys;
  }

  /** Returns the encoded length of the value of {@code key}, without decoding it. */
  int getValueBytes(String key) {
    PropertyCursor pair = findPair(key);
    return pair == null ? 0 : pair.getValueBytes();
  }

  /** Returns whether every key of {@code expected} has the same value here. */
  public boolean matches(LogProperties expected) {
    if (!expected.isEmpty()) {
      for (PropertyCursor cursor = expected.openCursor(); cursor.hasPair(); cursor.skipPair()) {
        PropertyCursor actual = tree.findPair(cursor);
        if (actual == null ? cursor.getValueBytes() > 0 : !actual.hasSameValue(cursor)) {
          return false;
        }
      }
    }
    return true;
  }

  /** Returns whether a key occurs both here and in {@code other}, with different values. */
  public boolean contradicts(LogProperties other) {
    if (tree.sizeBytes > other.tree.sizeBytes) {
      return other.contradicts(this);
    }
    for (PropertyCursor cursor = openCursor(); cursor.hasPair(); cursor.skipPair()) {
      PropertyCursor counterpart = other.tree.findPair(cursor);
      if (counterpart != null && !counterpart.hasSameValue(cursor)) {
        return true;
      }
    }
    return false;
  }

  /** Returns these properties with {@code updates} applied. */
  public LogProperties merge(LogProperties updates) {
    return putAll(updates, /* keepEmpty= */ false);
  }

  /** Returns the updates that have the effect of these updates followed by {@code later}. */
  public LogProperties addUpdates(LogProperties later) {
    return putAll(later, /* keepEmpty= */ true);
  }

  /** Returns the properties that have one of {@code keys}. */
  public LogProperties selectKeys(Collection<String> keys) {
    return EMPTY.withTree(
        PropertyTree.ofUnsorted(keys.stream().map(this::findPair).filter(pair -> pair != null)));
  }

  /** Returns the encoded size, or 0 if there is no property. */
  public int estimateBytes() {
    return isEmpty() ? 0 : ByteWriter.getVarLongSize(tree.pairCount) + tree.sizeBytes;
  }

  /** Estimates the memory that this instance retains. */
  public long estimateHeapBytes() {
    return isEmpty() ? 0 : HEAP_BYTES + tree.estimateHeapBytes();
  }

  public void writeTo(ByteWriter writer) {
    if (partial) {
      throw new IllegalStateException("a partial summary must not pass for all properties");
    }
    tree.writePairs(writer.writeVarLong(tree.pairCount));
  }

  public static LogProperties readFrom(ByteReader reader) {
    int count = reader.readCount();
    if (count == 0) {
      return EMPTY;
    }
    byte[] pairs =
        reader.readEncoding(
            input -> {
              for (long remaining = 2L * count; remaining > 0; remaining--) {
                input.skipBytes(input.readVarInt());
              }
            });
    if (isCanonical(pairs)) {
      return EMPTY.withTree(PropertyTree.of(pairs));
    }
    if (pairs.length > Limits.MAX_PROPERTIES_BYTES) {
      throw new MalformedDataException(
          "properties of bytes=" + pairs.length + " are not UTF-8 in the order of their keys");
    }
    return of(decodePairs(new PropertyCursor(pairs)));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof LogProperties properties
            && partial == properties.partial
            && tree.sizeBytes == properties.tree.sizeBytes
            && Arrays.equals(tree.getPairs(), properties.tree.getPairs()));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(tree.getPairs());
  }

  @Override
  public String toString() {
    return "LogProperties[values=" + values() + (partial ? ", partial]" : "]");
  }

  PropertyCursor openCursor() {
    return new PropertyCursor(tree.getPairs());
  }

  private @Nullable PropertyCursor findPair(String key) {
    return tree.pairCount == 0 ? null : tree.findPair(PropertyCursor.of(key, ""));
  }

  private LogProperties putAll(LogProperties updates, boolean keepEmpty) {
    return updates.isEmpty() ? this : withTree(tree.putPairs(updates.openCursor(), keepEmpty));
  }

  private LogProperties withTree(PropertyTree updated) {
    return updated.pairCount == 0 && !partial ? EMPTY : new LogProperties(updated, partial);
  }

  private static boolean isCanonical(byte[] pairs) {
    PropertyCursor next = new PropertyCursor(pairs);
    for (PropertyCursor cursor = new PropertyCursor(pairs); cursor.hasPair(); cursor.skipPair()) {
      next.skipPair();
      if (!cursor.isValidText() || (next.hasPair() && !cursor.isBefore(next))) {
        return false;
      }
    }
    return true;
  }

  private static SortedMap<String, String> decodePairs(PropertyCursor cursor) {
    SortedMap<String, String> values = new TreeMap<>();
    for (; cursor.hasPair(); cursor.skipPair()) {
      values.put(cursor.getKey(), cursor.getValue());
    }
    return values;
  }
}
