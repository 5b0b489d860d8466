package io.gemlog.check.checker;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Outcome.Acknowledged;
import io.gemlog.check.history.Request;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks listings. They are not atomic, so only a log that was stable throughout one is decided.
 */
final class ListingCheck {
  private static final long NEVER = Long.MAX_VALUE;

  /** When a log may have existed, and when it certainly did. */
  private static final class Lifetime {
    long possibleFromNanos = NEVER;
    long certainFromNanos = NEVER;
    long certainUntilNanos = NEVER;
    long possibleUntilNanos = NEVER;

    boolean isPossibleDuring(Operation listing) {
      return possibleFromNanos < listing.endNanos() && listing.startNanos() < possibleUntilNanos;
    }

    boolean isCertainThroughout(Operation listing) {
      return certainFromNanos < listing.startNanos() && listing.endNanos() < certainUntilNanos;
    }
  }

  private final NavigableMap<String, Lifetime> lifetimes = new TreeMap<>();
  private final Violations violations;

  ListingCheck(Violations violations) {
    this.violations = violations;
  }

  void addLog(LogHistory log) {
    Lifetime lifetime = new Lifetime();
    long finalNumber = log.findFinalState().map(Outcome.Slice::lastEntryNumber).orElse(-1L);
    for (Operation operation : log.operations()) {
      if (operation.isRefused()) {
        continue;
      }
      if (operation.request() instanceof Request.Append) {
        lifetime.possibleFromNanos = Math.min(lifetime.possibleFromNanos, operation.startNanos());
        if (operation.outcome() instanceof Acknowledged) {
          lifetime.certainFromNanos = Math.min(lifetime.certainFromNanos, operation.endNanos());
        }
      } else if (operation.request() instanceof Request.Delete) {
        lifetime.certainUntilNanos = Math.min(lifetime.certainUntilNanos, operation.startNanos());
        if (operation.outcome() instanceof Acknowledged(_, long last, _) && last == finalNumber) {
          lifetime.possibleUntilNanos = Math.min(lifetime.possibleUntilNanos, operation.endNanos());
        }
      }
    }
    lifetimes.put(log.name(), lifetime);
  }

  void checkListing(Operation listing) {
    if (!(listing.outcome() instanceof Outcome.Names(List<String> names))) {
      return;
    }
    String prefix = listing.log();
    NavigableMap<String, Lifetime> candidates =
        lifetimes.subMap(prefix, true, prefix + Character.MAX_VALUE, false);
    NavigableSet<String> listed = new TreeSet<>(names);
    if (!names.equals(List.copyOf(listed))) {
      violations.addViolation(Promise.LISTING, prefix, "unsorted or repeated names in %s", listing);
    }
    for (String name : names) {
      Lifetime lifetime = candidates.get(name);
      if (lifetime == null || !lifetime.isPossibleDuring(listing)) {
        violations.addViolation(Promise.LISTING, name, "listed at %d ns", listing.startNanos());
      }
    }
    candidates.forEach(
        (name, lifetime) -> {
          if (lifetime.isCertainThroughout(listing) && !listed.contains(name)) {
            violations.addViolation(
                Promise.LISTING, name, "omitted at %d ns", listing.startNanos());
          }
        });
  }
}
