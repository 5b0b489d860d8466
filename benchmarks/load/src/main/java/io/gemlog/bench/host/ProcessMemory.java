package io.gemlog.bench.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the memory of a process from Linux. A process that has exited has none. */
public final class ProcessMemory {
  private ProcessMemory() {}

  public static long readResidentKib(ProcessHandle process) {
    return readStatusKib(process, "VmRSS:");
  }

  public static long readPeakResidentKib(ProcessHandle process) {
    return readStatusKib(process, "VmHWM:");
  }

  private static long readStatusKib(ProcessHandle process, String key) {
    try {
      return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
          .filter(line -> line.startsWith(key))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException noStatusFile) {
      return 0;
    }
  }
}
