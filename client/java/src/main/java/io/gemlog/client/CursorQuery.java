package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.VerifyCursor;
import io.gemlog.protocol.message.Message;

/** Implements {@link GemlogClient#verifyCursor}. */
final class CursorQuery extends FutureQuery<LogCursor> {
  private final LogName name;
  private final LogCursor cursor;

  CursorQuery(Inbox inbox, long deadlineNanos, LogName name, LogCursor cursor) {
    super(inbox, deadlineNanos);
    this.name = name;
    this.cursor = cursor;
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  Message createAttempt() {
    return new VerifyCursor(id, name, cursor);
  }

  @Override
  void handleRemoval(TrimmedException removal) {
    fail(removal);
  }

  @Override
  void handleResult(ClientMessage result) {
    if (result instanceof ReadResult read) {
      complete(cursor.withBranch(read.mark().branchId()));
    }
  }
}
