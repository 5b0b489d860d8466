package io.gemlog.cli.console;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.OutputStream;

/** The JSON output of the commands: one value per line. */
public final class Json {
  private Json() {}

  /** Returns a generator for a long sequence of values, which puts nothing between them. */
  public static JsonGenerator createGenerator(OutputStream output) throws IOException {
    return new JsonFactory().setRootValueSeparator(null).createGenerator(output);
  }

  /** Formats records as objects, with their components in declaration order. */
  public static String formatValue(Object value) throws IOException {
    return new ObjectMapper().writeValueAsString(value);
  }
}
