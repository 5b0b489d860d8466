package io.gemlog.storage.index;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.state.ServerState;
import io.gemlog.storage.state.ShardLogs;

/** Removes {@link DroppedLogs} from the indexes in memory, in slices. Owned by the loop. */
public record IndexPurger(EventLoop loop, ServerState state) {
  private static final int SLICE_LOGS = 2048;

  public DroppedLogs createCollector() {
    return new DroppedLogs(state.identity.hasher());
  }

  public void removeLogs(DroppedLogs dropped) {
    Runnable task = () -> {};
    for (var section : dropped.getRemovalsByReplicaId().entrySet()) {
      ShardLogs logs = state.findLogs(section.getKey());
      var reader = new ByteReader(section.getValue().getArray(), 0, section.getValue().getSize());
      Runnable next = task;
      task = logs == null ? next : () -> removeSlice(logs, reader, next);
    }
    task.run();
  }

  private void removeSlice(ShardLogs logs, ByteReader removals, Runnable onRemoved) {
    for (int count = 0; count < SLICE_LOGS && removals.hasRemaining(); count++) {
      logs.removeLog(IndexUpdate.readFrom(removals).fingerprint());
    }
    loop.schedule(
        0, removals.hasRemaining() ? () -> removeSlice(logs, removals, onRemoved) : onRemoved);
  }
}
