package io.gemlog.replication.peer;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.PeerMessage.SpaceReport;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reports this server's disk and index space to its peers, and tracks which of them all are full.
 * Owned by the loop. See journal/full-disk.md.
 */
public final class FullDisks {
  /** Appends are retried for this long, in which a full server that can be replaced leaves. */
  private static final long REMOVAL_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Member self;
  private final Storage storage;
  private final Peers peers;
  private final Map<Member, Long> fullSinceNanos = new HashMap<>();
  private final Map<Member, IndexSpace> fullIndexes = new LinkedHashMap<>();
  private final MoveBackoff moveBackoff = new MoveBackoff();
  private SpaceReport latestReport = SpaceReport.AMPLE;
  private long tickNanos;

  /** A report can be lost, so it is repeated while a peer may still believe an earlier one. */
  private long repeatUntilNanos;

  FullDisks(Member self, Storage storage, Peers peers, long nowNanos) {
    this.self = self;
    this.storage = storage;
    this.peers = peers;
    repeatUntilNanos = nowNanos;
    onTick(nowNanos, /* heartbeatDue= */ false);
  }

  public boolean isFull(Member server) {
    return fullSinceNanos.containsKey(server);
  }

  /**
   * Returns the refusal of {@code write} if it would add data to a full member or witness, or null.
   */
  public @Nullable Refusal findRefusal(Write write, ShardConfiguration configuration) {
    if (fullSinceNanos.isEmpty()
        || write.operation() instanceof WriteOperation.Fence
        || write.operation() instanceof WriteOperation.Trim
        || write.operation() instanceof WriteOperation.DiscardSnapshot
        || write.operation() instanceof WriteOperation.Delete) {
      return null;
    }
    return configuration.getCopySet().stream()
        .filter(this::isFull)
        .min(Comparator.comparingLong(this::getFullSinceNanos))
        .map(member -> createRefusal(write.requestId(), member))
        .orElse(null);
  }

  /**
   * Returns whether this server has room to copy a shard. A full one must still catch up, since
   * that is how it receives the deletes that free its space.
   */
  public boolean hasRoomToCopy(ShardConfiguration configuration) {
    DiskSpace space = storage.getDiskSpace();
    if (configuration.lacksCopies()) {
      return space != DiskSpace.EXHAUSTED;
    }
    if (space == DiskSpace.AMPLE) {
      moveBackoff.recordPage(storage.getDiskHeadroomBytes());
    } else {
      moveBackoff.recordFailure(tickNanos);
    }
    return space == DiskSpace.AMPLE;
  }

  /** Returns false while the disk is low, or has lately been too small for a planned move. */
  public boolean acceptsMoves() {
    return storage.getDiskSpace() == DiskSpace.AMPLE
        && !moveBackoff.isDelayed(storage.getDiskHeadroomBytes(), tickNanos);
  }

  /** Returns whether this server or a watched peer has filled its log index. */
  public boolean isAnyIndexFull() {
    return !fullIndexes.isEmpty();
  }

  /** Returns a member or target whose log index has no more room than {@code space}, or null. */
  public @Nullable Member findFullIndex(ShardConfiguration configuration, IndexSpace space) {
    for (Map.Entry<Member, IndexSpace> full : fullIndexes.entrySet()) {
      Member server = full.getKey();
      if (full.getValue().compareTo(space) >= 0
          && (configuration.members().contains(server)
              || configuration.targets().contains(server.serverId()))) {
        return server;
      }
    }
    return null;
  }

  /** Sends the latest report, which an earlier link to {@code peer} may have lost. */
  public void sendReport(Peer peer) {
    peer.send(latestReport);
  }

  void onTick(long nowNanos, boolean heartbeatDue) {
    tickNanos = nowNanos;
    SpaceReport report = new SpaceReport(storage.getDiskSpace(), storage.getIndexSpace());
    if (!report.equals(SpaceReport.AMPLE)) {
      repeatUntilNanos = nowNanos + PeerHealth.SPACE_REPORT_LIFETIME_NANOS;
    }
    boolean reportDue =
        !report.equals(latestReport) || (heartbeatDue && nowNanos - repeatUntilNanos < 0);
    latestReport = report;
    List<Member> fullMembers = new ArrayList<>();
    fullIndexes.clear();
    applyReport(self, report, fullMembers);
    for (Peer peer : peers.getWatchedPeers()) {
      if (reportDue) {
        sendReport(peer);
      }
      applyReport(peer.getMember(), peer.getHealth().getSpaceReport(nowNanos), fullMembers);
    }
    fullSinceNanos.keySet().retainAll(fullMembers);
    fullMembers.forEach(member -> fullSinceNanos.putIfAbsent(member, nowNanos));
  }

  private void applyReport(Member server, SpaceReport report, List<Member> fullMembers) {
    if (report.space().isFull()) {
      fullMembers.add(server);
    }
    if (report.indexSpace() != IndexSpace.AMPLE) {
      fullIndexes.put(server, report.indexSpace());
    }
  }

  private Refusal createRefusal(long requestId, Member fullMember) {
    boolean mayLeave = tickNanos - getFullSinceNanos(fullMember) < REMOVAL_WAIT_NANOS;
    return new Refusal(
        requestId,
        mayLeave ? RefusalCode.UNAVAILABLE : RefusalCode.STORAGE_FULL,
        0,
        "the disk of %s is full down to disk-reserve, or lacks inodes or quota: delete or trim logs, or add space"
            .formatted(ServerInfo.formatId(fullMember.serverId())));
  }

  private long getFullSinceNanos(Member fullMember) {
    return requireNonNull(fullSinceNanos.get(fullMember));
  }
}
