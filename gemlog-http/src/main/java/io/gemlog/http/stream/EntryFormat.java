package io.gemlog.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import io.gemlog.http.transport.Json;
import io.gemlog.protocol.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** How a response body presents entries. */
enum EntryFormat {
  /** The concatenated bytes. */
  BYTES,
  /** A JSON array of the messages. */
  JSON_MESSAGES,
  /** A JSON array of objects, each with the number, the timestamp and the base64 of one entry. */
  ENTRIES;

  byte[] encodeEntries(List<Entry> entries) {
    return switch (this) {
      case BYTES -> concatenateBytes(entries);
      case JSON_MESSAGES -> encodeMessages(entries);
      case ENTRIES ->
          Json.encodeValue(
              json -> {
                json.writeStartArray();
                for (Entry entry : entries) {
                  writeEntry(json, entry);
                }
                json.writeEndArray();
              });
    };
  }

  private static byte[] concatenateBytes(List<Entry> entries) {
    ByteBuffer body =
        ByteBuffer.allocate(entries.stream().mapToInt(entry -> entry.data().length).sum());
    entries.forEach(entry -> body.put(entry.data()));
    return body.array();
  }

  /** The Java client can append anything, and an invalid message must not break the whole array. */
  private static byte[] encodeMessages(List<Entry> entries) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.write('[');
    for (Entry entry : entries) {
      if (body.size() > 1) {
        body.write(',');
      }
      body.writeBytes(
          JsonMessages.isValue(entry.data())
              ? entry.data()
              : Json.encodeValue(json -> writeEntry(json, entry)));
    }
    body.write(']');
    return body.toByteArray();
  }

  private static void writeEntry(JsonGenerator json, Entry entry) throws IOException {
    json.writeStartObject();
    json.writeNumberField("number", entry.number());
    json.writeNumberField("timestampMillis", entry.timestampMillis());
    json.writeBinaryField("base64", entry.data());
    json.writeEndObject();
  }
}
