package io.gemlog.verification.workload;

import static io.gemlog.verification.history.Invariant.P4_SUBSCRIPTION_ORDER;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.DeletedException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.history.LogHistory;
import java.time.Duration;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks one subscription. It requests entries in batches, with a delay after each. */
final class CheckedSubscriber implements Flow.Subscriber<Entry> {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckedSubscriber.class);

  private final Simulation simulation;
  private final LogHistory log;
  private final int batchEntries;
  private final Duration batchDelay;
  private Flow.@Nullable Subscription subscription;
  private long nextEntryNumber;
  private final long fromEntryNumber;

  /** The least {@code createdAfter} of the log that the subscription can follow. */
  private final long minCreatedAfter;

  private long demand;
  private boolean ended;

  CheckedSubscriber(
      Simulation simulation,
      LogHistory log,
      long fromEntryNumber,
      int batchEntries,
      Duration batchDelay) {
    this.simulation = simulation;
    this.log = log;
    this.nextEntryNumber = fromEntryNumber;
    this.fromEntryNumber = fromEntryNumber;
    // A subscription may start in an earlier log only if that had its first entry.
    long createdAfter = log.getBounds().createdAfter();
    this.minCreatedAfter = Math.min(createdAfter, fromEntryNumber - 1);
    this.batchEntries = batchEntries;
    this.batchDelay = batchDelay;
  }

  LogHistory getLog() {
    return log;
  }

  long getNextEntryNumber() {
    return nextEntryNumber;
  }

  boolean hasEnded() {
    return ended;
  }

  /** A salvaged log has no known end, at which a subscription could wait without an error. */
  boolean isLagging() {
    return !ended
        && (log.isSalvaged()
            || nextEntryNumber <= log.getBounds().lastEntryNumber()
            || missesDelete());
  }

  private boolean missesDelete() {
    return nextEntryNumber > fromEntryNumber && log.getBounds().createdAfter() >= fromEntryNumber;
  }

  void cancel() {
    if (subscription != null) {
      ended = true;
      subscription.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    subscription = started;
    requestBatch();
  }

  @Override
  public void onNext(Entry entry) {
    Callbacks.runChecks(
        simulation,
        () -> {
          P4_SUBSCRIPTION_ORDER.check(
              entry.number() == nextEntryNumber && demand > 0,
              "log=%s delivered entry=%d with expected entry=%d and demand=%d",
              log.getName(),
              entry.number(),
              nextEntryNumber,
              demand);
          log.observeEntry(entry);
          if (entry.number() > fromEntryNumber) {
            log.observeContinuation(entry.number() - 1);
          }
        });
    nextEntryNumber++;
    if (--demand == 0) {
      simulation.schedule(batchDelay, this::requestBatch);
    }
  }

  @Override
  public void onError(Throwable failure) {
    ended = true;
    Callbacks.runChecks(
        simulation,
        () -> {
          if (log.isSalvaged()
              && (failure instanceof TrimmedException
                  || isRejection(failure, RejectedException.Reason.SEALED))) {
            LOGGER.debug("A salvage ended a subscription");
          } else if (failure instanceof DeletedException deletion) {
            LOGGER.debug("A delete ended a subscription");
            log.observeDeletion(deletion, minCreatedAfter);
          } else if (failure instanceof TrimmedException trimmed
              && trimmed.getFirstEntryNumber() > nextEntryNumber) {
            LOGGER.debug("A removal ended a subscription");
            log.observeFirstEntryNumber(trimmed.getFirstEntryNumber());
          } else {
            P4_SUBSCRIPTION_ORDER.check(
                isRejection(failure, RejectedException.Reason.CLOSED),
                "log=%s ended a subscription at entry=%d with %s",
                log.getName(),
                nextEntryNumber,
                failure);
          }
        });
  }

  private static boolean isRejection(Throwable failure, RejectedException.Reason reason) {
    return failure instanceof RejectedException rejected && rejected.getReason() == reason;
  }

  @Override
  public void onComplete() {
    onError(new IllegalStateException("onComplete was called"));
  }

  private void requestBatch() {
    demand += batchEntries;
    requireNonNull(subscription).request(batchEntries);
  }

  @Override
  public String toString() {
    return "log=%s nextEntryNumber=%d %s"
        .formatted(log.getName(), nextEntryNumber, log.getBounds());
  }
}
