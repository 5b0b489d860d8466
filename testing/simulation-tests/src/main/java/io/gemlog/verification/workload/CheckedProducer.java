package io.gemlog.verification.workload;

import static io.gemlog.verification.history.Invariant.EXACTLY_ONCE;
import static io.gemlog.verification.history.Invariant.PIPELINE_ORDER;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.OrderConflictException;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.Choices;
import io.gemlog.verification.history.Append;
import io.gemlog.verification.history.LogHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The successive owners of one producer id on one log. Each attempt goes through a random client,
 * as it would through a random HTTP server, so attempts overtake each other. Some are hedged, and a
 * replaced owner keeps writing.
 */
final class CheckedProducer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckedProducer.class);
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final Simulation simulation;
  private final Choices choices;
  private final LogHistory log;
  private final String id;
  private final int writerId;

  /** Runs an operation on a random client, unless that is busy or the workload has stopped. */
  private final Consumer<Consumer<CheckedClient>> dispatcher;

  /** The index is the epoch. */
  private final List<List<Write>> writesByEpoch = new ArrayList<>();

  /** The epoch in which a write has used up its attempts, or -1. */
  private int blockedEpoch = -1;

  /** {@code writerId} must differ from that of every client. */
  CheckedProducer(
      Simulation simulation,
      Choices choices,
      LogHistory log,
      int writerId,
      Consumer<Consumer<CheckedClient>> dispatcher) {
    this.simulation = simulation;
    this.choices = choices;
    this.log = log;
    this.id = "writer" + writerId;
    this.writerId = writerId;
    this.dispatcher = dispatcher;
  }

  void sendPipeline(int fillerBytes) {
    if (blockedEpoch == writesByEpoch.size() - 1 || choices.drawBoolean(0.15)) {
      writesByEpoch.add(new ArrayList<>());
    }
    int epoch = Math.max(0, writesByEpoch.size() - (choices.drawBoolean(0.15) ? 2 : 1));
    List<Write> writes = writesByEpoch.get(epoch);
    for (int remaining = choices.drawLogUniform(1, 8); remaining > 0; remaining--) {
      Write write = new Write(Producer.of(null, id, epoch, writes.size()), fillerBytes);
      writes.add(write);
      write.scheduleAttempt();
      if (choices.drawBoolean(0.3)) {
        write.scheduleAttempt();
      }
    }
  }

  /** One position of the producer, and all attempts to store it. */
  private final class Write {
    final Producer producer;
    final Append append;
    int scheduledCount;

    /** The attempts that are in flight, have an unknown outcome, or succeeded. */
    int possibleEffectCount;

    /** The attempts that are scheduled or in flight. */
    int unansweredCount;

    boolean stored;
    boolean fenced;

    Write(Producer producer, int fillerBytes) {
      this.producer = producer;
      this.append = log.beginProducerAppend(writerId, producer, choices.drawInt(1, 3), fillerBytes);
    }

    void scheduleAttempt() {
      if (++scheduledCount > MAX_ATTEMPT_COUNT) {
        blockedEpoch = Math.max(blockedEpoch, (int) producer.epoch());
        return;
      }
      unansweredCount++;
      long delayNanos = choices.drawBoolean(0.8) ? 0 : choices.drawMillis(1, 300).toNanos();
      simulation.schedule(delayNanos, () -> dispatcher.accept(this::sendAttempt));
    }

    private void sendAttempt(CheckedClient client) {
      possibleEffectCount++;
      boolean predecessorStored = producer.sequence() == 0 || getPredecessor().stored;
      client.appendAsProducer(
          log, append, producer, this::onApplied, failure -> onFailure(failure, predecessorStored));
    }

    private Write getPredecessor() {
      return writesByEpoch.get((int) producer.epoch()).get((int) producer.sequence() - 1);
    }

    private void onApplied() {
      unansweredCount--;
      markStored();
    }

    private void markStored() {
      stored = true;
      PIPELINE_ORDER.check(
          producer.sequence() == 0 || getPredecessor().possibleEffectCount > 0,
          "log=%s stored %s without its predecessor",
          log.getName(),
          producer);
    }

    private void onFailure(Throwable failure, boolean predecessorStored) {
      unansweredCount--;
      if (!(failure instanceof OutcomeUnknownException)) {
        possibleEffectCount--;
      }
      if (failure instanceof OrderConflictException conflict) {
        checkVerdict(conflict.getVerdict(), predecessorStored);
      }
      if (!stored && !fenced) {
        scheduleAttempt();
      }
      if (unansweredCount == 0 && possibleEffectCount == 0) {
        log.recordDefiniteFailure(append, failure);
      }
    }

    private void checkVerdict(OrderVerdict verdict, boolean predecessorStored) {
      LOGGER.debug("A producer got the verdict " + verdict.cause());
      boolean justified =
          switch (verdict.cause()) {
            case DUPLICATE -> {
              observeDuplicate(verdict);
              yield true;
            }
            case STALE_EPOCH -> {
              fenced = true;
              yield verdict.epoch() > producer.epoch()
                  && writesByEpoch.get((int) verdict.epoch()).getFirst().possibleEffectCount > 0;
            }
            case SEQUENCE_GAP, EPOCH_NOT_STARTED -> !predecessorStored;
            case AMBIGUOUS_DUPLICATE, CONFLICT, SEQUENCE_REGRESSION -> false;
          };
      PIPELINE_ORDER.check(
          justified, "log=%s answered %s with %s", log.getName(), producer, verdict);
    }

    private void observeDuplicate(OrderVerdict verdict) {
      EntryRange range = verdict.storedRange();
      EXACTLY_ONCE.check(
          possibleEffectCount > 0
              && (range != null || verdict.nextSequence() > producer.sequence() + 5),
          "log=%s answered %s with %s after possibleEffectCount=%d other attempts",
          log.getName(),
          producer,
          verdict,
          possibleEffectCount);
      markStored();
      if (range != null) {
        log.acknowledgeAppend(
            append, new Acknowledgment(range.firstEntryNumber(), range.lastEntryNumber(), 0));
      }
    }
  }
}
