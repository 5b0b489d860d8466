package io.gemlog.replication;

import io.gemlog.protocol.shard.LogChange;
import java.util.ArrayList;
import java.util.List;

/** Records the events of one {@link Primary}. */
final class RecordingListener implements PrimaryListener {
  final Primary primary;
  final List<Primary.State> states = new ArrayList<>();
  final List<String> committedLogs = new ArrayList<>();

  /** The commit sequence at the last {@link #onCommitsFinished}. */
  long reportedCommitSequence;

  int tickCount;

  /** The result of {@link #hasTickWork}. */
  boolean busy;

  RecordingListener(Primary primary) {
    this.primary = primary;
  }

  @Override
  public void onStateChanged(Primary.State state) {
    states.add(state);
  }

  @Override
  public void onCommit(LogChange change) {
    committedLogs.add(change.name().toString());
  }

  @Override
  public void onCommitsFinished() {
    reportedCommitSequence = primary.getStorage().getCommitSequence();
  }

  @Override
  public void onTick(long nowNanos) {
    tickCount++;
  }

  @Override
  public boolean hasTickWork() {
    return busy;
  }

  @Override
  public void onActivated() {}
}
