package io.gemlog.cli;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Lowers the priority of the optimizing compiler on Linux. A failover or a move of replicas takes
 * branches that compiled code has left out, and the recompilation would compete with the event
 * loops just when saves are waiting. See journal/planned-changes.md.
 */
final class CompilerPriority {
  /** A tenth of a contended core. With less, the compiler holds locks of the JVM for too long. */
  private static final int NICE_VALUE = 10;

  private static final int PRIO_PROCESS = 0;

  private CompilerPriority() {}

  static void lowerPriority() {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/self/task"))) {
      for (Path thread : threads) {
        if (isCompiler(thread)) {
          setNiceValue(Integer.parseInt(thread.getFileName().toString()));
        }
      }
    } catch (IOException unsupported) {
      LoggerFactory.getLogger(CompilerPriority.class).debug("Cannot list threads", unsupported);
    }
  }

  private static boolean isCompiler(Path thread) throws IOException {
    try {
      return Files.readString(thread.resolve("comm")).startsWith("C2 Compiler");
    } catch (NoSuchFileException ended) {
      return false;
    }
  }

  /** The call fails, harmlessly, if the thread's priority is already lower. */
  @SuppressWarnings("restricted")
  private static void setNiceValue(int threadId) {
    Linker linker = Linker.nativeLinker();
    try {
      int _ =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("setpriority"),
                      FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT))
                  .invokeExact(PRIO_PROCESS, threadId, NICE_VALUE);
    } catch (Throwable e) {
      throw new IllegalStateException("setpriority failed for threadId=" + threadId, e);
    }
  }
}
