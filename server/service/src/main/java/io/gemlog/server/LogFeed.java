package io.gemlog.server;

import static io.gemlog.protocol.Checks.checkState;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.EntryRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the commits of one log to its subscriptions, in rounds. A subscription gets all that has
 * committed since its last delivery in one message, which it shares with the others of its
 * connection, so the cost per entry falls as the rate rises. Owned by the loop. See
 * journal/large-fan-out.md.
 */
final class LogFeed extends FairTask {
  private static final int MAX_SHARING_SUBSCRIPTIONS = 1024;

  // A step serves this many subscriptions while the recent entries are small.
  private static final int MAX_STEP_SUBSCRIPTIONS = 16;
  private static final int MAX_SMALL_BYTES = 2 << 10;

  /** With fewer subscriptions that read the storage, a page is unlikely to be needed again. */
  static final int MIN_SHARING_READERS = 4;

  final LogName name;

  private final MemoryAccount memory;
  private final RecentEntries recent;

  /** Null unless several subscriptions have been reading since the last time that none was. */
  private @Nullable SharedPages sharedPages;

  /** The subscriptions that read the storage, or wait for their turn to do so. */
  private int readerCount;

  /** A removal leaves null, and an addition goes last, so that neither disturbs a round. */
  private final List<@Nullable Subscription> subscriptions = new ArrayList<>(1);

  private boolean sortedByClient = true;
  private int subscriptionCount;
  private int conditionalCount;

  /** The subscriptions whose condition must be tested at every append. */
  private int appendDependentCount;

  /** Whether the log is an unpublished fork, which {@link ShardFeeds} maintains. */
  boolean staged;

  // The current round.
  private int nextIndex;
  private int endIndex;

  private boolean roundDue;

  LogFeed(EventLoop loop, MemoryAccount memory, LogName name) {
    super(loop);
    this.name = name;
    this.memory = memory;
    this.recent = new RecentEntries(memory);
  }

  int getSubscriptionCount() {
    return subscriptionCount;
  }

  void addReader() {
    readerCount++;
  }

  void removeReader() {
    if (--readerCount == 0 && sharedPages != null) {
      sharedPages.releaseMemory();
      sharedPages = null;
    }
  }

  /** Returns the start of the result of {@code request} if another reader has read it, or null. */
  @Nullable List<Entry> findSharedEntries(EntryRequest request) {
    return sharedPages == null ? null : sharedPages.findEntries(request);
  }

  /** Offers consecutive {@code entries} from the storage to the other readers. */
  void shareEntries(List<Entry> entries) {
    if (readerCount >= MIN_SHARING_READERS && !entries.isEmpty()) {
      if (sharedPages == null) {
        sharedPages = new SharedPages(memory);
      }
      sharedPages.addPage(entries);
    }
  }

  void addSubscription(Subscription subscription) {
    if (nextIndex == endIndex && subscriptions.size() > 2 * subscriptionCount) {
      sortSubscriptions();
    }
    subscription.feedIndex = subscriptions.size();
    subscriptions.add(subscription);
    countSubscription(subscription, 1);
  }

  void removeSubscription(Subscription subscription) {
    subscriptions.set(subscription.feedIndex, null);
    countSubscription(subscription, -1);
  }

  private void countSubscription(Subscription subscription, int change) {
    sortedByClient = false;
    subscriptionCount += change;
    conditionalCount += subscription.isConditional() ? change : 0;
    appendDependentCount += subscription.dependsOnAppends() ? change : 0;
  }

  List<Subscription> copySubscriptions() {
    List<Subscription> copy = new ArrayList<>(subscriptionCount);
    for (Subscription subscription : subscriptions) {
      if (subscription != null) {
        copy.add(subscription);
      }
    }
    return copy;
  }

  private void sortSubscriptions() {
    List<Subscription> sorted = copySubscriptions();
    sorted.sort(Comparator.comparingLong(subscription -> subscription.getSession().getClientId()));
    subscriptions.clear();
    for (Subscription subscription : sorted) {
      subscription.feedIndex = subscriptions.size();
      subscriptions.add(subscription);
    }
    sortedByClient = true;
  }

  /** {@code change} has resulted in {@code state}. */
  void onCommit(LogChange change, LogState state) {
    boolean onlyAddsEntries =
        change instanceof LogChange.Append append && append.propertyUpdates().isEmpty();
    if ((onlyAddsEntries ? appendDependentCount : conditionalCount) > 0) {
      endViolatedSubscriptions(change, state);
    }
    if (change instanceof LogChange.Reset reset && !reset.state().exists()) {
      for (Subscription subscription : copySubscriptions()) {
        if (subscription.isDeletedIn(reset.state())) {
          subscription.endAtDelete(recent.getEntries(), reset.state());
        }
      }
    }
    if (change instanceof LogChange.Append append && append.entries().count() > 0) {
      addEntries(append);
    } else if (change instanceof LogChange.Append append
        && ForkProperties.hasStagedKey(append.propertyUpdates())) {
      copySubscriptions().forEach(Subscription::readIfBehind); // A fork has been published.
    }
  }

  /** Delivers the entries of {@code append}, which has at least one. */
  void addEntries(LogChange.Append append) {
    recent.addAppend(append);
    roundDue = true;
    requestSteps();
  }

  /** Loads what {@link #addEntries} reads, and returns an arbitrary value. */
  int prefetchState() {
    return subscriptions.size() + (int) recent.getCostBytes();
  }

  private void endViolatedSubscriptions(LogChange change, LogState state) {
    for (int index = 0; index < subscriptions.size(); index++) {
      Subscription subscription = subscriptions.get(index);
      if (subscription != null && subscription.isConditionViolatedBy(change, state)) {
        subscription.endAtViolation(recent.getEntries());
      } else if (subscription != null && change instanceof LogChange.Append append) {
        subscription.observeAppend(append);
      }
    }
  }

  @Override
  protected boolean runStep() {
    if (nextIndex == endIndex) {
      startRound();
    }
    // The loop reads the clock after each step, which takes a fifth of a small delivery's time.
    int stepEnd =
        nextIndex + (recent.getCostBytes() > MAX_SMALL_BYTES ? 1 : MAX_STEP_SUBSCRIPTIONS);
    while (nextIndex < Math.min(stepEnd, endIndex)) {
      nextIndex = offerEntries(nextIndex, endIndex);
    }
    if (nextIndex < endIndex) {
      return true;
    }
    recent.removeMarkedAppends();
    return roundDue;
  }

  private void startRound() {
    if (!sortedByClient) {
      sortSubscriptions();
    }
    recent.markAppends();
    roundDue = false;
    nextIndex = 0;
    endIndex = subscriptions.size();
    // In a short loop of their own, the cache misses of the subscriptions overlap.
    for (int index = 0; index < endIndex; index++) {
      Subscription subscription = requireNonNull(subscriptions.get(index));
      checkState(
          subscription.feedIndex == index && !subscription.hasEnded(),
          "a subscription has lost its index, or has ended");
    }
  }

  /**
   * Serves the subscription at {@code index}, and those after it that can share its message.
   * Returns the index of the next one, which is at most {@code limitIndex}.
   */
  private int offerEntries(int index, int limitIndex) {
    Subscription first = subscriptions.get(index);
    List<Entry> entries =
        first == null ? List.of() : first.selectRecentEntries(recent.getEntries());
    if (first == null || entries.isEmpty()) {
      return index + 1;
    }
    int maxEnd = Math.min(index + MAX_SHARING_SUBSCRIPTIONS, limitIndex);
    int end = index + 1;
    while (end < maxEnd && first.canShareDelivery(subscriptions.get(end), entries)) {
      end++;
    }
    if (end == index + 1) {
      first.deliverTail(entries);
    } else {
      first.deliverSharedTail(subscriptions.subList(index, end), entries);
    }
    return end;
  }
}
