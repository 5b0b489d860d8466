package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Faults in the pages of a heap that has grown, on a background thread. On a virtual machine, the
 * collector's first write to a page otherwise takes most of a pause. It needs Linux 5.14. See
 * journal/failover-timeline.md.
 */
final class HeapPrefaulter {
  private static final Logger LOGGER = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MADV_POPULATE_WRITE = 23;

  /** A call blocks the changes of other mappings, so each covers one huge page. */
  private static final long STEP_BYTES = 2 << 20;

  /** Anonymous memory below 64 GiB, where the JVM puts a heap with compressed references. */
  private static final Pattern HEAP_MAPPING =
      Pattern.compile("(?m)^([0-9a-f]{8,9})-([0-9a-f]{8,9}) rw-p 0+ 00:00 0 *$");

  private HeapPrefaulter() {}

  static void start() {
    if (Files.isReadable(MAPPINGS_FILE)) {
      Thread.ofPlatform().name("prefault").daemon().start(HeapPrefaulter::followHeapSize);
    }
  }

  @SuppressWarnings("restricted")
  private static void followHeapSize() {
    ThreadScheduling.requestBackgroundPriority();
    Linker linker = Linker.nativeLinker();
    try {
      MethodHandle madvise =
          linker.downcallHandle(
              linker.defaultLookup().findOrThrow("madvise"),
              FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
      for (long previousBytes = Runtime.getRuntime().totalMemory(); ; Thread.sleep(POLL_INTERVAL)) {
        long heapBytes = Runtime.getRuntime().totalMemory();
        if (heapBytes > previousBytes) {
          prefaultHeap(madvise);
        }
        previousBytes = heapBytes;
      }
    } catch (Throwable cause) {
      LOGGER.warn("Cannot prefault the heap", cause);
    }
  }

  private static void prefaultHeap(MethodHandle madvise) throws Throwable {
    Matcher mapping = HEAP_MAPPING.matcher(Files.readString(MAPPINGS_FILE, ISO_8859_1));
    while (mapping.find()) {
      long endAddress = Long.parseLong(mapping.group(2), 16);
      for (long address = Long.parseLong(mapping.group(1), 16);
          address < endAddress;
          address += STEP_BYTES) {
        // It fails harmlessly if the heap has shrunk meanwhile.
        int _ =
            (int)
                madvise.invokeExact(
                    address, Math.min(STEP_BYTES, endAddress - address), MADV_POPULATE_WRITE);
      }
    }
  }
}
