package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.MemoryUsage;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Faults in the pages that the heap will use next, for the {@link HeapSizer}. On a virtual machine,
 * the first write to a huge page stops the loop or the collector for 2 to 15 ms. G1 takes young
 * regions from the end of the heap, and all others from its start. It needs Linux 5.14. See
 * journal/collection-pauses.md.
 */
final class HeapPrefaulter {
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
  private static final int MADV_POPULATE_WRITE = 23;

  /** A call blocks the changes of other mappings, so each covers one huge page. */
  private static final long STEP_BYTES = 2 << 20;

  /** Lasts for several polls at the peak load. */
  private static final long LOOKAHEAD_BYTES = 64 << 20;

  /** Anonymous memory below 64 GiB, where the JVM puts a heap with compressed references. */
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(?m)^([0-9a-f]{8,9})-([0-9a-f]{8,9}) rw-p 0+ 00:00 0 *$");

  private final long heapBytes;
  private final LongConsumer faultPage;
  private long youngBytes;
  private long oldBytes;

  /** {@code faultPage} gets the offset in the heap of {@link #STEP_BYTES}. */
  HeapPrefaulter(long heapBytes, LongConsumer faultPage) {
    this.heapBytes = heapBytes;
    this.faultPage = faultPage;
  }

  /** Returns nothing unless the heap has its full size, and its address is known. */
  static Optional<HeapPrefaulter> tryCreate() throws IOException {
    long heapBytes = Runtime.getRuntime().maxMemory();
    if (Runtime.getRuntime().totalMemory() < heapBytes || !Files.isReadable(MAPPINGS_FILE)) {
      return Optional.empty();
    }
    return findHeapAddress(Files.readString(MAPPINGS_FILE, ISO_8859_1), heapBytes)
        .map(address -> new HeapPrefaulter(heapBytes, linkFaultFunction(address)));
  }

  void prefaultAhead(MemoryUsage eden, long oldUsedBytes) {
    long youngLimitBytes = Math.min(eden.getUsed() + LOOKAHEAD_BYTES, eden.getCommitted());
    long oldLimitBytes = Math.min(oldUsedBytes + LOOKAHEAD_BYTES, heapBytes - STEP_BYTES);
    youngBytes = Math.max(youngBytes, eden.getUsed());
    for (; youngBytes < youngLimitBytes; youngBytes += STEP_BYTES) {
      faultPage.accept(heapBytes - youngBytes - STEP_BYTES);
    }
    for (; oldBytes < oldLimitBytes; oldBytes += STEP_BYTES) {
      faultPage.accept(oldBytes);
    }
  }

  /** Objects from a class archive may be mapped over the end of the heap, which shortens it. */
  static Optional<Long> findHeapAddress(String mappings, long heapBytes) {
    for (Matcher mapping = HEAP_MAPPING.matcher(mappings); mapping.find(); ) {
      long address = Long.parseLong(mapping.group(1), 16);
      if (Long.parseLong(mapping.group(2), 16) - address > heapBytes / 2) {
        return Optional.of(address);
      }
    }
    return Optional.empty();
  }

  @SuppressWarnings("restricted")
  private static LongConsumer linkFaultFunction(long heapAddress) {
    Linker linker = Linker.nativeLinker();
    MethodHandle madvise =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
    return offset -> {
      try {
        // It changes no contents, and fails harmlessly outside the heap or on an older kernel.
        int _ = (int) madvise.invokeExact(heapAddress + offset, STEP_BYTES, MADV_POPULATE_WRITE);
      } catch (Throwable cause) {
        throw new IllegalStateException("madvise failed at heap offset=" + offset, cause);
      }
    };
  }
}
