package io.gemlog.check.workload;

import static io.gemlog.protocol.Failures.unwrapFailure;

import io.gemlog.check.checker.Promise;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.RejectedException.Reason;
import io.gemlog.client.admin.AdminException;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The only writer of a tenant's logs and of one log of a neighbor, whose name differs only in the
 * prefix's last character. It changes the quota, deletes the prefix, and compares the logs with its
 * acknowledged writes. It is deterministic and never blocks, so the simulator runs it too.
 */
public final class TenantUser {
  private static final int NAME_COUNT = 12;
  private static final int MAX_ENTRY_BYTES = 300;
  private static final int MAX_RETAINED_ENTRIES = 100_000;
  private static final Duration DELETION_WAIT = Duration.ofSeconds(10);
  private static final Set<Reason> TENANT_REASONS =
      Set.of(Reason.QUOTA_EXCEEDED, Reason.RATE_LIMITED, Reason.PREFIX_DELETING);

  private final GemlogClient client;
  private final TenantAdmin tenants;
  private final String stem;
  private final String prefix;
  private final String neighbor;
  private final BooleanSupplier salvaged;
  private final RandomGenerator random;
  private final Consumer<ModelCheck> onChecked;
  private final List<String> names = new ArrayList<>();
  private final Set<String> expectedLogs = new TreeSet<>();

  /** The names with a write of unknown outcome. They are neither written nor compared again. */
  private final Set<String> logsWithUnknownOutcome = new TreeSet<>();

  private int nameCount;
  private boolean deletionInDoubt;
  private boolean forbidden;

  /** Why {@link #compareUsage} has not yet succeeded, or null. */
  private @Nullable String unsettledReason = "the usage has not been compared";

  /** Uses the names that start with {@code stem}. It ends once a shard is {@code salvaged}. */
  public TenantUser(
      GemlogClient client,
      TenantAdmin tenants,
      String stem,
      BooleanSupplier salvaged,
      RandomGenerator random,
      Consumer<ModelCheck> onChecked) {
    this.client = client;
    this.tenants = tenants;
    this.stem = stem;
    this.prefix = stem + "/";
    this.neighbor = stem + "0";
    this.salvaged = salvaged;
    this.random = random;
    this.onChecked = onChecked;
    while (names.size() < NAME_COUNT) {
      names.add(createName());
    }
  }

  private String createName() {
    return prefix + nameCount++;
  }

  private boolean hasEnded() {
    return forbidden || salvaged.getAsBoolean();
  }

  /** Writes or compares once. The previous step must be complete. */
  public CompletableFuture<?> performStep() {
    return hasEnded() ? CompletableFuture.allOf() : handleFailure(startStep());
  }

  private CompletableFuture<?> startStep() {
    int choice = random.nextInt(40);
    String log = names.get(random.nextInt(NAME_COUNT));
    if (deletionInDoubt || choice == 0) {
      return deletePrefix();
    } else if (choice < 3) {
      return tenants.setQuota(prefix, drawLimits());
    } else if (choice < 6) {
      return compareLogs();
    } else if (choice < 9) {
      return appendToNeighbor();
    } else if (choice < 12) {
      return recordWrite(log, client.delete(log), /* exists= */ false);
    } else if (choice < 16) {
      return client.getLastEntryNumber(log).thenCompose(last -> client.trim(log, last));
    }
    List<byte[]> entries = List.of(new byte[random.nextInt(MAX_ENTRY_BYTES)], new byte[1]);
    return recordWrite(log, client.appendBatch(log, entries), /* exists= */ true);
  }

  private QuotaLimits drawLimits() {
    return new QuotaLimits(
        random.nextInt(4) == 0 ? null : random.nextLong(NAME_COUNT / 2, 2 * NAME_COUNT),
        random.nextBoolean() ? null : random.nextLong(1_000, 20_000),
        random.nextInt(4) > 0 ? null : random.nextLong(100, 2_000));
  }

  private CompletableFuture<?> recordWrite(String log, CompletableFuture<?> write, boolean exists) {
    return write.whenComplete(
        (_, failure) -> {
          if (failure == null && exists) {
            expectedLogs.add(log);
          } else if (failure == null) {
            expectedLogs.remove(log);
          } else if (unwrapFailure(failure) instanceof OutcomeUnknownException) {
            logsWithUnknownOutcome.add(log);
            names.replaceAll(name -> name.equals(log) ? createName() : name);
          }
        });
  }

  private CompletableFuture<?> appendToNeighbor() {
    return client
        .append(neighbor, new byte[1])
        .handle(
            (_, failure) -> {
              if (failure == null) {
                expectedLogs.add(neighbor);
              } else if (hasReason(failure, TENANT_REASONS)) {
                throw new AssertionError("the neighbor was refused: " + failure.getMessage());
              }
              return null;
            });
  }

  private CompletableFuture<?> deletePrefix() {
    deletionInDoubt = true;
    return tenants
        .deletePrefix(prefix, DELETION_WAIT)
        .thenCompose(
            _ -> {
              deletionInDoubt = false;
              expectedLogs.removeIf(log -> log.startsWith(prefix));
              return compareLogs();
            });
  }

  /** Returns the logs under the prefix. */
  private CompletableFuture<List<String>> compareLogs() {
    return client
        .list(stem)
        .thenApply(
            logs -> {
              Set<String> actual = new TreeSet<>(logs);
              Set<String> expected = new TreeSet<>(expectedLogs);
              actual.removeIf(log -> log.equals(neighbor) && !expected.contains(neighbor));
              actual.removeAll(logsWithUnknownOutcome);
              expected.removeAll(logsWithUnknownOutcome);
              if (!actual.equals(expected)) {
                throw new AssertionError("found logs=" + actual + ", expected " + expected);
              }
              onChecked.accept(new ModelCheck(Promise.TENANTS, prefix, null));
              return logs.stream().filter(log -> log.startsWith(prefix)).toList();
            });
  }

  /** Returns why the usage must be compared again once the faults have ended, or null. */
  public @Nullable String findUnsettledReason() {
    return hasEnded() ? null : unsettledReason;
  }

  /**
   * Compares the usage with the retained entries, tests a quota of exactly that many logs, and
   * removes it. Both are approximate only while reports are under way, so they must settle.
   */
  public CompletableFuture<?> compareUsage() {
    if (findUnsettledReason() == null) {
      return CompletableFuture.allOf();
    }
    return handleFailure(
        deletionInDoubt
            ? deletePrefix()
            : compareLogs().thenCompose(this::readUsage).thenCompose(this::compareReportedUsage));
  }

  private CompletableFuture<Usage> readUsage(List<String> logs) {
    CompletableFuture<Usage> sum = CompletableFuture.completedFuture(new Usage(logs.size(), 0));
    for (String log : logs) {
      sum =
          sum.thenCombine(
              client.readLast(log, MAX_RETAINED_ENTRIES),
              (usage, slice) -> usage.add(new Usage(0, countBytes(slice.entries()))));
    }
    return sum;
  }

  private static long countBytes(List<Entry> entries) {
    return entries.stream()
        .mapToLong(entry -> ByteWriter.getVarLongSize(entry.data().length) + entry.data().length)
        .sum();
  }

  private CompletableFuture<?> compareReportedUsage(Usage expected) {
    return tenants
        .getUsage(prefix)
        .thenCompose(
            usage -> {
              if (!expected.equals(new Usage(usage.logCount(), usage.bytes()))) {
                unsettledReason = "found " + usage + ", expected " + expected;
                return CompletableFuture.allOf();
              }
              return testQuota(expected.logCount());
            });
  }

  private CompletableFuture<Void> testQuota(long logCount) {
    String log = createName();
    unsettledReason = "a quota of maxLogs=" + logCount + " has not refused a further log";
    return tenants
        .setQuota(prefix, new QuotaLimits(logCount, null, null))
        .thenCompose(
            _ ->
                recordWrite(log, client.append(log, new byte[1]), /* exists= */ true)
                    .handle((_, failure) -> hasReason(failure, Set.of(Reason.QUOTA_EXCEEDED))))
        .thenCompose(
            refused ->
                tenants
                    .setQuota(prefix, QuotaLimits.NONE)
                    .thenRun(() -> unsettledReason = refused ? null : unsettledReason));
  }

  private CompletableFuture<?> handleFailure(CompletableFuture<?> step) {
    return step.handle(
        (_, failure) -> {
          Throwable cause = failure == null ? null : unwrapFailure(failure);
          if (cause instanceof AdminException refusal) {
            forbidden |= String.valueOf(refusal.getMessage()).contains("does not permit");
          } else if (cause != null
              && !hasEnded()
              && !(cause instanceof OutcomeUnknownException)
              && (!(cause instanceof RejectedException)
                  || hasReason(cause, Set.of(Reason.INVALID)))) {
            onChecked.accept(new ModelCheck(Promise.TENANTS, prefix, cause.toString()));
          }
          return null;
        });
  }

  private static boolean hasReason(@Nullable Throwable failure, Set<Reason> reasons) {
    return failure != null
        && unwrapFailure(failure) instanceof RejectedException rejection
        && reasons.contains(rejection.getReason());
  }
}
