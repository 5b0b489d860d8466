package io.gemlog.verification.durability;

import static io.gemlog.verification.history.Invariant.CONVERGENCE;
import static io.gemlog.verification.history.Invariant.P1_DURABILITY;
import static io.gemlog.verification.history.Invariant.P2_AGREEMENT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.durability.CopyLedger.AcknowledgedAppend;
import io.gemlog.verification.history.LogHistory;
import java.time.Duration;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the logs of salvaged shards through {@code client}, once the cluster has converged: that
 * they kept what P1 promises, and that their names return to service without reusing a number.
 */
public record SalvageAudit(Simulation simulation, GemlogClient client, CopyLedger ledger) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageAudit.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Checks that every acknowledged append that had an intact holder at the salvage is readable. */
  public void checkSurvivingEntries(LogHistory log) {
    NavigableSet<Long> numbers = new TreeSet<>(List.of(0L));
    List<Entry> page;
    do {
      page = readEntries(log, numbers.last() + 1);
      page.forEach(log::observeEntry);
      page.forEach(entry -> numbers.add(entry.number()));
    } while (!page.isEmpty());
    for (AcknowledgedAppend append : ledger.getAppends()) {
      long number = append.result().lastEntryNumber();
      P1_DURABILITY.check(
          !append.log().equals(log)
              || numbers.contains(number)
              || log.isRemovalPossible(number + 1),
          "the salvage of log=%s left out %s, although a holder had its disk",
          log.getName(),
          append.result());
    }
  }

  /** Deletes {@code log}, whose loss must have been accepted, and appends to its name. */
  public void checkReopening(LogHistory log) {
    log.beginRemoval(LogHistory.DELETE);
    simulation.awaitResult(client.delete(log.getName()), TIMEOUT);
    Acknowledgment result =
        simulation.awaitResult(client.append(log.getName(), new byte[0]), TIMEOUT);
    LOGGER.debug("Reopened a sealed name with {}", result);
    checkUnused(log, result.firstEntryNumber());
  }

  /** A read may succeed only for a name that has no surviving log, and is a new log now. */
  private List<Entry> readEntries(LogHistory log, long fromEntryNumber) {
    try {
      LogSlice slice =
          simulation.awaitResult(
              client.read(log.getName(), fromEntryNumber, Integer.MAX_VALUE), TIMEOUT);
      checkUnused(log, slice.state().firstEntryNumber());
      return slice.entries();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IncompleteLogException incomplete) {
        return incomplete.getSurvivingSlice().entries();
      }
      throw CONVERGENCE.createViolation("log=%s does not serve: %s", log.getName(), e.getCause());
    }
  }

  private static void checkUnused(LogHistory log, long entryNumber) {
    P2_AGREEMENT.check(
        entryNumber > log.getSubmittedEntryCount(),
        "the salvaged log=%s continues at entry=%d, which may have been issued",
        log.getName(),
        entryNumber);
  }
}
