package io.gemlog.cli.console;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --progress} option of the commands that copy data to or from a standard stream. */
public final class ProgressOption {
  public static final int INPUT_DESCRIPTOR = 0;
  public static final int OUTPUT_DESCRIPTOR = 1;
  private static final int ERROR_DESCRIPTOR = 2;

  @Option(
      names = "--progress",
      negatable = true,
      description = "Print progress. Default: if standard error is a terminal and the data is not.")
  private @Nullable Boolean requested;

  /**
   * Starts to print the progress of a copy to or from the file descriptor {@code dataDescriptor}.
   */
  public ProgressPrinter startPrinter(
      StandardStreams streams, int dataDescriptor, Supplier<String> description) {
    return new ProgressPrinter(streams, () -> isEnabled(dataDescriptor) ? description.get() : "");
  }

  private boolean isEnabled(int dataDescriptor) {
    return requested != null
        ? requested
        : isTerminal(ERROR_DESCRIPTOR) && !isTerminal(dataDescriptor);
  }

  /** {@link java.io.Console} cannot tell, since it exists only if no stream is redirected. */
  @SuppressWarnings("restricted")
  private static boolean isTerminal(int descriptor) {
    Linker linker = Linker.nativeLinker();
    try {
      return (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow("isatty"),
                      FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT))
                  .invokeExact(descriptor)
          == 1;
    } catch (Throwable e) {
      throw new IllegalStateException("isatty failed for descriptor=" + descriptor, e);
    }
  }
}
