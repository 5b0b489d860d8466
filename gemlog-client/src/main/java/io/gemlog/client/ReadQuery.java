package io.gemlog.client;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read of consecutive entries, in pages. The first page fixes the state and the range, and later
 * pages only fetch entries of that range, which never change. If a trim removes some of them first,
 * the read starts again.
 */
final class ReadQuery extends FutureQuery<LogSlice> {
  /** The {@code fromEntryNumber} that selects the last entries. */
  static final long FROM_END = 0;

  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** The parameters of a read, as in {@link Read}, with a limit on all pages together. */
  record Range(long fromEntryNumber, int maxEntries, int maxBytes, boolean includeProperties) {}

  private final LogName name;
  private final Range range;
  private final List<Entry> entries = new ArrayList<>();
  private @Nullable LogState state;
  private long nextEntryNumber;
  private int remainingEntries;
  private int remainingBytes;

  ReadQuery(Inbox inbox, long deadlineNanos, LogName name, Range range) {
    super(inbox, deadlineNanos);
    this.name = name;
    this.range = range;
    resetProgress();
  }

  private void resetProgress() {
    entries.clear();
    state = null;
    nextEntryNumber = range.fromEntryNumber();
    remainingEntries = range.maxEntries();
    remainingBytes = range.maxBytes();
  }

  @Override
  int getShard(int shardCount) {
    return name.getShard(shardCount);
  }

  @Override
  Message createAttempt() {
    int maxBytes = Math.min(remainingBytes, MAX_PAGE_BYTES);
    return new Read(
        id, name, nextEntryNumber, remainingEntries, maxBytes, range.includeProperties());
  }

  @Override
  void handleResult(ClientMessage result) {
    if (!(result instanceof ReadResult page)) {
      return;
    }
    LogState readState = state == null ? fixRange(page.state()) : state;
    if (!addEntries(page.entries())) {
      resetProgress();
      requestNextPage();
    } else if (remainingEntries > 0 && remainingBytes > 0) {
      requestNextPage();
    } else {
      complete(new LogSlice(readState, Collections.unmodifiableList(entries)));
    }
  }

  private LogState fixRange(LogState firstState) {
    state = firstState;
    long endEntryNumber = firstState.lastEntryNumber() + 1;
    long from = nextEntryNumber == FROM_END ? endEntryNumber - remainingEntries : nextEntryNumber;
    nextEntryNumber = Math.max(from, firstState.firstEntryNumber());
    remainingEntries =
        (int) Math.max(0, Math.min(remainingEntries, endEntryNumber - nextEntryNumber));
    return firstState;
  }

  /** Returns false if the page does not continue the range. */
  private boolean addEntries(List<Entry> page) {
    for (Entry entry : page) {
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
