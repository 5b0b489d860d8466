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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the logs of salvaged shards through {@code client}, once the cluster has converged: that
 * they kept what P1 promises, and that their names return to service without reusing a number.
 */
public record SalvageAudit(Simulation simulation, GemlogClient client, CopyLedger ledger) {
  private static final Logger LOGGER = LoggerFactory.getLogger(SalvageAudit.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Pattern UNCONFIRMED_LOG =
      Pattern.compile(" log=(\\S+\\.unconfirmed-\\p{XDigit}{16})");

  private record StoredAppend(long tag, long entryNumber) {}

  /** Returns the names of the unconfirmed logs in the error of a sealed read. */
  public static List<String> parseUnconfirmedLogs(Throwable sealedRead) {
    return UNCONFIRMED_LOG
        .matcher(String.valueOf(sealedRead.getMessage()))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /**
   * Checks that every acknowledged append that had an intact holder at the salvage is readable: in
   * its log, or with its number in an unconfirmed log.
   */
  public void checkSurvivingEntries(LogHistory log) {
    Set<StoredAppend> stored = new HashSet<>();
    Set<String> unconfirmedLogs = new LinkedHashSet<>();
    for (Entry entry : readAllEntries(log, log.getName(), unconfirmedLogs)) {
      log.observeEntry(entry);
      stored.add(new StoredAppend(log.identifyAppend(entry).getTag(), entry.number()));
    }
    for (String name : unconfirmedLogs) {
      LOGGER.debug("Reading an unconfirmed log={}", name);
      for (Entry entry : readAllEntries(log, name, new HashSet<>())) {
        stored.add(new StoredAppend(log.identifyAppend(entry).getTag(), entry.number()));
      }
    }
    for (AcknowledgedAppend append : ledger.getAppends()) {
      long number = append.result().lastEntryNumber();
      P1_DURABILITY.check(
          !append.log().equals(log)
              || stored.contains(new StoredAppend(append.tag(), number))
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

  /** Reads {@code name}, and adds the logs that its errors name to {@code unconfirmedLogs}. */
  private List<Entry> readAllEntries(LogHistory log, String name, Set<String> unconfirmedLogs) {
    List<Entry> entries = new ArrayList<>();
    long fromEntryNumber = 1;
    while (entries.addAll(readEntries(log, name, fromEntryNumber, unconfirmedLogs))) {
      fromEntryNumber = entries.getLast().number() + 1;
    }
    return entries;
  }

  /** A read may succeed only for a name that has no surviving log, and is a new log now. */
  private List<Entry> readEntries(
      LogHistory log, String name, long fromEntryNumber, Set<String> unconfirmedLogs) {
    try {
      LogSlice slice =
          simulation.awaitResult(client.read(name, fromEntryNumber, Integer.MAX_VALUE), TIMEOUT);
      checkUnused(log, slice.state().firstEntryNumber());
      return slice.entries();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IncompleteLogException incomplete) {
        unconfirmedLogs.addAll(parseUnconfirmedLogs(incomplete));
        return incomplete.getSurvivingSlice().entries();
      }
      throw CONVERGENCE.createViolation("log=%s does not serve: %s", name, e.getCause());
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
