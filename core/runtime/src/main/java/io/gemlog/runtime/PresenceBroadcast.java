package io.gemlog.runtime;

import io.gemlog.protocol.presence.PresenceFrame;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.protocol.presence.PresenceTable;
import io.gemlog.protocol.presence.PresenceTable.Cursor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Sends the changes of one {@link PresenceTable} to its watchers, in rounds. A change after a quiet
 * period starts a round at once, and later ones merge until the next. A primary's watchers are
 * clients, and a gateway's are tabs. Owned by the loop. See journal/presence.md.
 *
 * @param <T> the encoding of a frame, which the watchers with equal cursors share
 */
public final class PresenceBroadcast<T> extends FairTask {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Many times the cost of a write to a socket, so that a room takes little of the loop. */
  private static final long INTERVAL_NANOS_PER_WATCHER = TimeUnit.MICROSECONDS.toNanos(150);

  /**
   * Limits a room to 50 MB/s, whether its values are large or all of its watchers need a listing.
   */
  private static final long INTERVAL_NANOS_PER_BYTE = 20;

  private static final long MAX_TRANSFER_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_CACHED_PAGES = 32;

  /** Receives frames. Either method may remove any watcher. */
  public interface Watcher<T> {
    /** After false, the watcher must call {@link #resumeWatcher} once it can take a frame. */
    boolean acceptsFrame();

    void sendFrame(T frame);
  }

  private record EncodedPage<T>(T frame, int costBytes, Cursor next) {}

  private final EventLoop loop;
  private final Function<PresenceFrame, T> encoder;
  private final PresenceTable table = new PresenceTable();
  private final Map<Watcher<T>, Cursor> cursors = new LinkedHashMap<>(2);

  // The current round.
  private Map<Cursor, EncodedPage<T>> pages = Map.of();
  private Iterator<Watcher<T>> recipients = Collections.emptyIterator();
  private long roundVersion;
  private long roundBytes;

  private boolean inRound;
  private boolean roundRequested;
  private long nextRoundNanos;

  public PresenceBroadcast(EventLoop loop, Function<PresenceFrame, T> encoder) {
    super(loop);
    this.loop = loop;
    this.encoder = encoder;
  }

  /** Only {@link #putState} may change it. */
  public PresenceTable getTable() {
    return table;
  }

  public void putState(PresenceState state) {
    table.putState(state);
    requestRound();
  }

  /** The watcher gets a listing, and then every change. */
  public void addWatcher(Watcher<T> watcher) {
    cursors.put(watcher, Cursor.START);
    requestRound();
  }

  public void removeWatcher(Watcher<T> watcher) {
    cursors.remove(watcher);
  }

  public void resumeWatcher(Watcher<T> watcher) {
    Cursor cursor = cursors.get(watcher);
    if (cursor != null && cursor.version() < table.getVersion()) {
      requestRound();
    }
  }

  private void requestRound() {
    if (!roundRequested) {
      roundRequested = true;
      if (!inRound) {
        scheduleRound();
      }
    }
  }

  private void scheduleRound() {
    long delayNanos = nextRoundNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::requestSteps);
    } else {
      requestSteps();
    }
  }

  @Override
  protected boolean runStep() {
    if (!inRound) {
      startRound();
    }
    if (recipients.hasNext()) {
      sendPages(recipients.next());
    }
    if (!recipients.hasNext()) {
      endRound();
    }
    return inRound;
  }

  private void startRound() {
    inRound = true;
    roundRequested = false;
    roundVersion = table.getVersion();
    roundBytes = 0;
    List<Watcher<T>> watchers = new ArrayList<>(cursors.keySet());
    recipients = watchers.iterator();
    pages = new HashMap<>(2);
  }

  private void sendPages(Watcher<T> watcher) {
    for (Cursor cursor = cursors.get(watcher);
        cursor != null && cursor.version() < roundVersion && watcher.acceptsFrame();
        cursor = cursors.get(watcher)) {
      EncodedPage<T> page = getPage(cursor);
      cursors.replace(watcher, page.next);
      roundBytes += page.costBytes;
      watcher.sendFrame(page.frame);
      if (cursor.listingVersion() > 0 && page.next.listingVersion() == 0) {
        // This round's cached changes may be older than the states of the listing.
        resumeWatcher(watcher);
        return;
      }
    }
  }

  private EncodedPage<T> getPage(Cursor cursor) {
    EncodedPage<T> page = pages.get(cursor);
    if (page == null) {
      PresenceTable.Page read = table.readPage(cursor, roundVersion);
      page =
          new EncodedPage<>(encoder.apply(read.frame()), read.frame().getCostBytes(), read.next());
      if (pages.size() == MAX_CACHED_PAGES) {
        pages.clear();
      }
      pages.put(cursor, page);
    }
    return page;
  }

  private void endRound() {
    inRound = false;
    pages = Map.of();
    recipients = Collections.emptyIterator();
    table.forgetRemovals(roundVersion);
    long intervalNanos =
        Math.max(
            MIN_INTERVAL_NANOS,
            Math.max(
                Math.min(MAX_INTERVAL_NANOS, cursors.size() * INTERVAL_NANOS_PER_WATCHER),
                Math.min(MAX_TRANSFER_INTERVAL_NANOS, roundBytes * INTERVAL_NANOS_PER_BYTE)));
    nextRoundNanos = loop.getNanoTime() + intervalNanos;
    if (roundRequested) {
      loop.schedule(intervalNanos, this::requestSteps);
    }
  }
}
