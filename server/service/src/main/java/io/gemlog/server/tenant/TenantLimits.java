package io.gemlog.server.tenant;

import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.Usage;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.SizeMeasurement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the refusal of a write for a quota or a prefix deletion. Owned by the loop. */
public final class TenantLimits {
  /** An update of properties up to this size may set a retention, which frees bytes. */
  private static final int MAX_EXEMPT_UPDATE_BYTES = 1 << 10;

  private final EventLoop loop;
  private final ClusterView view;
  private final QuotaAccounts accounts;

  TenantLimits(EventLoop loop, ClusterView view, QuotaAccounts accounts) {
    this.loop = loop;
    this.view = view;
    this.accounts = accounts;
  }

  /**
   * Returns why {@code write} must not make {@code append} and {@code slotChanges} to a log in the
   * state {@code before}, or null.
   */
  public @Nullable Refusal findRefusal(
      Write write, LogChange.Append append, List<LogChange> slotChanges, LogState before) {
    List<TenantRule> rules = view.getTenantRules().findPrefixRules(write.name());
    if (rules.isEmpty()) {
      return null;
    }
    for (TenantRule rule : rules) {
      if (rule instanceof PrefixDeletion deletion) {
        String message = "the logs under prefix=\"%s\" are being deleted, so log=%s cannot grow";
        return new Refusal(
            write.requestId(),
            RefusalCode.PREFIX_DELETING,
            0,
            message.formatted(deletion.prefix(), write.name()));
      }
    }
    Usage growth = computeGrowth(write.operation(), append, slotChanges, before);
    Refusal refusal = null;
    for (int index = 0; index < rules.size() && refusal == null; index++) {
      refusal = findQuotaRefusal(write, (PrefixQuota) rules.get(index), growth);
    }
    return refusal;
  }

  /** Returns what must fit the limits. A write that can lead to a trim always does. */
  private static Usage computeGrowth(
      WriteOperation operation,
      LogChange.Append append,
      List<LogChange> slotChanges,
      LogState before) {
    long bytes = SizeMeasurement.countBytes(append);
    if (operation instanceof WriteOperation.PutSnapshot put
        && slotChanges.getLast() instanceof LogChange.Append slot) {
      return new Usage(
          put.id().isNamed() ? UsageTable.countLogs(slot.name()) : 0,
          put.confirmed() ? 0 : bytes + SizeMeasurement.countBytes(slot));
    }
    boolean exempt =
        before.exists() && append.entries().count() == 0 && bytes <= MAX_EXEMPT_UPDATE_BYTES;
    return new Usage(before.exists() ? 0 : 1, exempt ? 0 : bytes);
  }

  private @Nullable Refusal findQuotaRefusal(Write write, PrefixQuota quota, Usage growth) {
    QuotaLimits limits = quota.limits();
    QuotaAccount account = accounts.getAccount(quota.id());
    if (exceedsLimit(account.getLogCount(), growth.logCount(), limits.maxLogs())) {
      String excess = "logCount=%d would exceed maxLogs=%d";
      return createRefusal(
          write,
          quota,
          RefusalCode.QUOTA_EXCEEDED,
          excess.formatted(account.getLogCount() + growth.logCount(), limits.maxLogs()));
    }
    if (exceedsLimit(account.getBytes(), growth.bytes(), limits.maxBytes())) {
      String excess = "bytes=%d would exceed maxBytes=%d";
      return createRefusal(
          write,
          quota,
          RefusalCode.QUOTA_EXCEEDED,
          excess.formatted(account.getBytes() + growth.bytes(), limits.maxBytes()));
    }
    Long rate = limits.bytesPerSecond();
    long levelBytes = rate == null ? 0 : account.getLevelBytes(rate, loop.getNanoTime());
    if (rate != null && levelBytes >= rate) {
      String excess = "the writes are bytes=%d ahead of bytesPerSecond=%d";
      return createRefusal(
          write, quota, RefusalCode.RATE_LIMITED, excess.formatted(levelBytes, rate));
    }
    return null;
  }

  private static boolean exceedsLimit(long used, long growth, @Nullable Long limit) {
    return limit != null && growth > 0 && used + growth > limit;
  }

  private static Refusal createRefusal(
      Write write, PrefixQuota quota, RefusalCode code, String excess) {
    return new Refusal(
        write.requestId(),
        code,
        0,
        "the quota of prefix=\"%s\" refuses the write to log=%s: %s"
            .formatted(quota.prefix(), write.name(), excess));
  }
}
