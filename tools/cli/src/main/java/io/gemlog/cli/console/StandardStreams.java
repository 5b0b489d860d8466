package io.gemlog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintStream;

/**
 * The streams of a command. Unlike {@link System#out}, {@code output} reports write failures.
 *
 * @param output buffered; carries data only
 * @param error carries diagnostics
 */
public record StandardStreams(InputStream input, OutputStream output, PrintStream error) {
  private static final int OUTPUT_BUFFER_BYTES = 64 << 10;

  public static StandardStreams ofProcess() {
    return new StandardStreams(
        new ChannelInput(new FileInputStream(FileDescriptor.in).getChannel()),
        new BufferedOutputStream(
            new ChannelOutput(new FileOutputStream(FileDescriptor.out).getChannel()),
            OUTPUT_BUFFER_BYTES),
        new PrintStream(new FileOutputStream(FileDescriptor.err), true, UTF_8));
  }

  /** Writes {@code value} and a line feed to the output buffer. */
  public void printLine(Object value) throws IOException {
    output.write((value + "\n").getBytes(UTF_8));
  }

  public void printDiagnostic(String message) {
    error.println("gemlog: " + message);
  }
}
