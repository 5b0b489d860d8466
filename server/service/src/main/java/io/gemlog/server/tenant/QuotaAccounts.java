package io.gemlog.server.tenant;

import io.gemlog.protocol.message.TenantMessage.QuotaTotal;
import io.gemlog.protocol.message.TenantMessage.TotalsKind;
import io.gemlog.protocol.message.TenantMessage.UsageTotals;
import io.gemlog.protocol.message.TenantMessage.WrittenBytes;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;

/** The {@link QuotaAccount}s that a server has written under or heard of. Owned by the loop. */
final class QuotaAccounts {
  private final EventLoop loop;
  private final Long2ObjectHashMap<QuotaAccount> accountsById = new Long2ObjectHashMap<>();
  private final Set<QuotaAccount> accountsWithWrites = new LinkedHashSet<>();
  private final Set<QuotaAccount> accountsInReport = new LinkedHashSet<>();

  QuotaAccounts(EventLoop loop) {
    this.loop = loop;
  }

  QuotaAccount getAccount(long quotaId) {
    return accountsById.computeIfAbsent(quotaId, (long id) -> new QuotaAccount(id));
  }

  void removeAccount(long quotaId) {
    accountsById.remove(quotaId);
  }

  void addWriteBytes(QuotaAccount account, long bytes, long bytesPerSecond) {
    account.addWriteBytes(bytes, bytesPerSecond, loop.getNanoTime());
    accountsWithWrites.add(account);
  }

  /** Notes that the open report includes {@code change} of {@code account}. */
  void markReported(QuotaAccount account, Usage change) {
    account.markReported(change);
    accountsInReport.add(account);
  }

  /** Returns the written bytes for the open report. */
  List<WrittenBytes> takeWrites() {
    List<WrittenBytes> writes = new ArrayList<>();
    for (QuotaAccount account : accountsWithWrites) {
      writes.add(new WrittenBytes(account.quotaId, account.takeWriteBytes()));
      accountsInReport.add(account);
    }
    accountsWithWrites.clear();
    return writes;
  }

  /** Ends the open report, which was answered or lost. */
  void finishReport() {
    accountsInReport.forEach(QuotaAccount::finishReport);
    accountsInReport.clear();
  }

  void applyTotals(UsageTotals message) {
    if (message.kind() == TotalsKind.ALL) {
      accountsById.values().forEach(account -> account.setTotal(Usage.ZERO, false));
    }
    for (QuotaTotal total : message.totals()) {
      QuotaAccount account = getAccount(total.quotaId());
      account.setTotal(total.usage(), message.kind() == TotalsKind.LOWER_BOUNDS);
      account.setLevelBytes(total.levelBytes(), loop.getNanoTime());
    }
  }
}
