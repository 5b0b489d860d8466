package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.IncarnationRange;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ProcessStart;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rules for incarnations, readiness and the trust in a server's disk. */
public final class ServerRules {
  private static final Logger LOG = LoggerFactory.getLogger(ServerRules.class);
  static final int MAX_RECENT_STARTS = 8;

  private ServerRules() {}

  /** Returns whether {@code request} would take effect. */
  public static boolean isAcceptable(ClusterState state, Register request) {
    ServerInfo previous = state.getView().findServer(request.serverId());
    if (previous == null
        && request.disk().incarnation() > 0
        && state.getView().getShardCount() == 0) {
      LOG.error(
          "Refusing {}: its disk has incarnation={} from before this bootstrap",
          ServerInfo.formatId(request.serverId()),
          request.disk().incarnation());
      return false;
    }
    return request.expectedIncarnation() == (previous == null ? 0 : previous.incarnation())
        && isAnnounced(state, request);
  }

  /** Partition 0 decides where a server is, and which other partitions it has. */
  private static boolean isAnnounced(ClusterState state, Register request) {
    int partition = Partitions.getPartition(request.serverId());
    ServerInfo first = state.getView().findServer(Partitions.getServerId(request.serverId()));
    return partition == 0
        || (first != null
            && partition < first.location().partitionCount()
            && first.location().address().equals(request.location().address().withPartition(0)));
  }

  static void applyRegistration(ClusterState state, Register request) {
    // A registered server replaces its stored view.
    if (!isAcceptable(state, request) || state.getAwaitedViewIndex(request.serverId()) > 0) {
      return;
    }
    int serverId = request.serverId();
    DiskState disk = request.disk();
    ServerInfo previous = state.getView().findServer(serverId);
    // After a forced recovery, the disk may know an incarnation that the log has lost.
    long incarnation = Math.max(request.expectedIncarnation(), disk.incarnation()) + 1;
    long trustedSince = incarnation;
    List<IncarnationRange> restored = List.of();
    boolean diskReturned = false;
    if (previous != null) {
      ServerDetails known = state.getServerDetails(serverId);
      AbsentDisk returned = known.removeAbsentDisk(disk);
      boolean unchanged = returned == null && isTrusted(previous, known, disk);
      AbsentDisk replaced = unchanged ? null : AbsentDisk.of(previous, known);
      if (replaced != null) {
        known.addAbsentDisk(replaced);
      }
      if (returned != null) {
        diskReturned = true;
        restored = returned.incarnations();
        known.reportedIncarnation = returned.reportedIncarnation();
        known.reportedPosition = returned.reportedPosition();
      } else if (unchanged) {
        trustedSince = previous.trustedSinceIncarnation();
        restored = previous.restoredIncarnations();
      } else {
        known.clearDiskHistory();
      }
    }
    List<ProcessStart> starts = new ArrayList<>();
    starts.add(
        new ProcessStart(request.processId(), state.getView().getMetadata().decisionCount()));
    if (previous != null && previous.incarnation() == incarnation - 1) {
      starts.addAll(previous.recentStarts());
    }
    state.publishServer(
        new ServerInfo(
            serverId,
            request.location(),
            incarnation,
            request.processId(),
            false,
            trustedSince,
            restored,
            starts.stream().limit(MAX_RECENT_STARTS).toList(),
            previous == null ? DrainState.ACTIVE : previous.drainState()));

    ServerDetails details = state.getServerDetails(serverId);
    details.diskId = disk.diskId();
    details.cleanIncarnation = 0;
    if (disk.cleanShutdown()) {
      // The shutdown proves the disk complete only as long as it is not rolled back behind it.
      details.reportedIncarnation = disk.incarnation();
      details.reportedPosition = disk.logPosition();
      details.cleanIncarnation = disk.incarnation();
    }
    if (diskReturned) {
      LostViewRules.handleReturnedDisk(state, serverId, request.storedViewIndex());
    }
    if (Partitions.getPartition(serverId) == 0) {
      retireAbsentPartitions(state, request);
      // An earlier release's view shows a decommissioned server, which may never start, as
      // draining.
      state.getView().getServers().stream()
          .filter(server -> server.drainState() == DrainState.DRAINING)
          .forEach(server -> OperatorRules.publishDrainState(state, server.id()));
    } else {
      details.drainState = state.getServerDetails(Partitions.getServerId(serverId)).drainState;
      OperatorRules.publishDrainState(state, serverId);
    }
  }

  /** A server runs every partition that its disk has, so the others were on a replaced disk. */
  private static void retireAbsentPartitions(ClusterState state, Register request) {
    for (ServerInfo partition : state.getView().getPartitions(request.serverId())) {
      if (Partitions.getPartition(partition.id()) >= request.location().partitionCount()) {
        OperatorRules.declarePartitionLost(state, partition);
      }
    }
  }

  /** Copies of a disk share its id, and differ in the incarnations that have written to them. */
  private static boolean isTrusted(ServerInfo previous, ServerDetails details, DiskState disk) {
    return (details.diskId == null ? disk.incarnation() > 0 : details.diskId == disk.diskId())
        && !disk.damaged()
        && previous.hasDiskOf(new Member(previous.id(), disk.incarnation()))
        && previous.hasDiskOf(previous.toMember())
        && disk.incarnation() >= details.reportedIncarnation
        && disk.logPosition() >= details.reportedPosition;
  }

  /** Returns whether {@code report}, from a current incarnation, changes more than its position. */
  public static boolean isUrgent(ClusterState state, Report report) {
    return !state.isReady(report.sender())
        || report.quarantined() != state.getServerDetails(report.sender().serverId()).quarantined;
  }

  /** Returns whether {@code report}, from a current incarnation, raises its position. */
  public static boolean raisesPosition(ClusterState state, Report report) {
    return report.logPosition()
        > state.getServerDetails(report.sender().serverId()).reportedPosition;
  }

  static void applyReport(ClusterState state, Report report) {
    Member sender = report.sender();
    if (!state.isCurrent(sender)) {
      return;
    }
    ServerInfo server = state.getView().getServer(sender.serverId());
    if (!server.ready()) {
      state.publishServer(server.toReady());
    }
    ServerDetails details = state.getServerDetails(sender.serverId());
    details.reportedIncarnation = sender.incarnation();
    details.reportedPosition = Math.max(details.reportedPosition, report.logPosition());
    details.quarantined = report.quarantined();
  }
}
