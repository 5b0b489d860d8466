package io.gemlog.protocol.presence;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The latest state of each connection in one log, in the order of their changes. A watcher needs
 * only a {@link Cursor}, however far it is behind, and skips every value that was replaced
 * meanwhile. Owned by one loop.
 */
public final class PresenceTable {
  /** A frame ends with the state at which it reaches this size. */
  public static final int FRAME_BYTES = 16 << 10;

  /** The removals that are retained for slow watchers, besides one for each current state. */
  private static final int SPARE_REMOVAL_COUNT = 4;

  /**
   * What a watcher has received.
   *
   * @param version of the last change, or during a listing of the last listed connection's first
   * @param listingVersion during a listing, the table's version at its start, and otherwise 0
   */
  public record Cursor(long version, long listingVersion) {
    public static final Cursor START = new Cursor(-1, 0);
  }

  /** A frame, and the cursor of a watcher that has received it. */
  public record Page(PresenceFrame frame, Cursor next) {}

  /** The versions of the latest change of a connection, and of its first that is remembered. */
  private record Versions(long latest, long first) {}

  private final NavigableMap<Long, PresenceState> statesByVersion = new TreeMap<>();

  /** The order of a listing, in which a change does not move a state. */
  private final NavigableMap<Long, PresenceState> statesByFirstVersion = new TreeMap<>();

  private final Map<Long, Versions> versionsById = new HashMap<>();
  private final NavigableSet<Long> removalVersions = new TreeSet<>();
  private long version;
  private long forgottenVersion;
  private long readVersion;
  private long heapBytes;

  public long getVersion() {
    return version;
  }

  public int getStateCount() {
    return versionsById.size() - removalVersions.size();
  }

  /** Returns the sum of {@link PresenceState#getHeapBytes}. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the state of a connection that has a value. */
  public @Nullable PresenceState findState(long connectionId) {
    Versions versions = versionsById.get(connectionId);
    PresenceState state = versions == null ? null : statesByVersion.get(versions.latest);
    return state == null || state.value() == null ? null : state;
  }

  /** Returns by how much {@link #putState} would change {@link #getHeapBytes}. */
  public int getGrowthBytes(PresenceState state) {
    PresenceState previous = findState(state.connectionId());
    return state.getHeapBytes() - (previous == null ? 0 : previous.getHeapBytes());
  }

  /**
   * Sets or removes the state of one connection. One that nobody can have read leaves no removal,
   * so quick joins and leaves take no memory.
   */
  public void putState(PresenceState state) {
    heapBytes += getGrowthBytes(state);
    version++;
    Versions previous = versionsById.remove(state.connectionId());
    if (previous != null) {
      statesByVersion.remove(previous.latest);
      removalVersions.remove(previous.latest);
    }
    long firstVersion = previous == null ? version : previous.first;
    if (state.value() == null && firstVersion > readVersion) {
      statesByFirstVersion.remove(firstVersion);
      return;
    }
    versionsById.put(state.connectionId(), new Versions(version, firstVersion));
    statesByVersion.put(version, state);
    statesByFirstVersion.put(firstVersion, state);
    if (state.value() == null) {
      removalVersions.add(version);
    }
  }

  /**
   * Forgets the excess of the removals through {@code maxVersion}. A watcher that lacks one gets a
   * listing instead.
   */
  public void forgetRemovals(long maxVersion) {
    while (removalVersions.size() > getStateCount() + SPARE_REMOVAL_COUNT
        && removalVersions.first() <= maxVersion) {
      forgottenVersion = removalVersions.first();
      removalVersions.remove(forgottenVersion);
      PresenceState removal = statesByVersion.remove(forgottenVersion);
      Versions versions = removal == null ? null : versionsById.remove(removal.connectionId());
      if (versions != null) {
        statesByFirstVersion.remove(versions.first);
      }
    }
  }

  /**
   * Returns the next changes after {@code cursor}, through {@code maxVersion} at most. A listing
   * has the current state of each connection that had one at its start, which may be of a later
   * version.
   */
  public Page readPage(Cursor cursor, long maxVersion) {
    readVersion = Math.max(readVersion, maxVersion);
    boolean startsListing =
        cursor.equals(Cursor.START)
            || Math.max(cursor.version, cursor.listingVersion) < forgottenVersion;
    boolean listing = startsListing || cursor.listingVersion > 0;
    long listingVersion = startsListing ? maxVersion : cursor.listingVersion;
    long afterVersion = startsListing ? 0 : cursor.version;
    List<PresenceState> states = new ArrayList<>();
    long endVersion = listing ? listingVersion : maxVersion;
    var source = listing ? statesByFirstVersion : statesByVersion;
    int bytes = 0;
    for (var entry : source.subMap(afterVersion, false, endVersion, true).entrySet()) {
      states.add(entry.getValue());
      bytes += entry.getValue().getCostBytes();
      if (bytes >= FRAME_BYTES) {
        endVersion = entry.getKey();
        break;
      }
    }
    boolean endsListing = listing && endVersion >= listingVersion;
    return new Page(
        new PresenceFrame(startsListing, endsListing, states),
        new Cursor(endVersion, endsListing ? 0 : listingVersion));
  }
}
