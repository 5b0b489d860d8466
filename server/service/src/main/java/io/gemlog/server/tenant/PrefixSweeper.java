package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.replication.Primary;
import io.gemlog.server.tenant.StepQueue.Completion;
import io.gemlog.server.tenant.StepQueue.Outcome;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the logs of one shard under the prefix of each {@link PrefixDeletion}, a page at a time.
 *
 * <p>A primary whose view has the deletion creates no such log, and every later primary's view has
 * it too. So a listing that follows the commit of all earlier records is complete, and the shard is
 * finished for good once the deletes of its last page have committed. Owned by the loop.
 */
final class PrefixSweeper implements StepQueue.Task {
  private static final int PAGE_NAMES = 128;
  private static final int ABSENT_PAGE_NAMES = 1024;

  /** More deletions than this share a sweep, which may have to pass all names of the shard. */
  private static final int MAX_SEPARATE_SWEEPS = 8;

  private static final class Sweep {
    final Set<PrefixDeletion> deletions;

    /** The prefix of every one of the {@link #deletions}. */
    final String prefix;

    String afterName = "";
    boolean listed;

    // A second pass releases the absent names that are reserved for forks. It lists the existing
    // logs too, so a shared sweep needs no other.
    boolean listsAbsentNames;
    @Nullable LogName afterAbsentName;

    /** The next step follows the commit of this sequence. */
    long awaitedSequence;

    Sweep(List<PrefixDeletion> deletions, long awaitedSequence) {
      this.deletions = new LinkedHashSet<>(deletions);
      this.prefix =
          deletions.stream()
              .map(PrefixDeletion::prefix)
              .reduce(PrefixSweeper::findCommonPrefix)
              .orElseThrow();
      this.listsAbsentNames = deletions.size() > 1;
      this.awaitedSequence = awaitedSequence;
    }

    boolean isSeparate() {
      return deletions.size() == 1 && !listed;
    }
  }

  private final TenantShard shard;
  private final Primary primary;
  private final ClusterView view;
  private final Runnable finishListener;
  private final Set<PrefixDeletion> knownDeletions = new LinkedHashSet<>();
  private final Set<PrefixDeletion> finishedDeletions = new LinkedHashSet<>();

  /** In the order of service, so that a large deletion does not delay a small one. */
  private final Deque<Sweep> sweeps = new ArrayDeque<>();

  PrefixSweeper(TenantShard shard, ClusterView view, Runnable finishListener) {
    this.shard = shard;
    this.primary = shard.getPrimary();
    this.view = view;
    this.finishListener = finishListener;
  }

  /** Follows the deletions of the view, and returns whether a step is due. */
  boolean updateDeletions() {
    Set<PrefixDeletion> deletions = new LinkedHashSet<>(view.getTenantRules().getDeletions());
    knownDeletions.retainAll(deletions);
    finishedDeletions.retainAll(deletions);
    for (PrefixDeletion deletion : deletions) {
      if (knownDeletions.add(deletion)) {
        sweeps.add(new Sweep(List.of(deletion), primary.getStorage().getLastSequence()));
      }
    }
    return !sweeps.isEmpty();
  }

  List<Long> getFinishedIds() {
    return finishedDeletions.stream().map(PrefixDeletion::id).toList();
  }

  @Override
  public void runStep(Completion completion) {
    sweeps.forEach(sweep -> sweep.deletions.retainAll(knownDeletions));
    sweeps.removeIf(sweep -> sweep.deletions.isEmpty());
    if (sweeps.isEmpty() || primary.getState() != Primary.State.SERVING) {
      completion.finishStep(Outcome.IDLE);
      return;
    }
    combineSweeps();
    Sweep sweep = sweeps.removeFirst();
    sweeps.addLast(sweep);
    if (primary.getConfiguration().isSealed()) {
      // Its listing may lack logs, and its survivors may be last copies, until `accept-loss`.
      completion.finishStep(Outcome.RETRY_LATER);
    } else if (primary.getStorage().getCommitSequence() < sweep.awaitedSequence) {
      completion.finishStep(Outcome.RETRY_SOON);
    } else if (sweep.listed) {
      sweeps.removeLast();
      finishedDeletions.addAll(sweep.deletions);
      finishListener.run();
      completion.finishStep(sweeps.isEmpty() ? Outcome.IDLE : Outcome.CONTINUE);
    } else {
      listPage(sweep, completion);
    }
  }

  private void combineSweeps() {
    List<PrefixDeletion> deletions =
        sweeps.stream()
            .filter(Sweep::isSeparate)
            .flatMap(sweep -> sweep.deletions.stream())
            .toList();
    if (deletions.size() > MAX_SEPARATE_SWEEPS) {
      sweeps.removeIf(Sweep::isSeparate);
      sweeps.add(new Sweep(deletions, primary.getStorage().getLastSequence()));
    }
  }

  private static String findCommonPrefix(String left, String right) {
    int length = 0;
    while (length < Math.min(left.length(), right.length())
        && left.codePointAt(length) == right.codePointAt(length)) {
      length += Character.charCount(left.codePointAt(length));
    }
    return left.substring(0, length);
  }

  private void listPage(Sweep sweep, Completion completion) {
    var callback =
        new ShardStorage.Callback<NameRange.Page>() {
          @Override
          public void onResult(NameRange.Page page) {
            completion.finishStep(deletePage(sweep, page));
          }

          @Override
          public void onUnavailable(String reason) {
            completion.finishStep(Outcome.RETRY_LATER);
          }
        };
    if (sweep.listsAbsentNames) {
      shard.listNames(sweep.prefix, sweep.afterAbsentName, ABSENT_PAGE_NAMES, callback);
    } else {
      shard.listLogs(new NameRange(sweep.prefix, sweep.afterName, PAGE_NAMES), callback);
    }
  }

  private Outcome deletePage(Sweep sweep, NameRange.Page page) {
    if (primary.findAppendDelay() != null || (shard.isBacklogged() && !page.names().isEmpty())) {
      return Outcome.RETRY_SOON;
    }
    long startSequence = primary.getStorage().getLastSequence();
    for (LogName name : page.names()) {
      if (sweep.listsAbsentNames
          && primary.getStorage().getLastSequence() - startSequence >= PAGE_NAMES) {
        sweep.awaitedSequence = primary.getStorage().getLastSequence();
        return Outcome.CONTINUE;
      }
      if (view.getTenantRules().findPrefixRules(name).stream().anyMatch(sweep.deletions::contains)
          && !shard.tryDeleteLog(name)) {
        sweep.awaitedSequence = primary.getStorage().getLastSequence();
        return Outcome.RETRY_SOON;
      }
      sweep.afterName = name.toString();
      sweep.afterAbsentName = sweep.listsAbsentNames ? name : null;
    }
    sweep.listed = page.last() && sweep.listsAbsentNames;
    sweep.listsAbsentNames |= page.last();
    if (page.names().isEmpty()) {
      return Outcome.RETRY_SOON;
    }
    sweep.awaitedSequence = primary.getStorage().getLastSequence();
    return Outcome.CONTINUE;
  }
}
