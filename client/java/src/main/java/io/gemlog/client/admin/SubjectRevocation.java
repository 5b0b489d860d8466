package io.gemlog.client.admin;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.TenantMessage.ChangeRules;
import io.gemlog.protocol.message.TenantMessage.RulesChanged;
import io.gemlog.protocol.tenant.TenantCommand.RevokeBefore;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.runtime.EventLoop;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link TenantAdmin#revokeSubject}. It fixes the time before which tokens are revoked,
 * so a repeated or late attempt changes nothing. Owned by the loop. See journal/revocation-time.md.
 */
final class SubjectRevocation {
  private static final long MILLIS_PER_SECOND = TimeUnit.SECONDS.toMillis(1);

  /** The caller may be the issuer, so its clock counts if it is ahead, by up to this much. */
  private static final long MAX_CALLER_LEAD_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /** Up to this lead, the call waits until the cluster's clock has passed the caller's too. */
  private static final long MAX_AWAITED_LEAD_MILLIS = 2_000;

  /** Covers an issuer whose clock is slightly behind. */
  private static final long ISSUER_LAG_MILLIS = 100;

  private static final long MAX_WAIT_MILLIS = 5_000;

  private final AdminOperation<RuleChange> operation;
  private final EventLoop loop;
  private final String subject;

  SubjectRevocation(AdminOperation<RuleChange> operation, String subject) {
    this.operation = operation;
    this.loop = operation.getLoop();
    this.subject = subject;
  }

  /** The claim {@code iat} has whole seconds, so the current second is revoked to its end. */
  static long getEndOfSecond(long nowMillis) {
    return (nowMillis / MILLIS_PER_SECOND + 1) * MILLIS_PER_SECOND;
  }

  void start(@Nullable Instant issuedBefore) {
    long callerMillis = loop.getClockMillis();
    operation.fetchView(
        view ->
            ClusterTime.fetch(
                operation,
                view,
                time -> {
                  if (issuedBefore == null) {
                    revokeUntilNow(view, callerMillis, time.latestMillis());
                  } else {
                    storeAfterTime(view, issuedBefore.toEpochMilli(), time.latestMillis());
                  }
                }));
  }

  /** Sparing an earlier token would be worse than refusing a later one. */
  private void revokeUntilNow(ClusterView view, long callerMillis, long clusterMillis) {
    long leadMillis = callerMillis - clusterMillis;
    if (leadMillis > MAX_CALLER_LEAD_MILLIS) {
      operation.fail(
          "the client's clock shows %s and the cluster's %s, which differ by more than 5 minutes"
              .formatted(Instant.ofEpochMilli(callerMillis), Instant.ofEpochMilli(clusterMillis)),
          /* timedOut= */ false);
      return;
    }
    storeAfterTime(
        view,
        getEndOfSecond(Math.max(callerMillis, clusterMillis)),
        leadMillis > MAX_AWAITED_LEAD_MILLIS ? callerMillis : clusterMillis);
  }

  /** A client that fetches a token because of this revocation thus gets a valid one. */
  private void storeAfterTime(ClusterView view, long timeMillis, long nowMillis) {
    if (timeMillis > nowMillis + MAX_WAIT_MILLIS) {
      operation.fail(
          "issuedBefore=%s is after the cluster's time=%s"
              .formatted(Instant.ofEpochMilli(timeMillis), Instant.ofEpochMilli(nowMillis)),
          /* timedOut= */ false);
      return;
    }
    loop.schedule(
        TimeUnit.MILLISECONDS.toNanos(Math.max(0, timeMillis + ISSUER_LAG_MILLIS - nowMillis)),
        () ->
            operation.callLeader(
                new ChangeRules(new RevokeBefore(subject, timeMillis), ChangeRules.NO_ID),
                reply -> confirmChange(view, (RulesChanged) reply, loop.getNanoTime())));
  }

  /** A server that has not confirmed accepts no token once its lease has ended. */
  private void confirmChange(ClusterView view, RulesChanged change, long storedNanos) {
    ViewConfirmation.start(
        operation,
        view,
        change.viewIndex(),
        result -> {
          if (result.isolatedShard() != null) {
            operation.setProgress(
                "the revocation is stored, but shard=%d may still accept the tokens, since none of its members has confirmed it. It applies once they reach the controllers"
                    .formatted(result.isolatedShard()));
            operation.fetchView(next -> confirmChange(next, change, storedNanos));
            return;
          }
          long leaseEndNanos =
              storedNanos + (result.serverIds().isEmpty() ? 0 : Revocation.MAX_DELAY_NANOS);
          loop.schedule(
              Math.max(0, leaseEndNanos - loop.getNanoTime()),
              () -> operation.future.complete(new RuleChange(change.text(), result.serverIds())));
        });
  }
}
