package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.tenant.ShardUsage.QuotaUsage;
import io.gemlog.protocol.tenant.Usage;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The size of each of a primary's logs that has a quota, and the sums for each quota. A log has one
 * row for each of its quotas, so that those are measured independently. Owned by the loop.
 */
final class UsageTable {
  /** A log has up to this many slots without a named snapshot. Each further one counts as a log. */
  private static final int FREE_SLOT_COUNT = 3;

  private static final long ABSENT = -1;

  private static final class QuotaSum {
    final QuotaAccount account;
    long logCount;
    long bytes;
    int rowCount;

    /** The effect of the writes since the last report. Measurements have none. */
    Usage unreported = Usage.ZERO;

    QuotaSum(QuotaAccount account) {
      this.account = account;
    }
  }

  private final QuotaAccounts accounts;

  /** Keeps a tenant from choosing names that share a row. */
  private final long hashSeed;

  private final Long2LongHashMap bytesByRow = new Long2LongHashMap(ABSENT);
  private final Long2ObjectHashMap<QuotaSum> sumsByQuotaId = new Long2ObjectHashMap<>();
  private final Set<QuotaSum> changedSums = new LinkedHashSet<>();

  /** The rows of removed quotas, whose keys are unknown. */
  private int orphanCount;

  UsageTable(QuotaAccounts accounts, long hashSeed) {
    this.accounts = accounts;
    this.hashSeed = hashSeed;
  }

  static int countLogs(LogName name) {
    return !name.isSlot() || name.getSlotIndex() >= FREE_SLOT_COUNT ? 1 : 0;
  }

  long computeRowKey(LogName name, long quotaId) {
    return name.computeSeededHash(hashSeed + quotaId);
  }

  /** Returns the size of a log, or 0 if it has no row. */
  long getBytes(long rowKey) {
    return Math.max(0, bytesByRow.get(rowKey));
  }

  /** Changes the size of an existing log by {@code bytes}, and adds its row if necessary. */
  void addBytes(LogName name, long quotaId, long rowKey, long bytes) {
    QuotaSum sum = getChangedSum(quotaId);
    long previousBytes = bytesByRow.get(rowKey);
    if (previousBytes == ABSENT) {
      previousBytes = 0;
      sum.rowCount++;
      sum.logCount += countLogs(name);
    }
    long nextBytes = Math.max(0, previousBytes + bytes);
    bytesByRow.put(rowKey, nextBytes);
    sum.bytes += nextBytes - previousBytes;
  }

  void removeRow(LogName name, long quotaId, long rowKey) {
    long bytes = bytesByRow.remove(rowKey);
    if (bytes != ABSENT) {
      QuotaSum sum = getChangedSum(quotaId);
      sum.rowCount--;
      sum.logCount -= countLogs(name);
      sum.bytes -= bytes;
    }
  }

  /**
   * Makes {@code change} count in the account of a quota until a report has it, and returns that.
   */
  QuotaAccount addUnreported(long quotaId, Usage change) {
    QuotaSum sum = getChangedSum(quotaId);
    sum.unreported = sum.unreported.add(change);
    sum.account.addUnreported(change);
    return sum.account;
  }

  private QuotaSum getChangedSum(long quotaId) {
    QuotaSum sum = sumsByQuotaId.get(quotaId);
    if (sum == null) {
      sum = new QuotaSum(accounts.getAccount(quotaId));
      sumsByQuotaId.put(quotaId, sum);
    }
    changedSums.add(sum);
    return sum;
  }

  /** Returns the changed sums, or {@code all}, of the quotas up to {@code measuredIndex}. */
  List<QuotaUsage> takeSums(long measuredIndex, boolean all) {
    List<QuotaUsage> taken = new ArrayList<>();
    for (QuotaSum sum : new ArrayList<>(all ? sumsByQuotaId.values() : changedSums)) {
      long quotaId = sum.account.quotaId;
      if (quotaId <= measuredIndex) {
        taken.add(new QuotaUsage(quotaId, new Usage(sum.logCount, sum.bytes)));
        accounts.markReported(sum.account, sum.unreported);
        sum.unreported = Usage.ZERO;
        changedSums.remove(sum);
        if (sum.rowCount == 0) {
          sumsByQuotaId.remove(quotaId);
        }
      }
    }
    return taken;
  }

  void removeQuota(long quotaId) {
    QuotaSum sum = sumsByQuotaId.remove(quotaId);
    if (sum != null) {
      changedSums.remove(sum);
      orphanCount += sum.rowCount;
    }
  }

  /** Returns whether removed quotas have left more rows than the others have. */
  boolean isMostlyOrphaned() {
    return 2L * orphanCount > bytesByRow.size();
  }

  /** Withdraws the unreported writes from the accounts. The next measurement includes them. */
  void close() {
    changedSums.forEach(sum -> sum.account.addUnreported(Usage.ZERO.subtract(sum.unreported)));
  }
}
