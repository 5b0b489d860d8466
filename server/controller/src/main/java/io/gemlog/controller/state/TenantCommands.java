package io.gemlog.controller.state;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.TenantMessage.RulesChanged;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.RuleBucket;
import io.gemlog.protocol.tenant.TenantCommand;
import io.gemlog.protocol.tenant.TenantCommand.DeletePrefix;
import io.gemlog.protocol.tenant.TenantCommand.ForgetRevocations;
import io.gemlog.protocol.tenant.TenantCommand.ImportRules;
import io.gemlog.protocol.tenant.TenantCommand.MeasurePrefix;
import io.gemlog.protocol.tenant.TenantCommand.Revoke;
import io.gemlog.protocol.tenant.TenantCommand.RevokeBefore;
import io.gemlog.protocol.tenant.TenantCommand.SetQuota;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.protocol.tenant.TenantRules;
import io.gemlog.runtime.security.AccessToken;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides the commands that change the {@link TenantRules}. */
final class TenantCommands {
  /** The whole view must fit in one frame. */
  private static final int MAX_RULE_BYTES = Limits.MAX_FRAME_BYTES / 2;

  /** Only a revocation or a deletion may use this much of it, so that quotas block neither. */
  private static final int RESERVED_BYTES = MAX_RULE_BYTES / 4;

  /** The rules of a backup have fit, but arrive in another order, and their ids may grow. */
  private static final int MAX_IMPORTED_BYTES = MAX_RULE_BYTES + MAX_RULE_BYTES / 8;

  private static final int MAX_DELETION_COUNT = 256;
  private static final long MAX_CLOCK_DIFFERENCE_MILLIS = TimeUnit.MINUTES.toMillis(5);
  private static final long MILLIS_PER_SECOND = TimeUnit.SECONDS.toMillis(1);

  private final ClusterState state;

  private boolean importing;

  TenantCommands(ClusterState state) {
    this.state = state;
  }

  /** Changes the state, and returns the reply. */
  Message applyCommand(TenantCommand command) {
    importing = command instanceof ImportRules;
    try {
      return switch (command) {
        case Revoke revoke -> revokeSubject(revoke);
        case RevokeBefore revoke -> revokeBefore(revoke.subject(), revoke.issuedBeforeMillis());
        case ForgetRevocations forget -> forgetRevocations(forget.beforeMillis());
        case SetQuota set -> setQuota(set);
        case MeasurePrefix measure -> measurePrefix(measure.prefix());
        case DeletePrefix delete -> deletePrefix(delete);
        case ImportRules imported -> importRules(imported.rules());
      };
    } catch (IllegalArgumentException e) {
      return AdminResult.ofRefusal(String.valueOf(e.getMessage()));
    }
  }

  /** Removes {@code rule}, unless another has replaced it. */
  void removeRule(TenantRule rule) {
    if (rule.equals(getRules().findRule(rule.getClass(), rule.getKey()))) {
      state.publishRules(List.of(getRules().createRemoval(rule)));
    }
  }

  /** The claim {@code iat} has whole seconds, so the current second is revoked to its end. */
  private RulesChanged revokeSubject(Revoke revoke) {
    long leaderMillis = state.getTimestampMillis();
    checkArgument(
        revoke.clockMillis() >= leaderMillis - MAX_CLOCK_DIFFERENCE_MILLIS
            && revoke.clockMillis() <= leaderMillis + MAX_CLOCK_DIFFERENCE_MILLIS,
        "the client's clock shows %s and the leader's %s, which differ by more than 5 minutes",
        Instant.ofEpochMilli(revoke.clockMillis()),
        Instant.ofEpochMilli(leaderMillis));
    long nowSeconds = Math.max(revoke.clockMillis(), leaderMillis) / MILLIS_PER_SECOND;
    return revokeBefore(revoke.subject(), (nowSeconds + 1) * MILLIS_PER_SECOND);
  }

  private RulesChanged revokeBefore(String subject, long timeMillis) {
    Revocation stored = putRevocation(new Revocation(subject, timeMillis));
    return createReply(
        "the tokens of subject=%s that were issued before %s are revoked"
            .formatted(stored.subject(), Instant.ofEpochMilli(stored.issuedBeforeMillis())));
  }

  private Revocation putRevocation(Revocation revocation) {
    AccessToken.checkSubject(revocation.subject());
    Revocation earlier = getRules().findRule(Revocation.class, revocation.subject());
    if (earlier != null && earlier.issuedBeforeMillis() >= revocation.issuedBeforeMillis()) {
      return earlier;
    }
    putRule(revocation);
    return revocation;
  }

  private RulesChanged forgetRevocations(long beforeMillis) {
    List<RuleBucket> removals =
        getRules()
            .createRemovals(
                rule ->
                    rule instanceof Revocation revocation
                        && revocation.issuedBeforeMillis() < beforeMillis);
    if (!removals.isEmpty()) {
      state.publishRules(removals);
    }
    return createReply(
        "the revocations from before " + Instant.ofEpochMilli(beforeMillis) + " are forgotten");
  }

  private RulesChanged setQuota(SetQuota set) {
    checkPrefix(set.prefix());
    set.limits().validate();
    if (getRules().getIndex(set.prefix()) > set.expectedIndex()) {
      return createOutdatedReply();
    }
    PrefixQuota earlier = getRules().findRule(PrefixQuota.class, set.prefix());
    if (!set.limits().limitsNothing()) {
      long id = earlier == null ? getNextIndex() : earlier.id();
      putRule(new PrefixQuota(set.prefix(), id, set.limits()));
    } else if (earlier != null) {
      removeRule(earlier);
    }
    return createReply("prefix=\"%s\" has %s".formatted(set.prefix(), set.limits()));
  }

  private RulesChanged measurePrefix(String prefix) {
    putQuotaIfAbsent(prefix, QuotaLimits.NONE);
    return createReply("prefix=\"" + prefix + "\" is being measured");
  }

  private void putQuotaIfAbsent(String prefix, QuotaLimits limits) {
    checkPrefix(prefix);
    limits.validate();
    PrefixQuota earlier = getRules().findRule(PrefixQuota.class, prefix);
    if (earlier == null) {
      putRule(new PrefixQuota(prefix, getNextIndex(), limits));
    } else if (earlier.limits().limitsNothing() && !limits.limitsNothing()) {
      putRule(new PrefixQuota(prefix, earlier.id(), limits));
    }
  }

  private RulesChanged deletePrefix(DeletePrefix delete) {
    String prefix = delete.prefix();
    checkPrefix(prefix);
    checkArgument(!prefix.isEmpty(), "the prefix is empty, which would delete every log");
    if (getRules().findRule(PrefixDeletion.class, prefix) == null) {
      if (getRules().getIndex(prefix) > delete.expectedIndex()) {
        return createOutdatedReply();
      }
      Limits.checkLimit(
          "running prefix deletions", getRules().getDeletions().size() + 1L, MAX_DELETION_COUNT);
      putRule(new PrefixDeletion(prefix, getNextIndex()));
    }
    return createReply("the logs under prefix=\"" + prefix + "\" are being deleted");
  }

  private RulesChanged importRules(List<TenantRule> rules) {
    Limits.checkLimit("imported rules", rules.size(), ImportRules.MAX_RULE_COUNT);
    for (TenantRule rule : rules) {
      switch (rule) {
        case Revocation revocation -> putRevocation(revocation);
        case PrefixQuota quota -> putQuotaIfAbsent(quota.prefix(), quota.limits());
        case PrefixDeletion _ -> throw new IllegalArgumentException("a deletion is not imported");
      }
    }
    return createReply("imported ruleCount=" + rules.size());
  }

  private void putRule(TenantRule rule) {
    if (getRules().findRule(rule.getClass(), rule.getKey()) == null) {
      long bytes = (long) getRules().getEncodedBytes() + ByteWriter.encode(rule::writeTo).length;
      int limitBytes =
          importing
              ? MAX_IMPORTED_BYTES
              : MAX_RULE_BYTES - (rule instanceof PrefixQuota ? RESERVED_BYTES : 0);
      checkArgument(
          bytes <= limitBytes,
          "the revocations and quotas would take bytes=%d, which exceeds the limit of %d: remove quotas, or run `gemlog admin forget-revocations`",
          bytes,
          limitBytes);
    }
    state.publishRules(List.of(getRules().createPut(rule)));
  }

  private static void checkPrefix(String prefix) {
    Limits.checkLimit("prefix bytes", prefix.getBytes(UTF_8).length, Limits.MAX_NAME_BYTES);
    checkArgument(
        prefix.chars().noneMatch(value -> value < ' ' || value == 0x7f),
        "prefix contains a control character");
  }

  private TenantRules getRules() {
    return state.getView().getTenantRules();
  }

  private long getNextIndex() {
    return state.getView().getIndex() + 1;
  }

  private RulesChanged createReply(String text) {
    return new RulesChanged(/* applied= */ true, state.getView().getIndex(), text);
  }

  private RulesChanged createOutdatedReply() {
    return new RulesChanged(/* applied= */ false, state.getView().getIndex(), "");
  }
}
