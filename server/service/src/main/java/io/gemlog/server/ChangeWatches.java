package io.gemlog.server;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.protocol.message.ClientMessage.FeedResult;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The consumers of the change feed that wait at one primary for a commit under their prefix. Each
 * is answered once, with a position just before that commit, so it never reads the changes of other
 * prefixes. Owned by the loop.
 */
final class ChangeWatches extends FairTask {
  /** Moves waiting positions past other prefixes' changes, which a reconnection would scan. */
  private static final long REFRESH_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** One request. */
  static final class Watch {
    private final ClientSession session;
    private final long requestId;
    private @Nullable Group group;

    Watch(ClientSession session, long requestId) {
      this.session = session;
      this.requestId = requestId;
    }

    void leaveGroup() {
      if (group != null) {
        group.removeWatch(this);
        group = null;
      }
    }
  }

  /** The watches of one prefix. */
  private final class Group {
    final byte[] prefix;
    final SequencedMap<Watch, FeedPosition> positions = new LinkedHashMap<>();

    /** Once the group is due, the prefix had no change through this sequence. */
    long throughSequence;

    Group(byte[] prefix) {
      this.prefix = prefix;
    }

    void removeWatch(Watch watch) {
      positions.remove(watch);
      if (positions.isEmpty()) {
        groupsByPrefix.remove(prefix, this);
      }
    }
  }

  private final EventLoop loop;
  private final Supplier<HistoryMark> historyMark;
  private final NavigableMap<byte[], Group> groupsByPrefix = new TreeMap<>(Arrays::compareUnsigned);
  private final Queue<Group> dueGroups = new ArrayDeque<>();
  private boolean refreshScheduled;
  private boolean stopped;

  ChangeWatches(EventLoop loop, Supplier<HistoryMark> historyMark) {
    super(loop);
    this.loop = loop;
    this.historyMark = historyMark;
  }

  /** {@code position} must be at the commit sequence. */
  void addWatch(Watch watch, byte[] prefix, FeedPosition position) {
    watch.leaveGroup();
    watch.group = groupsByPrefix.computeIfAbsent(prefix, Group::new);
    watch.group.positions.put(watch, position);
  }

  /** The shard's latest commit has changed the log {@code name}. */
  void onCommit(LogName name) {
    if (groupsByPrefix.isEmpty()) {
      return;
    }
    byte[] bytes = name.getBytes();
    // A prefix of the name that is below a key is also a prefix of what the two have in common.
    Map.Entry<byte[], Group> entry = groupsByPrefix.floorEntry(bytes);
    while (entry != null) {
      byte[] prefix = entry.getKey();
      if (name.startsWith(prefix)) {
        groupsByPrefix.remove(prefix);
        addDueGroup(entry.getValue(), historyMark.get().sequence() - 1);
        entry = groupsByPrefix.lowerEntry(prefix);
      } else {
        entry = groupsByPrefix.floorEntry(Arrays.copyOf(bytes, Arrays.mismatch(prefix, bytes)));
      }
    }
    if (!refreshScheduled && !groupsByPrefix.isEmpty()) {
      refreshScheduled = true;
      loop.schedule(REFRESH_DELAY_NANOS, this::answerAllWatches);
    }
  }

  /** Redirects all watches. */
  void onStopped() {
    stopped = true;
    answerAllWatches();
  }

  private void answerAllWatches() {
    refreshScheduled = false;
    groupsByPrefix
        .values()
        .forEach(group -> addDueGroup(group, stopped ? 0 : historyMark.get().sequence()));
    groupsByPrefix.clear();
  }

  private void addDueGroup(Group group, long throughSequence) {
    group.throughSequence = throughSequence;
    dueGroups.add(group);
    requestSteps();
  }

  @Override
  protected boolean runStep() {
    Group group = dueGroups.peek();
    if (group != null && group.positions.isEmpty()) {
      dueGroups.remove();
    } else if (group != null) {
      Map.Entry<Watch, FeedPosition> first = requireNonNull(group.positions.pollFirstEntry());
      answerWatch(first.getKey(), first.getValue(), group.throughSequence);
    }
    return !dueGroups.isEmpty();
  }

  private void answerWatch(Watch watch, FeedPosition position, long throughSequence) {
    watch.session.getChangeWatches().removeWatch(watch.requestId);
    if (stopped) {
      watch.session.redirectRequest(watch.requestId);
      return;
    }
    FeedPosition next =
        position.advanceTo(
            ScanPoint.ofHash(position.endHash()), throughSequence, historyMark.get());
    watch.session.send(new FeedResult(watch.requestId, List.of(), next, /* needsScan= */ false));
  }
}
