package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The member that orders a shard's writes, commits them and answers its reads, for one epoch. */
public final class Primary implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(Primary.class);

  /**
   * After a cold recovery, the other restarted members get this long to join before writes resume.
   */
  private static final long REJOIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MAX_START_LISTENERS = 1 << 16;

  /** A backlog commits in this many iterations of the loop, unless that makes the slices small. */
  private static final int BACKLOG_SLICE_COUNT = 8;

  private static final int MIN_SLICE_RECORDS = 32;

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final long epoch;
  private final long epochStartSequence;
  private final long soleWritesAllowedNanos;
  private final ReplicaSet replicaSet;
  private final MembershipPolicy policy;
  private final ReadQueue reads;
  private final HeldWrites heldWrites;

  /** Null until the first record of the epoch has committed, and with it every inherited record. */
  private @Nullable WriteQueue writes;

  /** What waits for this primary to serve, for at most one tick. */
  private final List<Runnable> startListeners = new ArrayList<>(0);

  /** The end of the current slice while a backlog commits, and otherwise unlimited. */
  private long commitLimit = Long.MAX_VALUE;

  private long reportedSequence;
  private boolean waitingForLease;
  private boolean closed;

  Primary(ReplicationContext context, Replica replica, boolean afterColdRecovery) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.epoch = replica.getConfiguration().epoch();
    this.soleWritesAllowedNanos =
        afterColdRecovery ? context.loop().getNanoTime() + REJOIN_WAIT_NANOS : 0;
    if (isSealed()) {
      this.epochStartSequence = sealStorage(replica.getConfiguration().recovery());
    } else {
      checkInheritedTail(replica.getConfiguration().recovery().tail());
      this.epochStartSequence = storage.getLastSequence() + 1;
      storage.appendRecord(new ShardRecord(epoch, epochStartSequence, null, Change.NONE));
    }
    this.reportedSequence = epochStartSequence;
    this.replicaSet = new ReplicaSet(context, replica, this::onProgress);
    this.policy = new MembershipPolicy(context, replica, replicaSet, epochStartSequence);
    this.reads = new ReadQueue(context.reads(), replicaSet);
    this.heldWrites = new HeldWrites(context);
    startReadLeaseWait();
    advanceCommit();
  }

  /**
   * A salvage reopens a shard by a status, and the replica may since have been dropped under an
   * older view. After the restart its tail is below the floor, so the status asks for a salvage.
   */
  private void checkInheritedTail(Position inheritedTail) {
    Position tail = storage.getPosition(storage.getLastSequence());
    if (tail.compareTo(inheritedTail) < 0) {
      throw new NodeFailureException(
          "shard=%d was reopened at %s, but this replica ends at %s: restart, and salvage it again"
              .formatted(replica.getShard(), inheritedTail, tail));
    }
  }

  /** The previous primary may still answer reads on a confirmation that this server gave it. */
  private void startReadLeaseWait() {
    long leaseNanos = context.settings().readLeaseNanos();
    waitingForLease = leaseNanos > 0;
    if (waitingForLease) {
      context
          .loop()
          .schedule(
              leaseNanos,
              () -> {
                waitingForLease = false;
                if (!closed) {
                  advanceCommit();
                }
              });
    }
  }

  /** Returns whether this is still the primary, and its storage shows everything ever committed. */
  public boolean isServing() {
    return writes != null;
  }

  /**
   * Runs {@code listener} when this primary begins to serve, or stops, or at its next tick. Returns
   * false instead if too many listeners wait.
   */
  boolean tryAddStartListener(Runnable listener) {
    return startListeners.size() < MAX_START_LISTENERS && startListeners.add(listener);
  }

  private void runStartListeners() {
    startListeners.forEach(Runnable::run);
    startListeners.clear();
  }

  /** Returns the committed state, which may be read while {@link #isServing}. */
  public ShardStorage getStorage() {
    return storage;
  }

  /**
   * Processes a valid {@code write} while {@link #isServing}, and answers on {@code connection}.
   */
  public void submitWrite(long clientId, Write write, Connection connection) {
    Refusal refusal = findRefusal(write.requestId());
    if (refusal == null) {
      requireNonNull(writes).submitWrite(clientId, write, connection);
    } else {
      connection.send(refusal);
    }
  }

  /** Keeps a valid {@code write} until this primary, which is not yet serving, can process it. */
  void holdWrite(long clientId, Write write, Connection connection) {
    heldWrites.addWrite(clientId, write, connection);
  }

  private @Nullable Refusal findRefusal(long requestId) {
    if (isSealed()) {
      return new Refusal(
          requestId,
          RefusalCode.SEALED,
          0,
          "shard=" + replica.getShard() + " was salvaged and is closed to writes");
    }
    int memberCount = replica.getMemberCount();
    int minReplicas = context.settings().minReplicas();
    if (memberCount < minReplicas) {
      return new Refusal(
          requestId,
          RefusalCode.UNAVAILABLE,
          0,
          "memberCount=" + memberCount + " is below min-replicas=" + minReplicas);
    }
    if (memberCount == 1 && context.loop().getNanoTime() < soleWritesAllowedNanos) {
      return new Refusal(
          requestId,
          RefusalCode.UNAVAILABLE,
          0,
          "shard=" + replica.getShard() + " is waiting for restarted replicas");
    }
    return null;
  }

  /** Calls {@code read} back once it is certain that no other primary had taken over before now. */
  public void confirmRead(ReadCallback read) {
    context.metrics().add(Metric.READS_TOTAL, 1);
    context.admission().hotShards.recordRequest(replica.getShard());
    reads.addRead(read);
  }

  /**
   * Notes a read of a log in the committed {@code state}, while {@link #isServing}. Returns true if
   * the log has expired, in which case the read must be repeated after the deletion has committed.
   */
  public boolean expireIfDue(LogName name, LogState state, boolean resetTtl) {
    return LogExpiry.canExpire(state)
        && !isSealed()
        && requireNonNull(writes).expireIfDue(name, resetTtl);
  }

  /** Proposes a backup as the primary, unless the shard is in the middle of another change. */
  void handOff() {
    policy.handOffToBackup();
  }

  /** Returns the number of records committed since the last call. */
  long takeRecordCount() {
    long count = Math.max(0, storage.getCommitSequence() - reportedSequence);
    reportedSequence += count;
    return count;
  }

  /**
   * Moves the commit point to the sealed position, with the logs as they are, and returns its
   * sequence.
   */
  private long sealStorage(RecoveryPoint recovery) {
    Position position = recovery.getServingPosition(replica.getHistory().getCommitPosition());
    if (storage.getCommitSequence() < position.sequence()) {
      if (recovery.isExtendedBy(position)) {
        LOGGER.debug("Sealing shard={} from a replica whose status was stale", replica.getShard());
      }

      if (storage.getTransfer() != null) {
        LOGGER.debug("Sealing shard={} in the middle of a transfer", replica.getShard());
      }
      storage.beginTransfer(new ShardSnapshot(position, storage.getSessions().encode()));
      storage.addTransferPage(new ChangePage(List.of(), /* last= */ true));
    }
    return position.sequence();
  }

  private boolean isSealed() {
    return replica.getConfiguration().isSealed();
  }

  private ShardRecord replicateRecord(@Nullable Receipt receipt, Change change) {
    ShardRecord record = new ShardRecord(epoch, storage.getLastSequence() + 1, receipt, change);
    storage.appendRecord(record);
    replicaSet.sendRecord(record);
    return record;
  }

  private void onProgress() {
    advanceCommit();
    reads.requestProgress();
  }

  private void advanceCommit() {

    long target =
        isSealed()
            ? Math.min(storage.getDurableSequence(), storage.getCommitSequence())
            : Math.min(replicaSet.getReplicatedSequence(), commitLimit);
    // An inherited record could still lose a cold recovery to a tail of an intermediate epoch.
    if (target < epochStartSequence || waitingForLease) {
      return;
    }
    // In a short loop of their own, the cache misses of the records overlap.
    for (long sequence = storage.getCommitSequence() + 1; sequence <= target; sequence++) {
      if (storage.getRecord(sequence).change() instanceof LogChange change) {
        context.metrics().recordCommit(change);
      }
    }
    while (storage.getCommitSequence() < target) {
      if (storage.commitNextRecord().change() instanceof LogChange change) {
        context.listener().onCommit(replica.getShard(), change);
      }
    }
    if (writes == null) {
      writes = new WriteQueue(context, replica, this::replicateRecord);
      heldWrites.submitWrites(this);
      runStartListeners();
    }
    writes.sendCommittedResponses();
  }

  @Override
  public void evaluateMembership() {
    policy.evaluateMembership();
  }

  @Override
  public void onTick(long nowNanos) {
    replicaSet.onTick();
    heldWrites.onTick();
    runStartListeners();
    if (writes != null) {
      writes.onTick();
    }
    if (writes != null && !isSealed()) {
      writes.expireSessions(nowNanos);
      writes.expireLogs(nowNanos);
    }
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    switch (message) {
      case Acknowledge acknowledge -> {
        replicaSet.onAcknowledge(sender, acknowledge);
        advanceCommit();
        if (replicaSet.hasLearners()) {
          policy.evaluateMembership();
        }
      }
      case RequestStream _ -> policy.onStreamRequested(sender);
      default -> {}
    }
  }

  @Override
  public void onConnected(Peer peer) {
    replicaSet.onConnected(peer);
  }

  @Override
  public void onDurable() {
    replicaSet.onDurable();
    advanceCommit();
  }

  @Override
  public void onReconfigured() {
    replicaSet.onReconfigured();
    if (isServing() && commitLimit == Long.MAX_VALUE) {
      long backlog = storage.getLastSequence() - storage.getCommitSequence();
      commitSlice(
          Math.max(backlog / BACKLOG_SLICE_COUNT, MIN_SLICE_RECORDS), storage.getLastSequence());
    } else {
      onProgress();
    }
  }

  /**
   * The removal of a backup releases the backlogs of many shards at once. In slices, the oldest
   * writes of all are answered first, and clients and new primaries need not wait for the rest.
   */
  private void commitSlice(long sliceRecords, long endSequence) {
    long sliceEnd =
        (commitLimit == Long.MAX_VALUE ? storage.getCommitSequence() : commitLimit) + sliceRecords;
    commitLimit = sliceEnd < endSequence ? sliceEnd : Long.MAX_VALUE;
    onProgress();
    if (sliceEnd < endSequence) {
      context
          .loop()
          .schedule(
              0,
              () -> {
                if (!closed) {
                  commitSlice(sliceRecords, endSequence);
                }
              });
    }
  }

  @Override
  public void close() {
    closed = true;
    replicaSet.close();
    if (writes != null) {
      writes.interruptWrites();
      writes = null;
    }
    heldWrites.refuseWrites();
    reads.abortReads();
    runStartListeners();
    context.listener().onPrimaryStopped(replica.getShard());
  }
}
