package io.gemlog.http.stream.format;

import io.gemlog.client.LogSlice;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Offsets;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive entries for a reader, with their encodings. All readers at the same position of a log
 * share one page, so each encoding is computed once. Owned by the loop.
 */
public final class Page {
  /** Each reader encodes a larger page as it sends it, so that no whole copy of it exists. */
  private static final int MAX_STORED_ENCODING_BYTES = 3 << 19;

  public final ContentType contentType;
  public final LogIdentity identity;
  public final List<Entry> entries;

  /** The number of the last entry before the reader's next position. */
  public final long endEntryNumber;

  /**
   * Whether the page ends the log, or is empty because its range is, which ends a client's loop.
   */
  public final boolean upToDate;

  /** Whether the log is closed and has no entry after these. */
  public final boolean closed;

  public final long dataBytes;
  public final long heapBytes;

  private final Content.Source source;
  private final Map<BodyEncoder.Section, Content> bodies = new HashMap<>(2);
  private final Map<EventEncoding, Content> dataEvents = new EnumMap<>(EventEncoding.class);
  private byte[] textCarry = SplitText.NO_CARRY;
  private byte @Nullable [] controlEvent;
  private long controlCursor;
  private byte[] controlCarry = SplitText.NO_CARRY;
  private @Nullable BitSet jsonValueIndexes;

  public Page(
      ContentType contentType,
      LogIdentity identity,
      List<Entry> entries,
      long endEntryNumber,
      boolean upToDate,
      boolean closed) {
    this.contentType = contentType;
    this.identity = identity;
    this.entries = entries;
    this.endEntryNumber = endEntryNumber;
    this.upToDate = upToDate;
    this.closed = closed;
    long totalLength = 0;
    long roundedLength = 0;
    for (Entry entry : entries) {
      totalLength += entry.data().length;
      roundedLength += HeapSize.roundLength(entry.getCostBytes());
    }
    this.dataBytes = totalLength;
    this.heapBytes = roundedLength;
    this.source = new Content.Source(heapBytes);
  }

  public static Page ofSlice(LogSlice slice) {
    LogState state = slice.state();
    long end = slice.getCursor().entryNumber();
    boolean endsLog = end == state.lastEntryNumber();
    return new Page(
        ContentType.of(state),
        slice.getIdentity(),
        slice.entries(),
        end,
        endsLog || slice.range().getEntryCount() == 0,
        endsLog && LifecycleProperties.isClosed(state));
  }

  /**
   * Returns a page without entries after {@code entryNumber} of the log of this one, whose state is
   * {@code state}.
   */
  public Page createEmptyAt(long entryNumber, LogState state) {
    boolean endsLog = entryNumber == state.lastEntryNumber();
    return new Page(
        contentType,
        identity,
        List.of(),
        entryNumber,
        endsLog,
        endsLog && LifecycleProperties.isClosed(state));
  }

  public LogCursor getEndCursor() {
    return LogCursor.of(endEntryNumber, identity);
  }

  /** Returns the number of the first entry, or of the next if there is none. */
  public long getFirstEntryNumber() {
    return endEntryNumber - entries.size() + 1;
  }

  public Entry getEntry(long entryNumber) {
    return entries.get((int) (entryNumber - getFirstEntryNumber()));
  }

  /** Returns the part after {@code entryNumber}, which is at most {@link #endEntryNumber}. */
  public Page skipThrough(long entryNumber) {
    int count = (int) (entryNumber + 1 - getFirstEntryNumber());
    return count == 0
        ? this
        : new Page(
            contentType,
            identity,
            entries.subList(count, entries.size()),
            endEntryNumber,
            upToDate,
            closed);
  }

  /** Returns the first {@code maxEntries} entries. */
  public Page limitTo(long maxEntries) {
    return entries.size() <= maxEntries
        ? this
        : new Page(
            contentType,
            identity,
            entries.subList(0, (int) maxEntries),
            getFirstEntryNumber() + maxEntries - 1,
            /* upToDate= */ false,
            /* closed= */ false);
  }

  /** Returns this page, which has entries, for a reader that SSE has left with {@code carry}. */
  public Page prependCarry(byte[] carry) {
    Entry first = entries.getFirst();
    List<Entry> joined = new ArrayList<>(entries);
    joined.set(
        0,
        new Entry(
            first.number(), first.timestampMillis(), SplitText.joinCarry(carry, first.data())));
    return new Page(contentType, identity, joined, endEntryNumber, upToDate, closed);
  }

  boolean isJsonValue(int entryIndex) {
    if (jsonValueIndexes == null) {
      jsonValueIndexes = new BitSet(entries.size());
      for (int index = 0; index < entries.size(); index++) {
        jsonValueIndexes.set(index, JsonMessages.isValue(entries.get(index).data()));
      }
    }
    return jsonValueIndexes.get(entryIndex);
  }

  public Content encodeBody(EntryFormat format) {
    return encodeBody(BodyEncoder.Section.ofWholeBody(format));
  }

  public Content encodeBody(BodyEncoder.Section section) {
    return bodies.computeIfAbsent(
        section, _ -> createContent(() -> new BodyEncoder(this, section)));
  }

  /**
   * Returns the data event, which is empty without entries. {@code carry} is that of {@link
   * SplitText}.
   */
  public Content encodeDataEvent(Offsets offsets, EventEncoding encoding, byte[] carry) {
    if (encoding == EventEncoding.TEXT && !Arrays.equals(textCarry, carry)) {
      textCarry = carry;
      dataEvents.remove(encoding);
    }
    return dataEvents.computeIfAbsent(
        encoding,
        _ ->
            entries.isEmpty()
                ? Content.ofBytes(new byte[0])
                : createContent(
                    () ->
                        new EventEncoder(
                            this,
                            encoding,
                            carry,
                            offsets.formatOffset(
                                getEndCursor(),
                                encoding == EventEncoding.TEXT
                                    ? SplitText.advanceCarry(carry, entries)
                                    : SplitText.NO_CARRY))));
  }

  public byte[] encodeControlEvent(Offsets offsets, byte[] carry, long cursor) {
    if (controlEvent == null || controlCursor != cursor || !Arrays.equals(controlCarry, carry)) {
      controlCarry = carry;
      controlCursor = cursor;
      controlEvent =
          EventEncoder.encodeControlEvent(
              this, offsets.formatOffset(getEndCursor(), carry), cursor);
    }
    return controlEvent;
  }

  private Content createContent(Iterable<byte[]> parts) {
    return heapBytes <= MAX_STORED_ENCODING_BYTES
        ? Content.ofParts(parts.iterator())
        : Content.ofLazyParts(source, parts);
  }
}
