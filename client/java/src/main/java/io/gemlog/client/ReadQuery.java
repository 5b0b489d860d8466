package io.gemlog.client;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.protocol.message.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of consecutive entries, in pages. The first page fixes the state and the range, and later
 * pages only fetch entries of that range, which never change. If a trim removes some of them first,
 * the read starts again.
 *
 * <p>A second query fetches the second half of a long range meanwhile, so that the server encodes
 * one page while the client decodes another. If that query fails, this one goes on by itself.
 */
final class ReadQuery extends FutureQuery<LogSlice> {
  private static final int MAX_PAGE_BYTES = 4 << 20;
  private static final int MIN_SPLIT_BYTES = 4 << 20;

  /**
   * The parameters of a read, as in {@link Read}, with a limit on all pages together.
   *
   * @param propertyKeys null to include no property
   */
  record Range(
      ReadRange bounds,
      int maxEntries,
      int maxBytes,
      @Nullable List<String> propertyKeys,
      boolean keepsTtl) {}

  private final ClientEngine engine;
  private final LogName name;
  private final Range range;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable LogState state;
  private EntryRange selected = new EntryRange(1, 0);
  private long branchId;
  private long nextEntryNumber;
  private int remainingEntries;
  private int remainingBytes;
  private boolean splittable = true;
  private @Nullable ReadQuery secondHalf;

  ReadQuery(ClientEngine engine, long deadlineNanos, LogName name, Range range) {
    super(engine.inbox, deadlineNanos);
    this.engine = engine;
    this.name = name;
    this.range = range;
    resetProgress();
  }

  private void resetProgress() {
    entries.clear();
    state = null;
    secondHalf = null;
    remainingEntries = range.maxEntries();
    remainingBytes = range.maxBytes();
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  Message createAttempt() {
    if (isAtSecondHalf()) {
      secondHalf = null; // The connection was lost during the wait for it.
    }
    int maxEntries =
        secondHalf == null
            ? remainingEntries
            : (int) (secondHalf.range.bounds().fromEntryNumber() - nextEntryNumber);
    int maxBytes = Math.min(remainingBytes, MAX_PAGE_BYTES);
    List<String> keys = state == null ? range.propertyKeys() : null;
    return new Read(
        id,
        name,
        state == null ? range.bounds() : ReadRange.ALL.withFrom(nextEntryNumber),
        maxEntries,
        maxBytes,
        keys != null,
        keys == null || keys.equals(LogStart.ALL_KEYS) ? List.of() : keys,
        range.keepsTtl());
  }

  @Override
  void handleResult(ClientMessage result) {
    if (result instanceof SealedReadResult sealed) {
      handleSealedPage(sealed);
    }
    if (!(result instanceof ReadResult page)) {
      return;
    }
    long firstRetained = page.state().firstEntryNumber();
    if (state == null
        && range.bounds().hasTimeBound()
        && page.range().firstEntryNumber() < firstRetained) {
      fail(
          new TrimmedException(
              "the requested time precedes the retained entries of log=%s: firstEntryNumber=%d"
                  .formatted(name, firstRetained),
              firstRetained));
      return;
    }
    branchId = page.mark().branchId();
    LogState readState = state == null ? fixRange(page) : state;
    if (!addEntries(page.entries())) {
      resetProgress();
      requestNextPage();
    } else {
      continueRead(readState);
    }
  }

  private void handleSealedPage(SealedReadResult sealed) {
    if (state == null) {
      ReadResult page = sealed.surviving();
      LogSlice slice =
          new LogSlice(selectState(page), page.entries(), page.mark().branchId(), page.range());
      fail(new IncompleteLogException(sealed.message(), slice));
    } else {
      resetProgress();
      requestNextPage();
    }
  }

  private void continueRead(LogState readState) {
    ReadQuery half = secondHalf;
    if (remainingEntries == 0 || remainingBytes <= 0) {
      complete(new LogSlice(readState, Collections.unmodifiableList(entries), branchId, selected));
    } else if (half != null && isAtSecondHalf()) {
      // Deferred, because a failure may be reported while the queue is being traversed.
      half.future.whenCompleteAsync(
          (slice, failure) -> {
            if (half.equals(secondHalf) && queue != null) {
              secondHalf = null;
              addEntries(failure == null ? slice.entries() : List.of());
              continueRead(readState);
            }
          },
          engine.loop);
    } else {
      splitIfLong();
      requestNextPage();
    }
  }

  private boolean isAtSecondHalf() {
    return secondHalf != null && nextEntryNumber == secondHalf.range.bounds().fromEntryNumber();
  }

  /** Estimates the size of the range from the first page, and splits one that fits the result. */
  private void splitIfLong() {
    if (!splittable) {
      return;
    }
    splittable = false;
    long expectedBytes = Entry.getCostBytes(entries) * remainingEntries / entries.size();
    if (expectedBytes >= MIN_SPLIT_BYTES
        && expectedBytes <= remainingBytes
        && remainingEntries > 1) {
      int count = remainingEntries / 2;
      long from = nextEntryNumber + remainingEntries - count;
      Range halfRange =
          new Range(
              ReadRange.ALL.withFrom(from), count, remainingBytes / 2, null, range.keepsTtl());
      secondHalf = new ReadQuery(engine, deadlineNanos, name, halfRange);
      secondHalf.splittable = false;
      engine.inbox.submitRequest(secondHalf);
    }
  }

  /** An application does not get the property of {@link LogStart} unasked. A backup does. */
  private LogState selectState(ReadResult page) {
    return List.of().equals(range.propertyKeys()) && !range.keepsTtl()
        ? page.state().withProperties(LogStart.omitKey(page.state().properties()))
        : page.state();
  }

  private LogState fixRange(ReadResult firstPage) {
    state = selectState(firstPage);
    selected = firstPage.range();
    nextEntryNumber = selected.firstEntryNumber();
    remainingEntries = (int) Math.min(remainingEntries, selected.getEntryCount());
    return state;
  }

  /** Returns false if the page does not continue the range. */
  private boolean addEntries(List<Entry> page) {
    for (Entry entry : page) {
      if (remainingBytes <= 0) {
        break;
      }
      if (entry.number() != nextEntryNumber) {
        return false;
      }
      entries.add(entry);
      nextEntryNumber++;
      remainingEntries--;
      remainingBytes -= entry.getCostBytes();
    }
    return !page.isEmpty() || remainingEntries == 0;
  }
}
