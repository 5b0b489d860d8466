package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.AcceptHandoff;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.peer.FullDisks;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.recovery.SalvageMerge;
import io.gemlog.storage.ShardStorage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The member that orders a shard's records, commits them and confirms its reads, for one epoch. Its
 * {@link PrimaryListener} decides what the records are, and serves the clients.
 */
public final class Primary implements ReplicaRole {
  /** The states, in their order. A primary may skip any but the first. */
  public enum State {
    /** The first record of the epoch has not committed, nor have the inherited records. */
    STARTING,
    /**
     * Too few copies keep those records from committing. All but the undecided logs are current.
     */
    READ_ONLY,
    /** The storage shows everything ever committed. */
    SERVING,
    STOPPED
  }

  /**
   * After a recovery, other restarted servers get this long to join before writes with one copy.
   */
  private static final long REJOIN_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Spans several ticks and heartbeats at any setting. */
  private static final long STALL_NANOS = 4 * ReplicationSettings.TICK_NANOS;

  /** A backlog commits in this many iterations of the loop, unless that makes the slices small. */
  private static final int BACKLOG_SLICE_COUNT = 8;

  private static final int MIN_SLICE_RECORDS = 32;

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final long epoch;
  private final Position inheritedTail;
  private final long epochStartSequence;
  private final long soleWritesAllowedNanos;
  private final ReplicaSet replicaSet;
  private final MembershipPolicy policy;
  private final ReadQueue reads;
  private final RetryCopyCounts retryCopyCounts;
  private final PrimaryListener listener;
  private State state = State.STARTING;
  private Set<LogName> undecidedLogs = Set.of();

  /** The one uncommitted record whose latency is being measured, or 0. */
  private long timedSequence;

  private long timedStartNanos;
  private long lastReceiptSequence;

  /** Whether the next commit of a receipt may need a {@link Change.CopyCount} first. */
  private boolean hasOutdatedCopyCount;

  /** The end of the current slice while a backlog commits, and otherwise unlimited. */
  private long commitLimit = Long.MAX_VALUE;

  /**
   * The changes of the copies that this disk may still lack. Nothing commits meanwhile, since
   * controllers with old disks could not learn of them. A new epoch's first record has that effect
   * too. The sync runs beside that of the new witness.
   */
  private int unstoredChangeCount;

  /** Whether a new witness must hear of the next commit at once. */
  private boolean announcesCommit;

  private final Runnable storedTask = this::onChangeStored;
  private final Runnable sliceTask = this::commitSlice;
  private long sliceRecords;
  private long backlogEndSequence;
  private long reportedSequence;

  /** The ticks in which records have waited, since the last commit. */
  private long stalledTickCount;

  Primary(ReplicationContext context, Replica replica, boolean afterRecovery) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.epoch = replica.getConfiguration().epoch();
    this.soleWritesAllowedNanos =
        afterRecovery ? context.loop().getNanoTime() + REJOIN_WAIT_NANOS : 0;

    completeSeal();
    this.retryCopyCounts = new RetryCopyCounts(storage);
    this.epochStartSequence = beginEpoch();
    this.inheritedTail = storage.getPosition(epochStartSequence - 1);
    this.reportedSequence = epochStartSequence;
    this.replicaSet = new ReplicaSet(context, replica, this::onProgress);
    this.announcesCommit = hasNewWitness(List.of());
    this.policy = new MembershipPolicy(context, replica, replicaSet, epochStartSequence);
    this.reads = new ReadQueue(context.reads(), replicaSet);
    this.listener = context.listeners().createListener(this);
    advanceCommit();
  }

  private void completeSeal() {
    RecoveryHistory recoveries = replica.getConfiguration().recoveries();
    if (recoveries.getSeal().isAfter(storage.getCommitPosition())) {
      // A salvage of version 0.1.0 left this step to the primary.
      SalvageMerge.completeSeal(storage, recoveries.getSeal());
    }
  }

  /** Returns the sequence whose commit makes this primary's storage current. */
  private long beginEpoch() {
    long startSequence = storage.getLastSequence() + 1;
    List<Change> changes = createCopyCountChanges();
    for (Change change : changes.isEmpty() ? List.of(Change.NONE) : changes) {
      storage.appendRecord(new ShardRecord(epoch, storage.getLastSequence() + 1, null, change));
    }
    return startSequence;
  }

  private List<Change> createCopyCountChanges() {
    return replica.hasMinReplicas() ? retryCopyCounts.createChanges(getCopyCount()) : List.of();
  }

  public State getState() {
    return state;
  }

  /** Returns whether the takeover has steps left, for which writes should wait at this server. */
  public boolean isTakingOver() {
    return state == State.STARTING;
  }

  private void changeState(State next) {
    state = next;
    listener.onStateChanged(next);
  }

  public ShardConfiguration getConfiguration() {
    return replica.getConfiguration();
  }

  /** Returns the number of members and witnesses that keep a record which commits now. */
  public int getCopyCount() {
    // During a move, the member that is about to leave does not count.
    return Math.min(replica.getCopyCount(), getConfiguration().targets().size());
  }

  /**
   * Returns the number of copies with which the record of {@code requestId} committed, but at least
   * those that every record has now, and at most {@link #getCopyCount}. A {@code requestId} of 0
   * stands for any record.
   */
  public int getCopyCountOfRetry(long clientId, long requestId) {
    int committedCount = retryCopyCounts.getCopyCount(clientId, requestId);
    return Math.min(Math.max(committedCount, replica.getMinCopyCount()), getCopyCount());
  }

  public HistoryMark getHistoryMark() {
    return replica.getHistoryMark();
  }

  /** Returns the servers that lack the oldest uncommitted record, which must exist. */
  public List<Integer> listAwaitedServerIds() {
    return replicaSet.listAwaitedServerIds(storage.getCommitSequence() + 1);
  }

  public FullDisks getFullDisks() {
    return context.detector().getFullDisks();
  }

  /**
   * Returns the logs of the inherited records while {@link State#READ_ONLY}, and otherwise none.
   */
  public Set<LogName> getUndecidedLogs() {
    return undecidedLogs;
  }

  /** Returns the committed state, which is current as far as {@link #getState} says. */
  public ShardStorage getStorage() {
    return storage;
  }

  /** Returns why a primary that has started must not append a client's record now, or null. */
  public @Nullable String findAppendDelay() {
    if (state != State.SERVING || !replica.hasMinReplicas()) {
      return "shard=%d has copyCount=%d, and commits nothing until min-replicas=%d have caught up"
          .formatted(replica.getShard(), replica.getCopyCount(), context.settings().minReplicas());
    }
    return replica.getCopyCount() == 1 && context.loop().getNanoTime() < soleWritesAllowedNanos
        ? "shard=" + replica.getShard() + " is waiting for restarted replicas"
        : null;
  }

  /**
   * Returns whether requests have made no progress for {@link #STALL_NANOS}, or would have made
   * none if they had arrived.
   */
  public boolean isStalled() {
    long nowNanos = context.loop().getNanoTime();
    for (OutboundStream copy : replicaSet.getCopies()) {
      Peer peer = copy.getPeer();
      if (peer == null || peer.getUnresponsiveNanos(nowNanos) >= STALL_NANOS) {
        return true;
      }
    }
    return stalledTickCount * ReplicationSettings.TICK_NANOS >= STALL_NANOS
        || reads.getWaitNanos() >= STALL_NANOS
        || !replica.hasMinReplicas()
        || (replica.getCopyCount() == 1 && !context.controllers().hasResponsiveLeader());
  }

  /** Calls {@code read} back once it is certain that no other primary had taken over before now. */
  public void confirmRead(ReadCallback read) {
    replica.onRequest();
    reads.addRead(read);
  }

  /** Notes a request, and starts the listener's ticks if they have stopped. */
  public void activate() {
    replica.onRequest();
  }

  /** Tells the backups the commit point now, instead of with the next record or tick. */
  public void sendCommitPoint() {
    replicaSet.sendCommitPoint();
  }

  /** Proposes a backup as the primary, unless the shard is in the middle of another change. */
  void handOff() {
    policy.handOffToBackup();
  }

  /** Stores and replicates the next record, while {@link State#SERVING}. */
  public ShardRecord appendRecord(@Nullable Receipt receipt, Change change) {
    return appendRecord(receipt, change, List.of());
  }

  public ShardRecord appendRecord(
      @Nullable Receipt receipt, Change change, List<LogChange> slotChanges) {
    replica.onRequest();
    ShardRecord record =
        new ShardRecord(epoch, storage.getLastSequence() + 1, receipt, change, slotChanges);
    storage.appendRecord(record);
    replicaSet.sendRecord(record);
    if (timedSequence == 0 && receipt != null) {
      timedSequence = record.sequence();
      timedStartNanos = context.loop().getNanoTime();
    }
    if (receipt != null) {
      lastReceiptSequence = record.sequence();
      if (hasOutdatedCopyCount) {
        recordCopyCount(); // It shares the sync of the write.
      }
    }
    return record;
  }

  /**
   * Returns the sequence of the last write's record, which a {@link Change.CopyCount} may follow.
   */
  public long getLastReceiptSequence() {
    return lastReceiptSequence;
  }

  /** Loads the streams into the CPU cache, and returns an arbitrary value. */
  public long prefetchStreams() {
    return replicaSet.getReplicatedSequence();
  }

  private void onProgress() {
    advanceCommit();
    reads.requestProgress();
  }

  private void advanceCommit() {

    if (!replica.hasMinReplicas()) {
      serveReadsOnly();
      return;
    }
    long target = Math.min(replicaSet.getReplicatedSequence(), commitLimit);
    // An inherited record could still lose a cold recovery to a tail of an intermediate epoch.
    if (target < epochStartSequence || unstoredChangeCount > 0) {
      return;
    }
    // An idle sole member appends nothing, which would raise its floor above the former members.
    if (hasOutdatedCopyCount && retryCopyCounts.hasUncommittedReceipt(target)) {
      recordCopyCount();
    }
    // In a short loop of their own, the cache misses of the records overlap.
    for (long sequence = storage.getCommitSequence() + 1; sequence <= target; sequence++) {
      if (storage.getRecord(sequence).change() instanceof LogChange change) {
        context.metrics().recordCommit(change);
      }
    }
    boolean advances = storage.getCommitSequence() < target;
    while (storage.getCommitSequence() < target) {
      stalledTickCount = 0;
      if (storage.commitNextRecord().change() instanceof LogChange change) {
        listener.onCommit(change);
      }
    }
    if (announcesCommit && advances) {
      announcesCommit = false;
      replicaSet.sendCommitPoint();
    }
    if (timedSequence != 0 && timedSequence <= target) {
      recordCommitLatency();
    }
    if (state != State.SERVING) {
      undecidedLogs = Set.of();
      changeState(State.SERVING);
      recordBoundary();
    }
    listener.onCommitsFinished();
  }

  /**
   * Precedes the next commit point in every stream. Waiting for its acknowledgment could deadlock a
   * copy whose memory only that commit releases.
   */
  private void recordCopyCount() {
    hasOutdatedCopyCount = false;
    createCopyCountChanges().forEach(change -> appendRecord(null, change));
  }

  /**
   * Members need no boundary, since the epoch's first commit has removed their replaced records.
   */
  private void recordBoundary() {
    if (!getConfiguration().formerCopySets().isEmpty()) {
      context.floors().recordBoundary(new EpochBoundary(replica.getShard(), epoch, inheritedTail));
    }
  }

  private void recordCommitLatency() {
    timedSequence = 0;
    long latencyNanos = context.loop().getNanoTime() - timedStartNanos;
    context.metrics().recordCommitLatency(latencyNanos);
    context.throttle().recordCommitLatency(latencyNanos);
  }

  /** An earlier primary may have committed the inherited records, but no other log is in doubt. */
  private void serveReadsOnly() {
    if (state == State.STARTING) {
      undecidedLogs = new HashSet<>();
      for (long sequence = storage.getCommitSequence() + 1;
          sequence < epochStartSequence;
          sequence++) {
        if (storage.getRecord(sequence).change() instanceof LogChange change) {
          undecidedLogs.add(change.name());
        }
      }
      changeState(State.READ_ONLY);
    }
  }

  @Override
  public void evaluateMembership() {
    policy.evaluateMembership();
  }

  @Override
  public void onTick(long nowNanos) {
    stalledTickCount += storage.getCommitSequence() < storage.getLastSequence() ? 1 : 0;
    long recordCount = storage.getCommitSequence() - reportedSequence;
    if (recordCount > 0) {
      reportedSequence += recordCount;
      context.loads().addRecords(replica.getShard(), recordCount);
    }
    retryCopyCounts.onTick();
    announceStoredAppointments();
    replicaSet.onTick();
    reads.onTick(context.settings().soleStallTimeoutNanos());
    listener.onTick(nowNanos);
  }

  @Override
  public boolean hasTickWork() {
    return state != State.SERVING
        || storage.getCommitSequence() < storage.getLastSequence()
        || !reads.isEmpty()
        || replicaSet.hasTickWork()
        || listener.hasTickWork();
  }

  @Override
  public void onActivated() {
    listener.onActivated();
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    switch (message) {
      case Acknowledge acknowledge -> {
        replicaSet.onAcknowledge(sender, acknowledge);
        advanceCommit();
        if (replicaSet.hasJoiningLearners()) {
          policy.evaluateMembership();
        }
      }
      case AcceptHandoff _ -> policy.onHandoffAccepted(sender.getMember());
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
    replicaSet.raiseFloorIfDue();
    advanceCommit();
  }

  @Override
  public void onReconfigured() {
    List<OutboundStream> previousCopies = List.copyOf(replicaSet.getCopies());
    replicaSet.onReconfigured();
    hasOutdatedCopyCount = true;
    if (previousCopies.equals(replicaSet.getCopies())) {
      onProgress();
      return;
    }
    unstoredChangeCount++;
    context.storage().sync(storedTask);
    if (hasNewWitness(previousCopies)) {
      // A commit proves to the witness that its appointment is stored, also after its restart.
      if (storage.getCommitSequence() == storage.getLastSequence()) {
        appendRecord(null, Change.NONE);
      }
      announcesCommit = true;
    }
    reads.requestProgress();
  }

  private boolean hasNewWitness(List<OutboundStream> previousCopies) {
    for (OutboundStream copy : replicaSet.getCopies()) {
      if (copy.getWitnessVersion() > 0 && !previousCopies.contains(copy)) {
        return true;
      }
    }
    return false;
  }

  /** The commit that would prove them to new witnesses may wait for a copy that is cut off. */
  private void announceStoredAppointments() {
    if (announcesCommit
        && unstoredChangeCount == 0
        && storage.getDurableSequence() >= epochStartSequence) {
      for (OutboundStream copy : replicaSet.getCopies()) {
        copy.sendAppointmentStored();
      }
    }
  }

  private void onChangeStored() {
    if (--unstoredChangeCount > 0 || state == State.STOPPED) {
      return;
    }
    announceStoredAppointments();
    if (state == State.SERVING && commitLimit == Long.MAX_VALUE) {
      long backlog = storage.getLastSequence() - storage.getCommitSequence();
      sliceRecords = Math.max(backlog / BACKLOG_SLICE_COUNT, MIN_SLICE_RECORDS);
      backlogEndSequence = storage.getLastSequence();
      commitLimit = storage.getCommitSequence();
      commitSlice();
    } else {
      onProgress();
    }
  }

  /**
   * The removal of a backup releases the backlogs of many shards at once. In slices, the oldest
   * writes of all are answered first, and clients and new primaries need not wait for the rest.
   */
  private void commitSlice() {
    if (state != State.STOPPED) {
      commitLimit += sliceRecords;
      if (commitLimit < backlogEndSequence) {
        context.loop().schedule(0, sliceTask);
      } else {
        commitLimit = Long.MAX_VALUE;
      }
      onProgress();
    }
  }

  @Override
  public void close() {
    replicaSet.close();
    changeState(State.STOPPED);
    reads.abortReads();
  }
}
