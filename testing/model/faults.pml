/* Restarts and disk faults. A stopped server is a slow one, so stop and start are one step. */

/* A fault takes effect through a later change, so none occurs in the last version. */
#define CAN_RESTART (restart_count < RESTARTS && version < CHANGES)
#define CAN_LOSE_DISK (lost_count < LOST && version < CHANGES)

/* Registers a new incarnation. Acknowledgments of the old one may still be in flight. */
inline restart(s) {
  restart_count++;
  incarnations[s]++;
  clean_members = clean_members & ~SET(s);
  is_old_disk_detectable = is_old_disk_detectable || old_disk_servers == SET(s);
  for (i : 0 .. SERVERS - 1) {
    WHEN(!CONTAINS(VIEW(i).members | JOINERS(i), s)) processes[i].acknowledged[s] = 0 END
  }
  leave_epoch(s);
  clear_proposal(s);
  advance_view(s, version)
}

inline restart_cleanly(s) {
  logs[s].durable = logs[s].tail;
  restart(s);
  clean_members = clean_members | (CURRENT.incarnations[s] == incarnations[s] - 1) << s
}

/* Loses the unsynced records and the commit point. */
inline crash(s) {
  copy_log(logs[s], logs[s], logs[s].durable);
  logs[s].commit = 0;
  restart(s)
}

inline lose_disk(s) {
  lost_count++;
  copy_log(logs[s], logs[s], 0);
  restart(s);
  trusted_since[s] = incarnations[s];
  record_disk_loss(s, incarnations[s])
}

/* The process keeps running, as it may behind a partition. */
inline declare_lost(s) {
  lost_count++;
  trusted_since[s] = incarnations[s] + 1;
  record_disk_loss(s, incarnations[s] + 1)
}

inline save_old_disk(s) {
  is_old_disk_used = true;
  old_disk_servers = SET(s);
  copy_log(logs[s], old_disk, logs[s].durable)
}

inline restore_old_disk(s, is_detected) {
  copy_log(old_disk, logs[s], old_disk.tail);
  copy_log(old_disk, old_disk, 0);
  old_disk_servers = 0;
  is_old_disk_detectable = false;
  restart(s);
  WHEN(is_detected) trusted_since[s] = incarnations[s] END;
  record_disk_loss(s, incarnations[s])
}

/* Zeroes what the last version never reads, so that states which differ only in it merge. */
inline discard_fault_state() {
  restart_count = 0;
  lost_count = 0;
  clean_members = 0;
  old_disk_servers = 0;
  is_old_disk_used = false;
  is_old_disk_detectable = false;
  copy_log(old_disk, old_disk, 0)
}
