package io.gemlog.cli.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import java.io.Closeable;
import java.io.Flushable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/** Prints one entry per line. Closing flushes, and leaves the stream open. */
public sealed interface EntryPrinter extends Flushable, Closeable {
  void printEntry(Entry entry) throws IOException;

  @Override
  default void close() throws IOException {
    flush();
  }

  static EntryPrinter create(OutputStream output, boolean json) throws IOException {
    return json ? new JsonPrinter(Json.createGenerator(output)) : new RawPrinter(output);
  }

  /** Prints the exact bytes. */
  record RawPrinter(OutputStream output) implements EntryPrinter {
    @Override
    public void printEntry(Entry entry) throws IOException {
      output.write(entry.data());
      output.write('\n');
    }

    @Override
    public void flush() throws IOException {
      output.flush();
    }
  }

  /** Prints valid UTF-8 as {@code data}, and any other bytes as {@code dataBase64}. */
  record JsonPrinter(JsonGenerator generator) implements EntryPrinter {
    @Override
    public void printEntry(Entry entry) throws IOException {
      generator.writeStartObject();
      finishEntry(entry);
    }

    public void printStoredEntry(LogName log, Entry entry, boolean committed) throws IOException {
      generator.writeStartObject();
      generator.writeStringField("log", log.toString());
      generator.writeBooleanField("committed", committed);
      finishEntry(entry);
    }

    private void finishEntry(Entry entry) throws IOException {
      generator.writeNumberField("number", entry.number());
      generator.writeNumberField("timestampMillis", entry.timestampMillis());
      String text = new String(entry.data(), UTF_8);
      if (Arrays.equals(text.getBytes(UTF_8), entry.data())) {
        generator.writeStringField("data", text);
      } else {
        generator.writeBinaryField("dataBase64", entry.data());
      }
      generator.writeEndObject();
      generator.writeRaw('\n');
    }

    @Override
    public void flush() throws IOException {
      generator.flush();
    }
  }
}
