package io.gemlog.http.stream;

import io.gemlog.http.transport.Offsets;
import io.gemlog.protocol.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries for a reader, with their encodings. All readers at the same position of a log
 * share one page, so each encoding is computed once. Owned by the loop.
 */
final class Page {
  final ContentType contentType;
  final List<Entry> entries;

  /** The number of the last entry before the reader's next position. */
  final long endEntryNumber;

  final boolean upToDate;

  /** Whether the log is closed and has no entry after these. */
  final boolean closed;

  private @Nullable EntryFormat bodyFormat;
  private byte[] body = new byte[0];
  private @Nullable EntryFormat eventsFormat;
  private long eventsCursor;
  private byte[] events = body;

  Page(
      ContentType contentType,
      List<Entry> entries,
      long endEntryNumber,
      boolean upToDate,
      boolean closed) {
    this.contentType = contentType;
    this.entries = entries;
    this.endEntryNumber = endEntryNumber;
    this.upToDate = upToDate;
    this.closed = closed;
  }

  /** Returns the number of the first entry, or of the next if there is none. */
  long getFirstEntryNumber() {
    return endEntryNumber - entries.size() + 1;
  }

  /** Returns the part after {@code entryNumber}, which is below {@link #endEntryNumber}. */
  Page skipThrough(long entryNumber) {
    int count = (int) (entryNumber + 1 - getFirstEntryNumber());
    return count == 0
        ? this
        : new Page(
            contentType, entries.subList(count, entries.size()), endEntryNumber, upToDate, closed);
  }

  byte[] encodeBody(EntryFormat format) {
    if (bodyFormat != format) {
      bodyFormat = format;
      body = format.encodeEntries(entries);
    }
    return body;
  }

  byte[] encodeEvents(Offsets offsets, EntryFormat format, long cursor) {
    if (eventsFormat != format || eventsCursor != cursor) {
      eventsFormat = format;
      eventsCursor = cursor;
      events = EventEncoder.encodeEvents(offsets, this, format, cursor);
    }
    return events;
  }
}
