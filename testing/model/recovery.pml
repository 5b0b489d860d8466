/* Witnesses, recovery and salvage of one shard. Spin explores every order of the steps below. */

#include "recovery/state.pml"
#include "recovery/properties.pml"
#include "recovery/replication.pml"
#include "recovery/recovery.pml"

#define STEP(guard) d_step { (guard) ->
#define DONE ; finish_step(__LINE__) }

inline finish_step(line_number) {
#ifdef REPLAY
  printf("> server=%d runs recovery.pml:%d\n", s, line_number);
  printf(">   version=%d epoch=%d primary=%d members=%d witnesses=%d fenced=%d\n", version,
    CURRENT.epoch, CURRENT.primary, CURRENT.members, CURRENT.witnesses, CURRENT.is_fenced);
  for (i : 0 .. SERVERS * SLOTS - 1) {
    WHEN(i % SLOTS == 0 || logs[i].appointment != 0)
      printf(">   server=%d view=%d slot=%d start=%d commit=%d log=", i / SLOTS,
        processes[i / SLOTS].view, i % SLOTS, logs[i].start, logs[i].commit);
      for (j : 1 .. logs[i].tail) {
        printf("%d", logs[i].epochs[j])
      }
      printf("\n")
    END
  }
#endif
  discard_old_configurations()
}

/* A fault takes effect through a later change, so none occurs in the last version. */
#define CAN_FAIL(s) (version < LAST_VERSION && holder_since[s] != 0)

inline restart(server) {
  restarted_in[server] = version;
  advance_view(server, version);
  for (i : 0 .. SERVERS - 1) {
    processes[server].acknowledged[i] = 0
  }
  skip
}

inline reboot(server) {
  rebooted_in[server] = version;
  restart(server)
}

inline remove_guarantor(server) {
  for (i : 1 .. SEQUENCES) {
    guarantors[i] = guarantors[i] & ~SET(server)
  }
  skip
}

inline record_disk_loss(server) {
  remove_guarantor(server);
  reboot(server)
}

inline empty_disk(server) {
  lost_count++;
  lost_in[server] = version;
  clear_log(REPLICA(server));
  drop_segments(server);
  record_disk_loss(server)
}

inline roll_back(server, log) {
  old_count++;
  if
  :: log.tail > log.start ->
    limit = log.tail - 1;
    truncate_log(log, limit)
  :: else -> clear_log(log)
  fi;
  record_disk_loss(server)
}

proctype run_server(byte s) {
  byte servers, witnesses, omitted;
  do
  :: STEP(processes[s].view < version) advance_view(s, processes[s].view + 1) DONE
  /* The first record of an epoch is its start, and the only one until that commits. */
  :: STEP(IS_PRIMARY(s) && REPLICA(s).tail < (VIEW(s).epoch > seal_epoch && seal_epoch != 0 -> SEQUENCES : RECORDS)
        && (IS_SERVING(s) || REPLICA(s).epochs[REPLICA(s).tail] != VIEW(s).epoch))
      REPLICA(s).tail++;
      REPLICA(s).epochs[REPLICA(s).tail] = VIEW(s).epoch DONE
#if SALVAGE
  :: STEP(IS_PRIMARY(s) && (IS_SERVING(s) || !HAS(BOUNDARY_COMMIT)) && VIEW(s).epoch > 1 && seal_epoch == 0)
      record_boundary(s) DONE
#endif
  :: STEP(IS_PRIMARY(s) && REPLICA(s).commit < REPLICA(s).tail) try_commit(s) DONE
  :: STEP(!VIEW(s).is_fenced && ((SIZE(VIEW(s).members) == COPIES && holder_since[s] == 0) || IS_MEMBER(s)
        || (!HAS(RETENTION) && VIEW(s).named_in[s] == 0)))
      drop_segments(s);
      WHEN(VIEW(s).named_in[s] == 0 && !IS_EXCLUDED(REPLICA(s))) clear_log(REPLICA(s)) END DONE
  :: STEP(CAN_PROPOSE(s) && !CURRENT.is_fenced && version + 1 < LAST_VERSION) publish_fence(s) DONE

  /* `servers` are the members that `s` keeps, or the servers whose inventories it has. */
  :: atomic {
      CAN_PROPOSE(s) && (IS_MEMBER(s) || CURRENT.is_fenced) ->
      select (servers : 1 .. ALL_SERVERS);
      select (witnesses : 0 .. ALL_SERVERS);
#if DAMAGED
      if
      :: omitted = (HAS(OMISSION_DAMAGE) -> damaged_servers : CURRENT.witnesses)
      :: skip
      fi;
#endif
      if
      :: STEP(CURRENT.is_fenced)
          WHEN(CONTAINS(servers, s) && !CONTAINS(witnesses, s) && SIZE(witnesses) < COPIES)
            recover_shard(s, servers, omitted, witnesses)
          END DONE
      :: STEP(!CURRENT.is_fenced)
          WHEN(CONTAINS(servers, s) && (servers & ~CURRENT.members) == 0 && (servers & witnesses) == 0
              && SIZE(servers | witnesses) <= COPIES
              && (servers != CURRENT.members || witnesses != CURRENT.witnesses || s != CURRENT.primary))
            publish_members(s, servers, witnesses, witnesses & ~CURRENT.witnesses)
          END DONE
      fi;
      servers = 0;
      omitted = 0;
      witnesses = 0
    }

  :: STEP(CAN_FAIL(s) && crash_count < CRASHES)
      crash_count++;
      WHEN(!HAS(MARKER_CHAIN)) rebooted_in[s] = 0 END;
      WHEN(!HAS(BOOT_MARKER)) rebooted_in[s] = version END;
      restart(s) DONE
  :: STEP(CAN_FAIL(s) && crash_count < CRASHES)
      crash_count++;
      has_rebooted = true;
      reboot(s) DONE
  :: STEP(CAN_FAIL(s) && lost_count < LOST) empty_disk(s) DONE
#if DAMAGED
  :: STEP(CURRENT.is_fenced && version == CHANGES && damaged_servers == 0 && SEGMENT(s).appointment != 0)
      damaged_servers = SET(s);
      remove_guarantor(s) DONE
#endif
#if OLD
  :: STEP(CAN_FAIL(s) && old_count < OLD && REPLICA(s).tail > 0) roll_back(s, REPLICA(s)) DONE
  :: STEP(CAN_FAIL(s) && old_count < OLD && SEGMENT(s).appointment != 0) roll_back(s, SEGMENT(s)) DONE
#endif
  od
}

#define CAN_ADD(p, learner) (CAN_PROPOSE(p) && IS_PRIMARY(p) && !CONTAINS(CURRENT.members, learner) \
  && REPLICA(p).epochs[REPLICA(p).tail] == VIEW(p).epoch \
  && SIZE(CURRENT.members) < COPIES && !IS_EXCLUDED(REPLICA(learner)))

proctype run_pair(byte s; byte peer) {
  do
  :: STEP(IS_PRIMARY(s) && IS_RUNNING_IN(VIEW(s), peer)) deliver_stream(s, peer) DONE
  :: STEP(CAN_ADD(s, peer))
      copy_to_learner(s, peer);
      add_member(s, peer) DONE
#if LATE_JOIN
  :: STEP(CAN_ADD(s, peer) && lost_count < LOST)
      copy_to_learner(s, peer);
      empty_disk(s);
      add_member(s, peer) DONE
#endif
  /* A copy that is interrupted before the segment's last record. */
  :: STEP(CAN_PROPOSE(s) && CURRENT.is_fenced && IS_USABLE(REPLICA(s)) && CONTINUES(SEGMENT(peer), s)
        && SEGMENT(peer).tail > SEGMENT(peer).start && !CONTAINS(damaged_servers, peer))
      copy_segment(SEGMENT(peer), s, SEGMENT(peer).tail - 1) DONE
  od
}

init {
  byte index;
  atomic {
    CURRENT.epoch = 1;
    CURRENT.members = SET(COPIES) - 1;
    copy_sets = SET(CURRENT.members);
    for (index : 0 .. SERVERS * SLOTS - 1) {
      logs[index].epochs[0] = 1
    }
    for (index : 0 .. SERVERS - 1) {
      CURRENT.named_in[index] = index < COPIES;
      holder_since[index] = index < COPIES;
      processes[index].view = 1;
      run run_server(index)
    }
    for (index : 0 .. SERVERS * SERVERS - 1) {
      WHEN(index / SERVERS != index % SERVERS) run run_pair(index / SERVERS, index % SERVERS) END
    }
  }
  do
  :: d_step { check_state() }
  od
}
