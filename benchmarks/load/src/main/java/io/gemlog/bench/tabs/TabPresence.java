package io.gemlog.bench.tabs;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a tab exchanges cursors with the other tabs of its room. Owned by the loop. */
sealed interface TabPresence permits SocketPresence, LogPresence {
  static TabPresence open(TabContext context, TabClient client, Room room, long dueNanos) {
    return context.shape.presence().usesLog()
        ? new LogPresence(context, client, room, dueNanos)
        : new SocketPresence(context, client, room, dueNanos);
  }

  void setState(long dueNanos);

  /** Announces that the tab is about to close. */
  void removeState();

  default void stopRenewals() {}

  /** Any thread may call this. */
  default Stream<CheckedSubscription> streamSubscriptions() {
    return Stream.empty();
  }

  /** Says what the tab has yet to send or to receive, or returns null. Any thread may call this. */
  @Nullable String findLag();
}
