package io.gemlog.replication.witness;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.storage.RecordLog;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The segments on one server, by shard. Owned by the loop. */
public final class Segments {
  private final Storage storage;
  private final int pageBytes;
  private final Map<Integer, List<Segment>> segmentsByShard = new TreeMap<>();

  public Segments(Storage storage, int pageBytes) {
    this.pageBytes = pageBytes;
    this.storage = storage;
    storage.getShards().stream()
        .filter(key -> key >= Segment.getScratchKey(0))
        .forEach(storage::dropShard);
    Segment.loadAll(storage).forEach(this::addSegment);
  }

  private void addSegment(Segment segment) {
    segmentsByShard.computeIfAbsent(segment.getShard(), _ -> new ArrayList<>()).add(segment);
  }

  public Set<Integer> getShards() {
    return segmentsByShard.keySet();
  }

  /** Returns the segments of {@code shard} in the order of their slots, which is oldest first. */
  private List<Segment> getSegments(int shard) {
    return segmentsByShard.getOrDefault(shard, List.of());
  }

  public List<SegmentRange> getRanges(int shard) {
    return getSegments(shard).stream().map(Segment::getRange).toList();
  }

  /**
   * Reads a page of the records after {@code afterSequence}, unless the slot of {@code range} holds
   * another segment by now.
   */
  public void readRecords(
      int shard, SegmentRange range, long afterSequence, SegmentCallback callback) {
    getSegments(shard).stream()
        .filter(segment -> segment.getRange().extendsRange(range))
        .findAny()
        .ifPresentOrElse(
            segment -> segment.readRecords(afterSequence, pageBytes, callback),
            callback::onUnreadable);
  }

  /**
   * Returns whether a damaged chunk may hold a record that {@code replica} has not committed, and
   * that no recovery has abandoned.
   */
  public boolean hasDamageAfter(ShardConfiguration configuration, RecordLog replica) {
    for (Segment segment : getSegments(configuration.shard())) {
      if (segment.hasDamageAfter(replica.getCommitPosition())
          && configuration.recoveries().admitsPosition(segment.getRange().commit())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a segment's tail is at or above every commit while {@code witness} is one. */
  public boolean boundsCommits(int shard, Witness witness) {
    return getSegments(shard).stream()
        .anyMatch(
            segment ->
                segment.getWitnessVersion() == witness.sinceVersion() && segment.boundsCommits());
  }

  /** Records that a primary has stored the appointment, if that has a segment. */
  public void markAppointmentStored(int shard, long witnessVersion) {
    List<Segment> segments = getSegments(shard);
    if (!segments.isEmpty() && segments.getLast().getWitnessVersion() == witnessVersion) {
      segments.getLast().markAppointmentStored();
    }
  }

  public boolean isAppointmentStored(int shard, long witnessVersion) {
    return getSegments(shard).stream()
        .anyMatch(
            segment ->
                segment.getWitnessVersion() == witnessVersion && segment.isAppointmentStored());
  }

  /**
   * Returns the segment that {@code stream} continues, or a new one. It returns null if no slot is
   * left, and the primary then replaces this witness.
   */
  public @Nullable Segment openSegment(StartStream stream) {
    List<Segment> segments = getSegments(stream.shard());
    int slot = 1;
    if (!segments.isEmpty()) {
      Segment newest = segments.getLast();
      if (newest.getWitnessVersion() == stream.witnessVersion()
          && !newest.isClosed()
          && newest.reachesPosition(stream.commitPosition())) {
        return newest;
      }
      newest.close();
      slot = newest.getSlot() + 1;
    }
    if (slot > Segment.MAX_SLOT) {
      return null;
    }
    Segment segment = Segment.create(storage, slot, stream);
    if (isAppointmentStored(stream.shard(), stream.witnessVersion())) {
      segment.markAppointmentStored();
    }
    if (!segments.isEmpty() && isEmptyAt(segments.getLast().getRange(), stream.commitPosition())) {
      storage.dropShard(segments.removeLast().getKey());
    }
    addSegment(segment);
    return segment;
  }

  /** Such a segment proves nothing that a new one at {@code start} does not. */
  private static boolean isEmptyAt(SegmentRange range, Position start) {
    return range.start().equals(start) && range.tail().equals(start);
  }

  /** Releases the memory of the segments of all appointments but {@code witnessVersion}. */
  public void closeFormerSegments(int shard, long witnessVersion) {
    getSegments(shard).stream()
        .filter(segment -> segment.getWitnessVersion() != witnessVersion)
        .forEach(Segment::close);
  }

  public void dropSegments(int shard) {
    getSegments(shard).forEach(segment -> storage.dropShard(segment.getKey()));
    segmentsByShard.remove(shard);
  }
}
