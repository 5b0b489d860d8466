package io.gemlog.http.stream.format;

/** How the data events of one response present entries. */
public enum EventEncoding {
  TEXT(EntryFormat.BYTES),
  BASE64(EntryFormat.BYTES),
  JSON_MESSAGES(EntryFormat.JSON_MESSAGES),
  ENTRIES(EntryFormat.ENTRIES);

  final EntryFormat format;

  EventEncoding(EntryFormat format) {
    this.format = format;
  }

  public static EventEncoding of(EntryFormat format, ContentType contentType) {
    return switch (format) {
      case BYTES -> contentType.isText() ? TEXT : BASE64;
      case JSON_MESSAGES -> JSON_MESSAGES;
      case ENTRIES -> ENTRIES;
    };
  }
}
