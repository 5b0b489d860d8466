package io.gemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The lowest of the added names that follow a given one, within a count and a size. Owned by the
 * loop.
 */
final class LowestNames {
  private final byte[] afterName;
  private final int maxCount;
  private final int maxBytes;
  private final NavigableSet<byte[]> names = new TreeSet<>(Arrays::compareUnsigned);
  private long sizeBytes;

  /** The lowest name that exceeded a limit, or null. */
  private byte @Nullable [] lowestOmitted;

  /** It keeps one name even if that exceeds {@code maxBytes}. */
  LowestNames(String afterName, int maxCount, int maxBytes) {
    this.afterName = afterName.getBytes(UTF_8);
    this.maxCount = maxCount;
    this.maxBytes = maxBytes;
  }

  int getMaxCount() {
    return maxCount;
  }

  /** Returns false if neither {@code name} nor any higher one would be kept. */
  boolean admitsName(LogName name) {
    return lowestOmitted == null || Arrays.compareUnsigned(name.getBytes(), lowestOmitted) < 0;
  }

  boolean hasOmittedNames() {
    return lowestOmitted != null;
  }

  void addName(LogName name) {
    if (Arrays.compareUnsigned(name.getBytes(), afterName) > 0
        && admitsName(name)
        && names.add(name.getBytes())) {
      sizeBytes += name.getBytes().length;
      while (names.size() > maxCount || (sizeBytes > maxBytes && names.size() > 1)) {
        lowestOmitted = requireNonNull(names.pollLast());
        sizeBytes -= lowestOmitted.length;
      }
    }
  }

  LogPage toPage() {
    return new LogPage(
        names.stream().map(name -> new String(name, UTF_8)).toList(), !hasOmittedNames());
  }
}
