package io.gemlog.replication;

import java.util.List;

/**
 * Keeps a server that is a member of no shard from joining any until it has copied the bulk of all
 * of them. Saves would otherwise wait for a disk and an event loop that the copy keeps busy. Owned
 * by the loop. See journal/catch-up.md.
 */
final class JoinGate {
  private boolean open;

  boolean isOpen() {
    return open;
  }

  void onTick(List<Replica> replicas) {
    boolean copying = false;
    for (Replica replica : replicas) {
      ReplicaRole role = replica.getRole();
      if (role instanceof Primary || role instanceof Backup) {
        open = true;
        return;
      }
      copying |= role instanceof Learner learner && learner.isCopyingBulk();
    }
    open = !copying;
  }
}
