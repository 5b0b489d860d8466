package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.replication.Primary;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What measuring and deleting need of a serving primary. Owned by the loop. */
public interface TenantShard {
  Primary getPrimary();

  /** Returns the state of a log or a slot, with every uncommitted record applied. */
  LogState getPendingState(LogName name);

  /** Returns the slots that hold the snapshots of {@code log}, at the same point. */
  List<LogName> listSlots(LogName log);

  /** Lists committed logs, in turn with the listings of clients. */
  void listLogs(NameRange range, ShardStorage.Callback<NameRange.Page> callback);

  /** Lists the names of absent logs too, in hash order, and otherwise like {@link #listLogs}. */
  void listNames(
      String prefix,
      @Nullable LogName afterName,
      int maxNames,
      ShardStorage.Callback<NameRange.Page> callback);

  /** Returns whether the writes of clients are waiting for capacity. */
  boolean isBacklogged();

  /**
   * Appends the record that deletes {@code log} and its snapshots, or releases its name. Returns
   * false if that must be repeated later.
   */
  boolean tryDeleteLog(LogName log);
}
