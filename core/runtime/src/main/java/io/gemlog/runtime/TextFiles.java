package io.gemlog.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;

/** Reads the files that people edit, or paste from a web page or a message. */
public final class TextFiles {
  private TextFiles() {}

  /**
   * Returns the lines of a file whose syntax is ASCII, without the white space around each, and
   * joined by line feeds. Comments may have any 8-bit encoding.
   */
  public static String readStrippedText(Path file) throws IOException {
    return decodeStrippedText(file, Files.readAllBytes(file));
  }

  /** Like {@link #readStrippedText}, for the {@code contents} that were read from {@code file}. */
  public static String decodeStrippedText(Path file, byte[] contents) throws IOException {
    String text = new String(contents, UTF_8);
    if (text.indexOf('\0') >= 0) {
      throw new IOException("file=" + file + " is binary or UTF-16: save it as UTF-8 text");
    }
    return normalizeSpaces(text).lines().map(String::strip).collect(Collectors.joining("\n"));
  }

  /** Removes byte order marks and zero-width spaces, and replaces no-break spaces. */
  static String normalizeSpaces(String text) {
    return text.replaceAll("[\\uFEFF\\u200B]", "").replaceAll("[\\u00A0\\u202F]", " ");
  }
}
