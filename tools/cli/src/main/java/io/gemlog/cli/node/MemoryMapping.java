package io.gemlog.cli.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A range of this process's writable, anonymous memory on Linux. Advice changes no contents, and
 * does nothing if the range is unmapped or the kernel lacks the feature.
 */
record MemoryMapping(long address, long sizeBytes, boolean executable) {
  private static final Path MAPPINGS_FILE = Path.of("/proc/self/maps");
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(?m)^([0-9a-f]{1,15})-([0-9a-f]{1,15}) rw([x-])p 0+ 00:00 0 *$");
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  /** Is initialized at the first advice, since only Linux is sure to have the function. */
  private static final class Kernel {
    @SuppressWarnings("restricted")
    static final MethodHandle MADVISE =
        Linker.nativeLinker()
            .downcallHandle(
                Linker.nativeLinker().defaultLookup().findOrThrow("madvise"),
                FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  }

  /** Returns them by address, or none on another system. */
  static List<MemoryMapping> readMappings() throws IOException {
    return Files.isReadable(MAPPINGS_FILE)
        ? parseMappings(Files.readString(MAPPINGS_FILE, ISO_8859_1))
        : List.of();
  }

  static List<MemoryMapping> parseMappings(String text) {
    return ANONYMOUS_MAPPING
        .matcher(text)
        .results()
        .map(
            match -> {
              long address = Long.parseLong(match.group(1), 16);
              long endAddress = Long.parseLong(match.group(2), 16);
              return new MemoryMapping(address, endAddress - address, match.group(3).equals("x"));
            })
        .toList();
  }

  void requestHugePages() {
    adviseKernel(address, sizeBytes, MADV_HUGEPAGE);
  }

  /** Needs Linux 5.14. */
  void faultPages(long offset, long lengthBytes) {
    adviseKernel(address + offset, lengthBytes, MADV_POPULATE_WRITE);
  }

  private static void adviseKernel(long address, long lengthBytes, int advice) {
    try {
      int _ = (int) Kernel.MADVISE.invokeExact(address, lengthBytes, advice);
    } catch (Throwable cause) {
      throw new IllegalStateException("madvise failed with advice=" + advice, cause);
    }
  }
}
