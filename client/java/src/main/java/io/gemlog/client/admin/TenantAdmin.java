package io.gemlog.client.admin;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Checks;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.protocol.message.TenantMessage.GetPrefixStatus;
import io.gemlog.protocol.message.TenantMessage.PrefixStatus;
import io.gemlog.protocol.message.TenantMessage.RulesChanged;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantCommand;
import io.gemlog.protocol.tenant.TenantCommand.DeletePrefix;
import io.gemlog.protocol.tenant.TenantCommand.ForgetRevocations;
import io.gemlog.protocol.tenant.TenantCommand.ImportRules;
import io.gemlog.protocol.tenant.TenantCommand.MeasurePrefix;
import io.gemlog.protocol.tenant.TenantCommand.SetQuota;
import io.gemlog.protocol.tenant.TenantRule;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.ConcurrentModificationException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Revokes subjects, limits and measures prefixes, and deletes them: see docs/tenants.md. Its
 * operations behave as those of its {@link AdminClient}, and need a token with {@code admin} unless
 * they say otherwise.
 */
public final class TenantAdmin {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long {@link #setQuota} waits for the measurement of the existing logs. */
  private static final long MEASUREMENT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AdminClient admin;
  private final Duration timeout;
  private final long changeId;

  TenantAdmin(AdminClient admin, Duration timeout) {
    this(admin, timeout, ChangeRules.NO_ID);
  }

  private TenantAdmin(AdminClient admin, Duration timeout, long changeId) {
    this.admin = admin;
    this.timeout = timeout;
    this.changeId = changeId;
  }

  /**
   * Returns a view for one attempt of a {@link #setQuota} or {@link #startDeletion} that its caller
   * may repeat with the same random {@code id} and {@code expectedIndex}. It applies once.
   */
  public TenantAdmin withChangeId(long id) {
    return new TenantAdmin(admin, timeout, id);
  }

  /**
   * Invalidates the tokens of {@code subject} that were issued until now, or have no {@code iat}.
   * One that is issued after the completion is valid. It fails with an unknown outcome while all
   * members of a shard may lack the revocation.
   */
  public CompletableFuture<RuleChange> revokeSubject(String subject) {
    return revokeSubject(subject, /* issuedBefore= */ null);
  }

  /** Revokes like {@link #revokeSubject(String)}, up to a result of {@link #getRevocationTime}. */
  public CompletableFuture<RuleChange> revokeSubject(
      String subject, @Nullable Instant issuedBefore) {
    Checks.checkWellFormed("subject", subject);
    return admin.startOperation(
        timeout, operation -> new SubjectRevocation(operation, subject).start(issuedBefore));
  }

  /** Returns the end of the current second by the cluster's clock alone, for a revocation. */
  public CompletableFuture<Instant> getRevocationTime() {
    return admin.startOperation(
        timeout,
        operation ->
            operation.fetchView(
                view ->
                    ClusterTime.fetch(
                        operation,
                        view,
                        time ->
                            operation.future.complete(
                                Instant.ofEpochMilli(
                                    SubjectRevocation.getEndOfSecond(time.latestMillis()))))));
  }

  /** Removes the revocations from before {@code time}, which revives their unexpired tokens. */
  public CompletableFuture<String> forgetRevocations(Instant time) {
    return runCommand(new ForgetRevocations(time.toEpochMilli()));
  }

  /** Replaces all limits of {@code prefix}. {@link QuotaLimits#NONE} removes its quota. */
  public CompletableFuture<RuleChange> setQuota(String prefix, QuotaLimits limits) {
    return setQuota(prefix, limits, /* expectedIndex= */ null);
  }

  /**
   * Like {@link #setQuota(String, QuotaLimits)}, but fails with a {@link
   * ConcurrentModificationException} if a rule of the prefix may have changed after {@code
   * expectedIndex}, a view index of {@link #getStatus}.
   */
  public CompletableFuture<RuleChange> setQuota(
      String prefix, QuotaLimits limits, @Nullable Long expectedIndex) {
    Checks.checkWellFormed("prefix", prefix);
    limits.validate();
    return admin.startOperation(
        timeout,
        operation ->
            changePrefix(
                operation,
                prefix,
                expectedIndex,
                index -> new SetQuota(prefix, limits, index),
                reply -> {
                  if (reply.applied()) {
                    awaitMeasurement(operation, prefix, reply);
                  } else {
                    operation.future.completeExceptionally(
                        new ConcurrentModificationException(
                            "the rules of prefix=%s may have changed since version=%d"
                                .formatted(prefix, expectedIndex)));
                  }
                }));
  }

  private static void awaitMeasurement(
      AdminOperation<RuleChange> operation, String prefix, RulesChanged reply) {
    long endNanos = operation.getLoop().getNanoTime() + MEASUREMENT_WAIT_NANOS;
    pollStatus(
        operation,
        prefix,
        status ->
            status.unmeasuredShards().isEmpty() || operation.getLoop().getNanoTime() >= endNanos,
        MIN_POLL_INTERVAL_NANOS,
        status -> {
          String text =
              status.unmeasuredShards().isEmpty()
                  ? reply.text()
                  : reply.text() + "; its existing logs count once they have been measured";
          confirmIndex(
              operation,
              reply.viewIndex(),
              serverIds -> operation.future.complete(new RuleChange(text, serverIds)));
        });
  }

  /** Returns the quotas, ordered by prefix. It needs no leader. */
  public CompletableFuture<List<PrefixQuota>> listQuotas() {
    return listRules()
        .thenApply(
            rules ->
                rules.stream()
                    .filter(PrefixQuota.class::isInstance)
                    .map(PrefixQuota.class::cast)
                    .toList());
  }

  /**
   * Returns the usage of any prefix. Without a quota, the servers first read its logs, and then
   * keep it current for 10 minutes.
   */
  public CompletableFuture<PrefixUsage> getUsage(String prefix) {
    Checks.checkWellFormed("prefix", prefix);
    return admin.startOperation(timeout, operation -> fetchUsage(operation, prefix));
  }

  private static void fetchUsage(AdminOperation<PrefixUsage> operation, String prefix) {
    pollStatus(
        operation,
        prefix,
        status -> status.unmeasuredShards().isEmpty(),
        MIN_POLL_INTERVAL_NANOS,
        status -> {
          if (status.limits() == null) {
            changeRules(
                operation, new MeasurePrefix(prefix), reply -> fetchUsage(operation, prefix));
          } else {
            operation.future.complete(
                new PrefixUsage(
                    prefix,
                    status.usage().logCount(),
                    status.usage().bytes(),
                    requireNonNull(status.limits())));
          }
        });
  }

  /**
   * Deletes every log under {@code prefix}, fenced or not, and refuses to create any meanwhile. The
   * servers finish this even after {@code waitLimit}, and a repeated call waits for them. It needs
   * {@code manage} on the whole prefix instead of {@code admin}.
   */
  public CompletableFuture<Void> deletePrefix(String prefix, Duration waitLimit) {
    return startDeletion(prefix, null)
        .thenCompose(reply -> awaitDeletion(prefix, reply.viewIndex(), waitLimit));
  }

  /**
   * The first half of {@link #deletePrefix}. With an {@code expectedIndex} from {@link #getStatus},
   * it is not applied if a deletion of the prefix may have ended since.
   */
  public CompletableFuture<RulesChanged> startDeletion(
      String prefix, @Nullable Long expectedIndex) {
    Checks.checkWellFormed("prefix", prefix);
    return admin.startOperation(
        timeout,
        operation ->
            changePrefix(
                operation,
                prefix,
                expectedIndex,
                index -> new DeletePrefix(prefix, index),
                operation.future::complete));
  }

  /** Completes once the deletion at {@code viewIndex} has ended, and logs can be created again. */
  public CompletableFuture<Void> awaitDeletion(String prefix, long viewIndex, Duration waitLimit) {
    return admin.startOperation(
        waitLimit,
        operation -> {
          operation.markChangeSent();
          pollStatus(
              operation,
              prefix,
              status -> status.deletionId() == null || status.deletionId() > viewIndex,
              MIN_POLL_INTERVAL_NANOS,
              status ->
                  confirmIndex(
                      operation, status.viewIndex(), serverIds -> operation.future.complete(null)));
        });
  }

  /**
   * Returns the rules of exactly {@code prefix}. It needs {@code admin}, or {@code manage} on it.
   */
  public CompletableFuture<PrefixStatus> getStatus(String prefix) {
    Checks.checkWellFormed("prefix", prefix);
    return admin.startOperation(
        timeout,
        operation ->
            pollStatus(
                operation,
                prefix,
                status -> true,
                MIN_POLL_INTERVAL_NANOS,
                operation.future::complete));
  }

  /**
   * Returns the revocations and quotas, ordered by key, for a backup. It needs no leader, and
   * {@code read} on every log suffices.
   */
  public CompletableFuture<List<TenantRule>> listRules() {
    return admin.startOperation(
        timeout,
        operation ->
            CurrentRules.fetchView(
                operation,
                view ->
                    operation.future.complete(
                        view.getTenantRules()
                            .streamRules(TenantRule.class, 0)
                            .filter(TenantAdmin::isPermanent)
                            .sorted(Comparator.comparing(TenantRule::getKey))
                            .toList())));
  }

  private static boolean isPermanent(TenantRule rule) {
    return !(rule instanceof PrefixDeletion)
        && !(rule instanceof PrefixQuota quota && quota.limits().limitsNothing());
  }

  /** Adds up to {@link ImportRules#MAX_RULE_COUNT} results of {@link #listRules}. */
  public CompletableFuture<String> importRules(List<TenantRule> rules) {
    return runCommand(new ImportRules(List.copyOf(rules)));
  }

  private CompletableFuture<String> runCommand(TenantCommand command) {
    return admin.startOperation(
        timeout,
        operation ->
            changeRules(operation, command, reply -> operation.future.complete(reply.text())));
  }

  private static void changeRules(
      AdminOperation<?> operation, TenantCommand command, Consumer<RulesChanged> next) {
    operation.callLeader(
        new ChangeRules(command, ChangeRules.NO_ID), reply -> next.accept((RulesChanged) reply));
  }

  /**
   * Runs the compare-and-set once for {@code expectedIndex}. Without one, it repeats it for the
   * leader's latest view index until it applies.
   */
  private void changePrefix(
      AdminOperation<?> operation,
      String prefix,
      @Nullable Long expectedIndex,
      LongFunction<TenantCommand> createCommand,
      Consumer<RulesChanged> next) {
    if (expectedIndex != null) {
      // An old index of the caller's is merely outdated, unless the caller repeats this change.
      boolean needsReceipt = changeId != ChangeRules.NO_ID;
      changeOnce(operation, createCommand.apply(expectedIndex), needsReceipt, next);
      return;
    }
    operation.callLeader(
        new GetPrefixStatus(prefix),
        status ->
            changeOnce(
                operation,
                createCommand.apply(((PrefixStatus) status).viewIndex()),
                /* needsReceipt= */ true,
                reply -> {
                  if (reply.applied()) {
                    next.accept(reply);
                  } else {
                    changePrefix(operation, prefix, /* expectedIndex= */ null, createCommand, next);
                  }
                }));
  }

  /** With {@code needsReceipt}, it fails as unknown if an earlier attempt may have been applied. */
  private void changeOnce(
      AdminOperation<?> operation,
      TenantCommand command,
      boolean needsReceipt,
      Consumer<RulesChanged> next) {
    long id = changeId == ChangeRules.NO_ID ? operation.getLoop().getRandom().nextLong() : changeId;
    operation.callLeader(
        new ChangeRules(command, id),
        reply -> {
          RulesChanged changed = (RulesChanged) reply;
          if (needsReceipt && !changed.applied() && !changed.text().isEmpty()) {
            operation.future.completeExceptionally(
                new AdminException(
                    "the change may have been made: " + changed.text(),
                    /* timeout= */ false,
                    /* outcomeUnknown= */ true));
          } else {
            next.accept(changed);
          }
        });
  }

  private static void pollStatus(
      AdminOperation<?> operation,
      String prefix,
      Predicate<PrefixStatus> isFinal,
      long intervalNanos,
      Consumer<PrefixStatus> next) {
    operation.callLeader(
        new GetPrefixStatus(prefix),
        reply -> {
          PrefixStatus status = (PrefixStatus) reply;
          if (isFinal.test(status)) {
            next.accept(status);
            return;
          }
          operation.setProgress(describeProgress(status));
          long nextNanos = Math.min(intervalNanos + intervalNanos / 2, MAX_POLL_INTERVAL_NANOS);
          operation
              .getLoop()
              .schedule(
                  intervalNanos, () -> pollStatus(operation, prefix, isFinal, nextNanos, next));
        });
  }

  private static String describeProgress(PrefixStatus status) {
    return status.deletionId() == null
        ? "the servers continue to measure the prefix, in shards such as "
            + status.unmeasuredShards()
        : "the servers continue to delete the prefix, in shards such as %s. One that is unavailable or sealed must first return to service"
            .formatted(status.unfinishedShards());
  }

  private static void confirmIndex(
      AdminOperation<?> operation, long viewIndex, Consumer<List<Integer>> next) {
    operation.fetchView(
        view ->
            ViewConfirmation.start(
                operation, view, viewIndex, result -> next.accept(result.serverIds())));
  }
}
