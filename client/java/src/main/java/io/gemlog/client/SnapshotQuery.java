package io.gemlog.client;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ReadResult;
import io.gemlog.protocol.message.ClientMessage.ReadSnapshot;
import io.gemlog.protocol.message.ClientMessage.SealedReadResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.snapshot.SnapshotId;

/** Implements {@link SnapshotClient#readSnapshot}. */
final class SnapshotQuery extends FutureQuery<LogSlice> {
  private final LogName name;
  private final SnapshotId snapshotId;

  SnapshotQuery(Inbox inbox, long deadlineNanos, LogName name, SnapshotId snapshotId) {
    super(inbox, deadlineNanos);
    this.name = name;
    this.snapshotId = snapshotId;
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  Message createAttempt() {
    return new ReadSnapshot(id, name, snapshotId);
  }

  @Override
  void handleResult(ClientMessage result) {
    if (result instanceof ReadResult read) {
      complete(toSlice(read));
    } else if (result instanceof SealedReadResult sealed) {
      fail(new IncompleteLogException(sealed.message(), toSlice(sealed.surviving())));
    }
  }

  private static LogSlice toSlice(ReadResult read) {
    return new LogSlice(read.state(), read.entries(), read.mark().branchId(), read.range());
  }
}
