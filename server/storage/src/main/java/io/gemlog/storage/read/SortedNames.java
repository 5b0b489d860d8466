package io.gemlog.storage.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.NameRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The names of one replica's existing logs, sorted, in leaves of up to about 1 KiB. It covers all
 * names at first, and a narrower interval after each eviction. Owned by the loop.
 *
 * <p>A <i>key</i> is a string with one character for each UTF-8 byte of a name, so it takes one
 * byte per character and compares as those bytes do. A leaf has one key per line.
 */
final class SortedNames {
  private static final int MAX_LEAF_BYTES = 1 << 10;
  private static final int LEAF_OVERHEAD_BYTES = 128;

  /** The leaf of the requested position may end before it, and the next one then supplies names. */
  private static final int MIN_LEAF_COUNT = 2;

  /** No name contains a control character. */
  private static final char TERMINATOR = '\n';

  /** By the lowest key that each may hold. Only the first leaf may be empty. */
  private final NavigableMap<String, String> leaves = new TreeMap<>();

  private final LongConsumer onResized;

  /** The lowest key above the covered interval, or null if that is unbounded. */
  private @Nullable String endKey;

  private String requestedKey;
  private long sizeBytes;

  /**
   * @param range what evictions spare, until {@link #findPage} gets another
   * @param onResized receives each change of {@link #getSizeBytes}
   */
  SortedNames(NameRange range, LongConsumer onResized) {
    this.onResized = onResized;
    requestedKey = getStartKey(range);
    putLeaf("", "");
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void setExists(LogName name, boolean exists) {
    String key = new String(name.getBytes(), ISO_8859_1);
    if (!coversKey(key)) {
      return;
    }
    Map.Entry<String, String> entry = leaves.floorEntry(key);
    String leaf = entry.getValue();
    String line = key + TERMINATOR;
    int offset = findOffset(leaf, key);
    if (leaf.startsWith(line, offset) != exists) {
      String rest = exists ? line + leaf.substring(offset) : leaf.substring(offset + line.length());
      replaceLeaf(entry.getKey(), leaf.substring(0, offset) + rest);
    }
  }

  /** Returns the first names of {@code range}, or null if they are outside the covered interval. */
  NameRange.@Nullable Page findPage(NameRange range) {
    String startKey = getStartKey(range);
    if (!coversKey(startKey)) {
      return null;
    }
    requestedKey = startKey;
    String prefix = toKey(range.prefix());
    List<LogName> names = new ArrayList<>();
    for (String leaf : leaves.tailMap(leaves.floorKey(startKey)).values()) {
      for (int offset = findOffset(leaf, startKey); offset < leaf.length(); ) {
        String key = readKey(leaf, offset);
        if (!key.startsWith(prefix) || names.size() == range.maxNames()) {
          return new NameRange.Page(names, /* last= */ !key.startsWith(prefix));
        }
        names.add(LogName.wrap(key.getBytes(ISO_8859_1)));
        offset += key.length() + 1;
      }
    }
    boolean last = endKey == null || !endKey.startsWith(prefix);
    return last || !names.isEmpty() ? new NameRange.Page(names, last) : null;
  }

  boolean canEvictLeaf() {
    return leaves.size() > MIN_LEAF_COUNT;
  }

  /** Drops the first leaf if the latest request has passed it, or else the last one. */
  void evictLeaf() {
    if (leaves.floorKey(requestedKey).equals(leaves.firstKey())) {
      endKey = leaves.lastKey();
      removeLeaf(endKey);
    } else {
      removeLeaf(leaves.firstKey());
    }
  }

  private boolean coversKey(String key) {
    return key.compareTo(leaves.firstKey()) >= 0 && (endKey == null || key.compareTo(endKey) < 0);
  }

  private void replaceLeaf(String lowestKey, String leaf) {
    removeLeaf(lowestKey);
    int middle = findLineStart(leaf, leaf.length() / 2);
    if (leaf.length() > MAX_LEAF_BYTES && middle > 0) {
      putLeaf(lowestKey, leaf.substring(0, middle));
      putLeaf(readKey(leaf, middle), leaf.substring(middle));
    } else if (!leaf.isEmpty() || leaves.lowerKey(lowestKey) == null) {
      putLeaf(lowestKey, leaf);
    }
  }

  private void putLeaf(String lowestKey, String leaf) {
    leaves.put(lowestKey, leaf);
    addBytes(measureLeaf(lowestKey, leaf));
  }

  private void removeLeaf(String lowestKey) {
    addBytes(-measureLeaf(lowestKey, requireNonNull(leaves.remove(lowestKey))));
  }

  private void addBytes(long bytes) {
    sizeBytes += bytes;
    onResized.accept(bytes);
  }

  private static int measureLeaf(String lowestKey, String leaf) {
    return lowestKey.length() + leaf.length() + LEAF_OVERHEAD_BYTES;
  }

  /** Returns the offset of the first line that is not below {@code key}, or the leaf's length. */
  private static int findOffset(String leaf, String key) {
    return BinarySearch.findBoundary(
        0, leaf.length(), offset -> readKey(leaf, findLineStart(leaf, offset)).compareTo(key) < 0);
  }

  private static int findLineStart(String leaf, int offset) {
    return leaf.lastIndexOf(TERMINATOR, offset - 1) + 1;
  }

  private static String readKey(String leaf, int lineStart) {
    return leaf.substring(lineStart, leaf.indexOf(TERMINATOR, lineStart));
  }

  private static String getStartKey(NameRange range) {
    String prefix = toKey(range.prefix());
    String successor = toKey(range.after()) + '\0';
    return prefix.compareTo(successor) > 0 ? prefix : successor;
  }

  private static String toKey(String text) {
    return new String(text.getBytes(UTF_8), ISO_8859_1);
  }
}
