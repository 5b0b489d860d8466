package io.gemlog.replication;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.replication.control.FloorRecorder;
import io.gemlog.replication.control.ProposalSender;
import io.gemlog.replication.control.SalvageFile;
import io.gemlog.replication.control.ViewLog;
import io.gemlog.replication.peer.FailureDetector;
import io.gemlog.replication.peer.Peers;
import io.gemlog.replication.transfer.HandoffAdmission;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.replication.transfer.TransferClient;
import io.gemlog.replication.witness.Segments;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.Storage;

/** What the replicas of one server share. All of it belongs to the server's event loop. */
public record ReplicationContext(
    EventLoop loop,
    ReplicationSettings settings,
    Member self,
    ClusterView view,
    Storage storage,
    Segments segments,
    SalvageFile salvages,
    ViewLog viewLog,
    ControllerLink controllers,
    Peers peers,
    FailureDetector detector,
    ProposalSender proposals,
    FloorRecorder floors,
    ReadConfirmer reads,
    StreamBuffers streamBuffers,
    ReplicaTicker ticker,
    EvaluationQueue evaluations,
    SharingServers sharingServers,
    ShardLoads loads,
    GracefulShutdown gracefulShutdown,
    Throttle throttle,
    HandoffAdmission handoffs,
    TransferClient transfers,
    ServerMetrics metrics,
    PrimaryListener.Factory listeners) {}
