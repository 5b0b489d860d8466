package io.gemlog.bench.check;

import static io.gemlog.bench.workload.Hashes.hashPair;

import io.gemlog.bench.result.Findings;
import io.gemlog.protocol.Entry;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The checks that all logs of a run share; {@link CheckedLog} has the others. Thread-safe.
 *
 * <p>Acknowledgments, reads and deliveries must agree on which append has an entry number. A
 * fixed-size, direct-mapped table remembers that for the most recently observed entries.
 */
public final class Checker {
  private static final int SLOT_COUNT = 1 << 22;

  /** A slot holds a hash of (log, entry number) above the low bits of the append id. */
  private static final long APPEND_ID_MASK = (1 << 20) - 1;

  private final AtomicLongArray slots = new AtomicLongArray(SLOT_COUNT);
  private final Payloads payloads = new Payloads();
  private final Findings violations = new Findings();

  public Payloads getPayloads() {
    return payloads;
  }

  public Findings getViolations() {
    return violations;
  }

  void reportViolation(String name, String format, Object... arguments) {
    violations.add("log=" + name + ": " + format.formatted(arguments));
  }

  /** Checks the content of an entry, and returns whether it is intact and from this run. */
  boolean checkContent(String name, Entry entry) {
    if (!Payloads.isIntact(entry.data(), name)) {
      reportViolation(name, "entryNumber=%d is corrupt or from another log", entry.number());
      return false;
    }
    return payloads.isFromThisRun(entry.data());
  }

  void checkAgreement(long logId, String name, long entryNumber, long appendId) {
    long hash = hashPair(logId, entryNumber);
    int index = (int) hashPair(hash, 0) & (SLOT_COUNT - 1);
    long observed = (hash & ~APPEND_ID_MASK) | (appendId & APPEND_ID_MASK);
    long stored = slots.getOpaque(index);
    if (stored != observed) {
      if (((stored ^ observed) & ~APPEND_ID_MASK) == 0) {
        reportViolation(name, "two different appends have entryNumber=%d", entryNumber);
      }
      slots.setOpaque(index, observed);
    }
  }
}
