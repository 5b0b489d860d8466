package io.gemlog.server.tenant;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.replication.Primary;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import java.util.List;

/** What measuring and deleting need of a serving primary. Owned by the loop. */
public interface TenantShard {
  Primary getPrimary();

  /** Returns the state of a log or a slot, with every uncommitted record applied. */
  LogState getPendingState(LogName name);

  /** Returns the slots that hold the snapshots of {@code log}, at the same point. */
  List<LogName> listSlots(LogName log);

  /** Lists committed logs, in turn with the listings of clients. */
  void listLogs(NameRange range, ShardStorage.Callback<NameRange.Page> callback);

  /** Returns whether the writes of clients are waiting for capacity. */
  boolean isBacklogged();

  /** Appends the record that deletes {@code log} and its snapshots, if it exists. */
  void deleteLog(LogName log);
}
