package io.gemlog.http.stream.format;

/** How a response body presents entries. */
public enum EntryFormat {
  /** The concatenated bytes. */
  BYTES,
  /** A JSON array of the messages. */
  JSON_MESSAGES,
  /** A JSON array of objects, each with the number, the timestamp and the base64 of one entry. */
  ENTRIES
}
