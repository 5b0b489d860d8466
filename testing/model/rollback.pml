/* One server's disk misses a rollback of all others, and returns before or after a recovery without it.
 * recovery.md describes the property and the rules. */

#ifndef EPOCHS
#define EPOCHS 9
#endif

#define STORED_BRANCHES 1
#define MISSING_VIEW 2
#define EPOCH_AHEAD 3
#define BRANCH_ID 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* A timeline is 1 before the rollback and 2 after it. It stands for the random part of a branch's id. */
typedef History {
  byte epoch;
  byte branches[EPOCHS + 1] /* The timeline in which a recovery began each epoch, or 0. */
}

History cluster, snapshot, stored_view;
byte timeline = 1;
byte disk_epoch;
byte logged_epoch, logged_timeline; /* The id of the branch in the write-ahead log. */
bool is_running = true, needs_recovery;

/* History: the property reads it, and the server does not. */
byte disk_timeline;
byte reused_epoch; /* The first epoch of the recovery after the rollback. */

hidden byte i, branch_epoch, is_admitted, history_holds, joins_holds;

inline copy_history(source, target) {
  target.epoch = source.epoch;
  for (i : 1 .. EPOCHS) {
    target.branches[i] = source.branches[i]
  }
  skip
}

inline find_branch(last_epoch) {
  branch_epoch = last_epoch;
  do
  :: branch_epoch == 0 || cluster.branches[branch_epoch] != 0 -> break
  :: else -> branch_epoch--
  od;
  skip
}

inline follow_view() {
  copy_history(cluster, stored_view);
  find_branch(cluster.epoch);
  logged_epoch = branch_epoch;
  logged_timeline = cluster.branches[branch_epoch]
}

inline start_server() {
  if
  :: stored_view.epoch > 0 ->
    find_branch(stored_view.epoch);
    /* A leader that is behind a stored view accepts no server. */
    is_admitted = (stored_view.epoch <= cluster.epoch
      && (!HAS(STORED_BRANCHES) || cluster.branches[branch_epoch] == stored_view.branches[branch_epoch]))
  :: else ->
    find_branch(disk_epoch);
    is_admitted = !HAS(MISSING_VIEW) ||
      ((branch_epoch == 0 || (branch_epoch <= logged_epoch
        && (!HAS(BRANCH_ID) || cluster.branches[logged_epoch] == logged_timeline)))
      && (!HAS(EPOCH_AHEAD) || disk_epoch <= cluster.epoch))
  fi;
#ifdef REPLAY
  printf("> disk_epoch=%d view_epoch=%d reused_epoch=%d admitted=%d\n",
    disk_epoch, stored_view.epoch, reused_epoch, is_admitted);
#endif
  history_holds = !is_admitted || disk_timeline == timeline || needs_recovery || disk_epoch < reused_epoch;
  assert(history_holds);
  joins_holds = is_admitted || timeline == 2;
  assert(joins_holds);
  is_running = is_admitted;
  if
  :: is_admitted -> follow_view()
  :: else
  fi;
  skip
}

init {
  d_step { cluster.epoch = 1; disk_timeline = 1 };
end:
  do
  :: d_step { !needs_recovery && cluster.epoch < EPOCHS -> cluster.epoch++ }
  /* A fence and a reopening. */
  :: d_step {
      cluster.epoch + 2 <= EPOCHS && !(needs_recovery && is_running) ->
      cluster.epoch = cluster.epoch + 2;
      cluster.branches[cluster.epoch] = timeline;
      reused_epoch = (needs_recovery -> cluster.epoch : reused_epoch);
      needs_recovery = false
    }
  :: d_step {
      is_running && !needs_recovery ->
      disk_epoch = cluster.epoch;
      disk_timeline = timeline;
      follow_view()
    }
  :: d_step { is_running = false }
  :: d_step { !is_running -> stored_view.epoch = 0 }
  :: d_step { snapshot.epoch == 0 -> copy_history(cluster, snapshot) }
  :: d_step {
      !is_running && snapshot.epoch > 0 && timeline == 1 ->
      copy_history(snapshot, cluster);
      timeline = 2;
      needs_recovery = true
    }
  :: d_step { !is_running -> start_server() }
  od
}
