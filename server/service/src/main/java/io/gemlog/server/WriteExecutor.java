package io.gemlog.server;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteId;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.replication.Primary;
import io.gemlog.server.HeldWrites.HeldWrite;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ClientSessions.Outcome;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes each client's writes to one shard once, and in order: it answers a retry from its
 * receipt, refuses a write that lacks its predecessor, and passes the others to the {@link
 * WriteApplier}. Owned by the loop.
 */
final class WriteExecutor {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteExecutor.class);

  private enum Stage {
    NEW,
    /** A retry of a write that is being held. */
    HELD,
    /** It was held, and must now be decided. */
    RELEASED
  }

  private final ShardServices services;
  private final Primary primary;
  private final ClientSessions pendingSessions;
  private final SessionLimits sessionLimits;
  private final PendingTail tail;
  private final PendingResponses responses;
  private final HeldWrites heldWrites;
  private final WriteLimits limits;
  private final WriteIdRules writeIdRules;
  private final WriteApplier applier;

  /** The storage must have no uncommitted record that changes a log or a session. */
  WriteExecutor(
      ShardServices services, Primary primary, SealedLogs sealedLogs, IntSupplier creditBytes) {
    this.services = services;
    this.primary = primary;
    this.pendingSessions = ClientSessions.decode(primary.getStorage().getSessions().encode());
    this.sessionLimits = new SessionLimits(services, primary, pendingSessions);
    this.tail = new PendingTail(services, primary, sealedLogs, pendingSessions);
    this.responses = new PendingResponses(services, primary, creditBytes);
    this.heldWrites = new HeldWrites(services);
    this.limits = new WriteLimits(services, primary, sealedLogs, tail);
    this.writeIdRules = new WriteIdRules(pendingSessions, sessionLimits);
    this.applier =
        new WriteApplier(
            services, primary, sealedLogs, pendingSessions, tail, limits, responses, heldWrites);
  }

  PendingTail getTail() {
    return tail;
  }

  SessionLimits getSessionLimits() {
    return sessionLimits;
  }

  PendingResponses getResponses() {
    return responses;
  }

  /**
   * Responds to a {@code write} that {@link PendingTail#isReady} has just accepted, now or when its
   * record commits.
   */
  void processWrite(ClientSession session, Write write) {
    Stage stage = heldWrites.removeEarlierAttempt(session, write) ? Stage.HELD : Stage.NEW;
    if (decideWrite(session, write, stage)) {
      releaseSuccessors(write);
    }
  }

  /** Returns whether a full disk keeps {@code write} from getting a record now. */
  boolean lacksDiskSpace(Write write) {
    return primary.getFullDisks().findRefusal(write, primary.getConfiguration()) != null
        && (write.writeId() == null || write.writeId().role() != WriteId.Role.RESOLUTION)
        && tail.isReady(write)
        && limits.findUnconditionalRefusal(write) != null;
  }

  /** Decides the held writes that {@code applied} has made due, and then those after them. */
  private void releaseSuccessors(Write applied) {
    for (Write last = applied; last != null; ) {
      List<HeldWrite> successors = heldWrites.removeSuccessors(last);
      last = null;
      for (HeldWrite held : successors) {
        if (decideHeldWrite(held)) {
          last = held.write();
        }
      }
    }
  }

  boolean hasTickWork() {
    return responses.isStalled() || !heldWrites.isEmpty();
  }

  /** Decides the held writes whose predecessors have not arrived in time. */
  void expireHeldWrites(long nowNanos) {
    for (HeldWrite held; (held = heldWrites.pollExpired(nowNanos)) != null; ) {
      if (decideHeldWrite(held)) {
        releaseSuccessors(held.write());
      }
    }
  }

  private boolean decideHeldWrite(HeldWrite held) {
    String delay =
        primary.getStorage().tryLoadLogState(held.write().name()) && tail.isReady(held.write())
            ? primary.findAppendDelay()
            : "the state of the log has left the cache";
    if (delay != null) {
      held.session().refuseWrite(held.write(), RefusalCode.UNAVAILABLE, delay);
    }
    return delay == null && decideWrite(held.session(), held.write(), Stage.RELEASED);
  }

  /** Answers, refuses or holds {@code write}, and returns whether this attempt applied it. */
  private boolean decideWrite(ClientSession session, Write write, Stage stage) {
    long clientId = session.getClientId();
    long lastRequestId = pendingSessions.getLastRequestId(clientId);
    boolean passed = stage == Stage.NEW && write.requestId() <= lastRequestId;
    String overload = passed ? null : sessionLimits.findSessionOverload(clientId, write);
    if (overload != null) {
      session.refuseWrite(write, RefusalCode.OVERLOADED, overload);
      return false;
    }
    Outcome original = passed ? findOriginalOutcome(clientId, write) : null;
    if (original != null) {
      LOGGER.debug("Answering a retry from its receipt");
      LogState state = tail.getPendingState(write.name());
      // An append with an order may have been a duplicate, which its repetition shows.
      boolean fenced = !original.applied() && write.order().isEmpty() && write.isFencedBy(state);
      responses.addResponse(
          session,
          write,
          original.applied(),
          original.lastEntryNumber(),
          original.atLogStart(),
          state.firstEntryNumber(),
          /* verdict= */ null,
          fenced ? state.getWriterEpoch() : null,
          /* retry= */ true);
      responses.sendCommittedResponses();
      return false;
    }
    Refusal refusal = findRefusal(clientId, write, passed);
    if (refusal == null
        && stage == Stage.NEW
        && write.previousId() > lastRequestId
        && write.previousId() > session.getPassedWriteId(primary.getConfiguration().shard())
        && !heldWrites.containsRequest(clientId, write.previousId())) {
      refusal = limits.createOutOfOrderRefusal(write);
    }
    if (refusal != null) {
      session.send(refusal);
      return false;
    }
    WriteId id = write.writeId();
    refusal = id == null ? null : writeIdRules.findRefusal(write, id);
    if (refusal != null) {
      session.refuseInOrder(primary.getConfiguration().shard(), refusal);
      return false;
    }
    if (id != null && id.role() == WriteId.Role.RESOLUTION) {
      resolveCall(session, write, id);
      return false;
    }
    return applier.applyWrite(session, write, /* mayHold= */ stage != Stage.RELEASED);
  }

  /** Appends the record that excludes the earlier attempts of {@code id}, and has their outcome. */
  private void resolveCall(ClientSession session, Write write, WriteId id) {
    Receipt receipt = writeIdRules.createResolutionReceipt(session.getClientId(), write, id);
    pendingSessions.applyRecord(primary.appendRecord(receipt, Change.NONE));
    responses.addResponse(
        session,
        write,
        receipt.applied(),
        receipt.lastEntryNumber(),
        receipt.atLogStart(),
        tail.getPendingState(write.name()).firstEntryNumber(),
        /* verdict= */ null,
        /* fencingEpoch= */ null,
        /* retry= */ true);
  }

  /**
   * A later write may have passed a producer's append that a primary held and then lost. That
   * append has no receipt and can no longer get one, so it counts as a conflict.
   */
  private @Nullable Outcome findOriginalOutcome(long clientId, Write write) {
    Outcome outcome = pendingSessions.findOutcome(clientId, write.requestId());
    return outcome == null
            && write.order().producer() != null
            && write.createdMillis() >= pendingSessions.getHorizonMillis()
        ? new Outcome(
            /* applied= */ false,
            tail.getPendingState(write.name()).lastEntryNumber(),
            /* atLogStart= */ false)
        : outcome;
  }

  private @Nullable Refusal findRefusal(long clientId, Write write, boolean passed) {
    Refusal expired = sessionLimits.findExpiredRefusal(clientId, write);
    if (expired != null) {
      return expired;
    }
    long requestId = write.requestId();
    if (passed) {
      return new Refusal(
          requestId, RefusalCode.SUPERSEDED, 0, "a later write of this client has been processed");
    }
    String denial =
        write.token() == null
            ? null
            : write
                .token()
                .findDenial(services.view.getTenantRules(), services.clock.getLatestMillis());
    if (denial != null) {
      return new Refusal(requestId, RefusalCode.FORBIDDEN, 0, denial);
    }
    // Final refusals come first, or a pipeline would get one rejection for each round trip.
    return write.writeId() != null && write.writeId().role() == WriteId.Role.RESOLUTION
        ? null
        : limits.findUnconditionalRefusal(write);
  }

  void sendCommittedResponses() {
    tail.dropCommitted();
    responses.sendCommittedResponses();
  }

  /** Tells the clients of all pending writes to retry at the next primary. */
  void interruptWrites() {
    responses.interruptWrites();
    for (HeldWrite held; (held = heldWrites.pollExpired(Long.MAX_VALUE)) != null; ) {
      held.session().redirectRequest(held.write().requestId());
    }
    tail.releaseMemory();
  }
}
