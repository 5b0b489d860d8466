package io.gemlog.server;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.ClientMessage.WriteResult;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.replication.Primary;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The responses that a primary sends once their records commit, in sequence order, and the memory
 * that their writes hold until then. Owned by the loop.
 */
final class PendingResponses {
  /** A response that is due when {@code sequence} commits. */
  private record Response(
      long sequence,
      ClientSession session,
      long requestId,
      boolean applied,
      long lastEntryNumber,
      boolean atLogStart,
      long firstRetainedNumber,
      @Nullable OrderVerdict verdict,
      @Nullable Long fencingEpoch,
      int bytes,
      int excessBytes,
      boolean retry,
      boolean relayed) {}

  private final ShardServices services;
  private final Primary primary;
  private final IntSupplier creditBytes;
  private final Deque<Response> responses = new ArrayDeque<>();
  private long pendingBytes;

  /** The part of {@link #pendingBytes} that was admitted beyond the shard's share. */
  private long excessBytes;

  private long tickCommitSequence;

  /** The excess bytes at the last tick, if nothing has committed since the one before. */
  private long stalledBytes;

  PendingResponses(ShardServices services, Primary primary, IntSupplier creditBytes) {
    this.services = services;
    this.primary = primary;
    this.creditBytes = creditBytes;
  }

  boolean isStalled() {
    return stalledBytes > 0;
  }

  void onTick() {
    long commitSequence = primary.getStorage().getCommitSequence();
    setStalledBytes(commitSequence == tickCommitSequence ? excessBytes : 0);
    tickCommitSequence = commitSequence;
  }

  private void addExcessBytes(int bytes) {
    excessBytes += bytes;
    services.admission.addExcessBytes(bytes);
  }

  private void setStalledBytes(long bytes) {
    services.admission.addStalledBytes(bytes - stalledBytes);
    stalledBytes = bytes;
  }

  long getPendingBytes() {
    return pendingBytes;
  }

  /**
   * Adds a response that is due when the last write's record commits, and has the copy count of
   * that commit. A {@code retry} awaits the last record, and its own may be older than the
   * witnesses.
   */
  void addResponse(
      ClientSession session,
      Write write,
      boolean applied,
      long lastEntryNumber,
      boolean atLogStart,
      long firstRetainedNumber,
      @Nullable OrderVerdict verdict,
      @Nullable Long fencingEpoch,
      boolean retry) {
    int bytes = WriteAdmission.estimateBytes(write);
    int excess = services.admission.fitsShare(pendingBytes + bytes) ? 0 : bytes;
    addExcessBytes(excess);
    long sequence =
        retry ? primary.getStorage().getLastSequence() : primary.getLastReceiptSequence();
    responses.add(
        new Response(
            sequence,
            session,
            write.requestId(),
            applied,
            lastEntryNumber,
            atLogStart,
            firstRetainedNumber,
            verdict,
            fencingEpoch,
            bytes,
            excess,
            retry,
            /* relayed= */ retry && write.writeId() != null));
    pendingBytes += bytes;
    services.admission.addPendingBytes(session, bytes);
  }

  void sendCommittedResponses() {
    long commitSequence = primary.getStorage().getCommitSequence();
    while (!responses.isEmpty() && responses.getFirst().sequence() <= commitSequence) {
      Response response = removeFirstResponse();
      int copyCount = response.retry() ? getCopyCountOfRetry(response) : primary.getCopyCount();
      services.metrics.add(Metric.SINGLE_COPY_WRITES_TOTAL, copyCount == 1 ? 1 : 0);
      int minCreditBytes =
          services.admission.getMinCreditBytes(
              response.session().getWriteUsage(), response.bytes());
      WriteResult result =
          new WriteResult(
              response.requestId(),
              response.applied(),
              response.lastEntryNumber(),
              response.atLogStart(),
              response.firstRetainedNumber(),
              copyCount,
              Math.max(creditBytes.getAsInt(), minCreditBytes),
              primary.getHistoryMark(),
              response.verdict(),
              response.fencingEpoch());
      response.session().send(result);
    }
  }

  /** A relayed write may have taken effect as the request of another session. */
  private int getCopyCountOfRetry(Response response) {
    return primary.getCopyCountOfRetry(
        response.session().getClientId(), response.relayed() ? 0 : response.requestId());
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    while (!responses.isEmpty()) {
      Response response = removeFirstResponse();
      Refusal refusal =
          new Refusal(
              response.requestId(),
              RefusalCode.INTERRUPTED,
              services.view.getIndex(),
              "the primary changed while the write was pending");
      response.session().send(refusal);
    }
  }

  private Response removeFirstResponse() {
    Response response = responses.removeFirst();
    setStalledBytes(0);
    addExcessBytes(-response.excessBytes());
    pendingBytes -= response.bytes();
    services.admission.addPendingBytes(response.session(), -response.bytes());
    return response;
  }
}
