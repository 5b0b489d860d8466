package io.gemlog.server.tenant;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.producer.Producer;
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

  /** Exceeds what a producer's second append adds to the property updates of its first. */
  private static final int PRODUCER_GROWTH_BYTES = 128;

  private record Excess(RefusalCode code, String text) {}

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
    return rules.isEmpty() || write.operation() instanceof WriteOperation.DiscardSnapshot
        ? null
        : findRefusal(
            write.requestId(),
            write.name(),
            rules,
            computeGrowth(write, append, slotChanges, before));
  }

  /** Returns whether a quota limits the number of logs that include {@code name}. */
  public boolean countsLogs(LogName name) {
    return view.getTenantRules().findPrefixRules(name).stream()
        .anyMatch(rule -> rule instanceof PrefixQuota quota && quota.limits().maxLogs() != null);
  }

  /** Returns why the smallest append to a log in {@code state} would be refused now, or null. */
  public @Nullable String findAppendRefusal(LogName name, LogState state) {
    List<TenantRule> rules = view.getTenantRules().findPrefixRules(name);
    Refusal refusal = findRefusal(0, name, rules, new Usage(state.exists() ? 0 : 1, 1));
    return refusal == null ? null : refusal.message();
  }

  private @Nullable Refusal findRefusal(
      long requestId, LogName name, List<TenantRule> rules, Usage growth) {
    for (TenantRule rule : rules) {
      if (rule instanceof PrefixDeletion deletion) {
        String message =
            "the logs under prefix=\"%s\" are being deleted, so log=%s cannot grow"
                .formatted(deletion.prefix(), name);
        return new Refusal(requestId, RefusalCode.PREFIX_DELETING, 0, message);
      }
    }
    for (TenantRule rule : rules) {
      Excess excess = findExcess((PrefixQuota) rule, growth);
      if (excess != null) {
        String message =
            "the quota of prefix=\"%s\" refuses a write to log=%s: %s"
                .formatted(rule.getKey(), name, excess.text());
        return new Refusal(requestId, excess.code(), 0, message);
      }
    }
    return null;
  }

  /** Returns what must fit the limits. A write that can lead to a trim always does. */
  private static Usage computeGrowth(
      Write write, LogChange.Append append, List<LogChange> slotChanges, LogState before) {
    WriteOperation operation = write.operation();
    long bytes = SizeMeasurement.countBytes(append);
    if (operation instanceof WriteOperation.PutSnapshot put
        && slotChanges.getLast() instanceof LogChange.Append slot) {
      return new Usage(
          put.id().isNamed() ? UsageTable.countLogs(slot.name()) : 0,
          put.confirmed() ? 0 : bytes + SizeMeasurement.countBytes(slot));
    }
    if (operation instanceof WriteOperation.Fork fork && fork.remainingBytes() > 0) {
      return new Usage(before.exists() ? 0 : 1, bytes + fork.remainingBytes());
    }
    Producer producer = write.order().producer();
    if (producer != null
        && producer.announcedBytes() > 0
        && append.entries().count() == 0
        && (!before.exists() || ForkProperties.isStaged(before.properties()))) {
      // The announced append rewrites the producer's properties.
      return new Usage(
          before.exists() ? 0 : 1, 2 * bytes + PRODUCER_GROWTH_BYTES + producer.announcedBytes());
    }
    boolean exempt =
        before.exists() && append.entries().count() == 0 && bytes <= MAX_EXEMPT_UPDATE_BYTES;
    return new Usage(before.exists() ? 0 : 1, exempt ? 0 : bytes);
  }

  private @Nullable Excess findExcess(PrefixQuota quota, Usage growth) {
    QuotaLimits limits = quota.limits();
    QuotaAccount account = accounts.getAccount(quota.id());
    long logCount = account.getLogCount() + growth.logCount();
    if (growth.logCount() > 0 && limits.maxLogs() != null && logCount > limits.maxLogs()) {
      return new Excess(
          RefusalCode.QUOTA_EXCEEDED,
          "logCount=" + logCount + " would exceed maxLogs=" + limits.maxLogs());
    }
    long bytes = account.getBytes() + growth.bytes();
    if (growth.bytes() > 0 && limits.maxBytes() != null && bytes > limits.maxBytes()) {
      return new Excess(
          RefusalCode.QUOTA_EXCEEDED,
          "bytes=" + bytes + " would exceed maxBytes=" + limits.maxBytes());
    }
    Long rate = limits.bytesPerSecond();
    long levelBytes = rate == null ? 0 : account.getLevelBytes(rate, loop.getNanoTime());
    return rate != null && levelBytes >= rate
        ? new Excess(
            RefusalCode.RATE_LIMITED,
            "the writes are bytes=" + levelBytes + " ahead of bytesPerSecond=" + rate)
        : null;
  }
}
