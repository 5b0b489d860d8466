package io.gemlog.bench.tabs;

import static java.util.Objects.requireNonNull;

import io.gemlog.bench.result.Latency;
import io.gemlog.bench.tabs.UserScript.Action;
import io.gemlog.runtime.netty.NettyRuntime;
import org.jspecify.annotations.Nullable;

/** Performs each action of a script when it is due, in one tab after another. Owned by the loop. */
final class TabUser {
  final NettyRuntime loop;
  private final TabContext context;
  private final Room room;
  private final UserScript script;
  private final long startNanos;
  private @Nullable Tab tab;
  private boolean stopped;

  TabUser(TabContext context, NettyRuntime loop, Room room, UserScript script, long startNanos) {
    this.context = context;
    this.loop = loop;
    this.room = room;
    this.script = script;
    this.startNanos = startNanos;
  }

  void scheduleNextAction() {
    Action action = script.takeAction();
    if (action != null) {
      long dueNanos = startNanos + action.offsetNanos();
      loop.schedule(Math.max(0, dueNanos - System.nanoTime()), () -> runAction(action, dueNanos));
    }
  }

  /** The tab stays open. */
  void stopActions() {
    stopped = true;
    if (tab != null) {
      tab.stopRenewals();
    }
  }

  void closeTab() {
    if (tab != null) {
      tab.closeWhenSaved();
    }
  }

  private void runAction(Action action, long dueNanos) {
    if (stopped) {
      return;
    }
    context.metrics.recordLatency(Latency.PACER_LAG, dueNanos);
    switch (action.kind()) {
      case OPEN -> {
        closeTab();
        tab = new Tab(context, loop, room, dueNanos);
      }
      case TYPE, DRAG -> requireNonNull(tab).addEdit(dueNanos, action.sizeBytes());
      case MOVE_CURSOR -> requireNonNull(tab).moveCursor(dueNanos);
    }
    scheduleNextAction();
  }
}
