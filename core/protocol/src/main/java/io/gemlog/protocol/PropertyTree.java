package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable B-tree whose leaves are encoded pairs. An update copies one leaf and its path, and
 * shares the rest. Nodes split, and disappear when they are empty, but are never joined.
 */
final class PropertyTree {
  /** A longer pair has a leaf of its own, which no update of another key copies. */
  private static final int MAX_LEAF_BYTES = 512;

  private static final int MAX_CHILDREN = 8;
  private static final int NODE_HEAP_BYTES = 64;
  private static final PropertyTree[] NO_CHILDREN = {};

  static final PropertyTree EMPTY = new PropertyTree(new byte[0], 0);

  final int pairCount;
  final int sizeBytes;
  private final int nodeCount;

  /** The pairs of this leaf, or of the first leaf below this node. */
  private final byte[] firstPairs;

  private final PropertyTree[] children;

  private PropertyTree(byte[] pairs, int pairCount) {
    this.pairCount = pairCount;
    this.sizeBytes = pairs.length;
    this.nodeCount = 1;
    this.firstPairs = pairs;
    this.children = NO_CHILDREN;
  }

  private PropertyTree(List<PropertyTree> children) {
    int totalPairs = 0;
    int totalBytes = 0;
    int totalNodes = 1;
    for (PropertyTree child : children) {
      totalPairs += child.pairCount;
      totalBytes += child.sizeBytes;
      totalNodes += child.nodeCount;
    }
    this.pairCount = totalPairs;
    this.sizeBytes = totalBytes;
    this.nodeCount = totalNodes;
    this.firstPairs = children.get(0).firstPairs;
    this.children = children.toArray(NO_CHILDREN);
  }

  /** Builds the tree of {@code pairs}, whose keys must ascend. */
  static PropertyTree of(byte[] pairs) {
    List<PropertyTree> leaves = new ArrayList<>();
    addLeaves(pairs, leaves);
    return createRoot(leaves);
  }

  /** Builds the tree of the current pair of each cursor. Of equal keys, one is kept. */
  static PropertyTree ofUnsorted(Stream<PropertyCursor> cursors) {
    Set<PropertyCursor> sorted = new TreeSet<>(PropertyCursor::compareKeys);
    cursors.forEach(sorted::add);
    return of(ByteWriter.encode(writer -> sorted.forEach(cursor -> cursor.copyPair(writer))));
  }

  long estimateHeapBytes() {
    return sizeBytes + (long) nodeCount * NODE_HEAP_BYTES;
  }

  /** Returns a cursor at the pair that has the key of {@code key}, or null. */
  @Nullable PropertyCursor findPair(PropertyCursor key) {
    for (int index = children.length - 1; index >= 0; index--) {
      if (index == 0 || !key.isBefore(children[index].openFirstLeaf())) {
        return children[index].findPair(key);
      }
    }
    PropertyCursor cursor = openFirstLeaf();
    while (cursor.isBefore(key)) {
      cursor.skipPair();
    }
    return cursor.hasPair() && cursor.compareKeys(key) == 0 ? cursor : null;
  }

  /** Adds the keys from that of {@code start} on, until {@code output} has {@code maxCount}. */
  void collectKeys(PropertyCursor start, int maxCount, List<String> output) {
    for (int index = 0; index < children.length && output.size() < maxCount; index++) {
      if (index == children.length - 1 || start.isBefore(children[index + 1].openFirstLeaf())) {
        children[index].collectKeys(start, maxCount, output);
      }
    }
    if (children.length == 0) {
      for (var pair = openFirstLeaf();
          pair.hasPair() && output.size() < maxCount;
          pair.skipPair()) {
        if (!pair.isBefore(start)) {
          output.add(pair.getKey());
        }
      }
    }
  }

  /** Returns all pairs, which the caller must not modify. */
  byte[] getPairs() {
    if (children.length == 0) {
      return firstPairs;
    }
    ByteWriter writer = new ByteWriter(sizeBytes);
    writePairs(writer);
    return writer.getArray();
  }

  void writePairs(ByteWriter writer) {
    if (children.length == 0) {
      writer.writeRawBytes(firstPairs, 0, sizeBytes);
    }
    for (PropertyTree child : children) {
      child.writePairs(writer);
    }
  }

  /** Applies {@code updates}. An empty value removes its key, unless {@code keepEmpty}. */
  PropertyTree putPairs(PropertyCursor updates, boolean keepEmpty) {
    List<PropertyTree> nodes = new ArrayList<>();
    putPairs(updates, null, keepEmpty, nodes);
    return createRoot(nodes);
  }

  /** Consumes the updates before {@code end}, and adds this node's successors to the output. */
  private void putPairs(
      PropertyCursor updates,
      @Nullable PropertyCursor end,
      boolean keepEmpty,
      List<PropertyTree> output) {
    if (!updates.isBefore(end)) {
      output.add(this);
    } else if (children.length > 0) {
      List<PropertyTree> updated = new ArrayList<>();
      for (int index = 0; index < children.length; index++) {
        boolean bounded = index + 1 < children.length && updates.hasPair();
        PropertyCursor childEnd = bounded ? children[index + 1].openFirstLeaf() : end;
        children[index].putPairs(updates, childEnd, keepEmpty, updated);
      }
      addParents(updated, output);
    } else if (sizeBytes > MAX_LEAF_BYTES) {
      PropertyCursor longPair = openFirstLeaf();
      addLeaves(EMPTY.mergeLeaf(updates, longPair, keepEmpty), output);
      if (!updates.hasPair() || longPair.isBefore(updates)) {
        output.add(this);
      }
      addLeaves(EMPTY.mergeLeaf(updates, end, keepEmpty), output);
    } else {
      addLeaves(mergeLeaf(updates, end, keepEmpty), output);
    }
  }

  private byte[] mergeLeaf(
      PropertyCursor updates, @Nullable PropertyCursor end, boolean keepEmpty) {
    ByteWriter merged = new ByteWriter(sizeBytes + updates.getPairBytes());
    PropertyCursor existing = openFirstLeaf();
    while (updates.isBefore(end)) {
      while (existing.isBefore(updates)) {
        existing.copyPair(merged);
      }
      if (existing.hasPair() && existing.compareKeys(updates) == 0) {
        existing.skipPair();
      }
      if (keepEmpty || updates.getValueBytes() > 0) {
        updates.copyPair(merged);
      } else {
        updates.skipPair();
      }
    }
    while (existing.hasPair()) {
      existing.copyPair(merged);
    }
    return Arrays.copyOf(merged.getArray(), merged.getSize());
  }

  private PropertyCursor openFirstLeaf() {
    return new PropertyCursor(firstPairs);
  }

  /** Splits {@code pairs} into leaves of about equal size. */
  private static void addLeaves(byte[] pairs, List<PropertyTree> output) {
    int targetBytes = pairs.length / ((pairs.length - 1) / MAX_LEAF_BYTES + 1);
    PropertyCursor cursor = new PropertyCursor(pairs);
    for (int start = 0, end = 0; cursor.hasPair(); start = end) {
      int count = 0;
      do {
        end += cursor.getPairBytes();
        count++;
        cursor.skipPair();
      } while (cursor.hasPair()
          && end - start < targetBytes
          && end - start + cursor.getPairBytes() <= MAX_LEAF_BYTES);
      output.add(new PropertyTree(Arrays.copyOfRange(pairs, start, end), count));
    }
  }

  /** Distributes {@code nodes} evenly over as few parents as possible. */
  private static void addParents(List<PropertyTree> nodes, List<PropertyTree> output) {
    int start = 0;
    for (int remaining = (nodes.size() + MAX_CHILDREN - 1) / MAX_CHILDREN;
        remaining > 0;
        remaining--) {
      int end = start + (nodes.size() - start) / remaining;
      output.add(end - start == 1 ? nodes.get(start) : new PropertyTree(nodes.subList(start, end)));
      start = end;
    }
  }

  private static PropertyTree createRoot(List<PropertyTree> nodes) {
    if (nodes.size() <= 1) {
      return nodes.isEmpty() ? EMPTY : nodes.get(0);
    }
    List<PropertyTree> parents = new ArrayList<>();
    addParents(nodes, parents);
    return createRoot(parents);
  }
}
