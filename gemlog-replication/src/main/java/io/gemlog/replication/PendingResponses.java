package io.gemlog.replication;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.Connection;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The responses that a primary sends once their records commit, in sequence order, and the memory
 * that their writes hold until then. Owned by the loop.
 */
final class PendingResponses {
  private static final int MIN_STALLED_TICKS = 2;

  /** A response that is due when {@code sequence} commits. */
  private record Response(
      long sequence,
      Connection connection,
      long requestId,
      boolean applied,
      long lastEntryNumber,
      int bytes) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final Deque<Response> responses = new ArrayDeque<>();
  private final HotShardDetector.RecentBytes recentBytes = new HotShardDetector.RecentBytes();
  private boolean limitedInTick;
  private long pendingBytes;
  private long tickCommitSequence;
  private int stalledTicks;

  /** 1 while stalled, and otherwise 0. A branch would deoptimize the hot path in each failover. */
  private int stalledFactor;

  /** The one uncommitted record whose latency is being measured, or 0. */
  private long timedSequence;

  private long timedStartNanos;

  PendingResponses(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /** Measures the commit latency of {@code sequence}, unless another record is being measured. */
  void sampleLatency(long sequence) {
    if (timedSequence == 0) {
      timedSequence = sequence;
      timedStartNanos = context.loop().getNanoTime();
    }
  }

  /** Adds a response that is due when the shard's current last record commits. */
  void addResponse(
      Write write, Connection connection, boolean applied, long lastEntryNumber, int bytes) {
    responses.add(
        new Response(
            storage.getLastSequence(),
            connection,
            write.requestId(),
            applied,
            lastEntryNumber,
            bytes));
    addPendingBytes(bytes);
    context.admission().hotShards.recordWrite(replica.getShard(), recentBytes, bytes);
    if (!limitedInTick && context.admission().tryLimitShard(recentBytes)) {
      limitClients();
    }
  }

  /** Divides the window of a hot shard among the connections that have pending writes. */
  private void limitClients() {
    limitedInTick = true;
    Map<Connection, Long> requestIds = new LinkedHashMap<>();
    responses.forEach(response -> requestIds.put(response.connection(), response.requestId()));
    int creditBytes = context.settings().hotShardWindowBytes() / requestIds.size();
    requestIds.forEach(
        (connection, requestId) -> connection.send(new GrantCredit(requestId, creditBytes)));
  }

  void sendCommittedResponses() {
    long commitSequence = storage.getCommitSequence();
    if (timedSequence != 0 && timedSequence <= commitSequence) {
      timedSequence = 0;
      long latencyNanos = context.loop().getNanoTime() - timedStartNanos;
      context.metrics().recordCommitLatency(latencyNanos);
      context.throttle().recordCommitLatency(latencyNanos);
    }
    int copyCount = replica.getMemberCount();
    while (!responses.isEmpty() && responses.getFirst().sequence() <= commitSequence) {
      Response response = responses.removeFirst();
      addPendingBytes(-response.bytes());
      context.metrics().add(Metric.SINGLE_COPY_WRITES_TOTAL, copyCount == 1 ? 1 : 0);
      WriteResult result =
          new WriteResult(
              response.requestId(), response.applied(), response.lastEntryNumber(), copyCount);
      response.connection().send(result);
    }
  }

  /** Tells the admission control if nothing has committed for a while. */
  void onTick() {
    recentBytes.onTick();
    limitedInTick = false;
    long commitSequence = storage.getCommitSequence();
    stalledTicks = pendingBytes > 0 && commitSequence == tickCommitSequence ? stalledTicks + 1 : 0;
    tickCommitSequence = commitSequence;
    stalledFactor = stalledTicks >= MIN_STALLED_TICKS ? 1 : 0;
    context.admission().addStalledBytes(stalledFactor * pendingBytes);
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    for (Response response : responses) {
      Refusal refusal =
          new Refusal(
              response.requestId(),
              RefusalCode.INTERRUPTED,
              context.view().getIndex(),
              "the primary changed while the write was pending");
      response.connection().send(refusal);
    }
    addPendingBytes(-pendingBytes);
  }

  private void addPendingBytes(long bytes) {
    pendingBytes += bytes;
    context.admission().addPendingBytes(bytes);
    context.admission().addStalledBytes(stalledFactor * bytes);
  }
}
