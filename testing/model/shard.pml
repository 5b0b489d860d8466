/* One shard. Each option below is an atomic step, and Spin explores every order of them. */

#include "state.pml"
#include "properties.pml"
#include "replication.pml"
#include "faults.pml"
#include "reconfiguration.pml"

#define STEP(guard) d_step { !is_excluded && (guard) ->
#define DONE ; print_state(__LINE__) }

hidden byte commit_candidate;

/* Prints only during the replay of a counterexample. */
inline print_state(line_number) {
#ifdef REPLAY
  printf("> server=%d runs shard.pml:%d\n", s, line_number);
  printf(">   version=%d epoch=%d primary=%d members=%d floor=(%d,%d)\n", version, CURRENT.epoch,
    CURRENT.primary, CURRENT.members, floor_position / 8, floor_position % 8);
  for (i : 0 .. SERVERS - 1) {
    printf(">   server=%d incarnation=%d trusted_since=%d view=%d durable=%d commit=%d log=", i,
      incarnations[i], trusted_since[i], processes[i].view, logs[i].durable, logs[i].commit);
    for (j : 1 .. logs[i].tail) {
      printf("%d", logs[i].epochs[j])
    }
    printf("\n")
  }
#endif
  skip
}

/* Steps of one server. */
proctype server(byte s) {
  do
  :: STEP(processes[s].view < version) advance_view(s, processes[s].view + 1) DONE
  :: STEP(logs[s].durable < logs[s].tail) logs[s].durable++ DONE

  /* The first record of an epoch is its start, and the only one until that commits. */
  :: STEP(IS_PRIMARY(s) && logs[s].tail < RECORDS
        && (IS_SERVING(s) || !IS_IN_OWN_EPOCH(s, logs[s].tail)))
      append_record(s, VIEW(s).epoch) DONE
  :: STEP(IS_PRIMARY(s) && logs[s].commit < logs[s].tail)
      commit_candidate = logs[s].commit + 1;
      do
      :: commit_candidate < logs[s].tail && !IS_IN_OWN_EPOCH(s, commit_candidate) ->
        commit_candidate++
      :: else -> break
      od;
      try_commit(s, commit_candidate) DONE
  :: STEP(IS_PRIMARY(s) && IS_SOLE(s)) raise_floor(s) DONE

#if READS
  :: STEP(IS_PRIMARY(s) && read_servers == 0 && logs[s].commit < visible_tail) begin_read(s) DONE
  :: STEP(read_servers == SET(s) && IS_SERVING(s) && IS_READ_CONFIRMED(s))
      check_read(s); end_read() DONE
#endif

#if RESTARTS
  :: STEP(CAN_RESTART && IS_RUNNING_IN(CURRENT, s)) restart_cleanly(s) DONE
  :: STEP(CAN_RESTART) crash(s) DONE
  :: STEP(IS_RESTARTED_MEMBER(s)) recover_alone(s) DONE
#endif
#if LOST
  :: STEP(CAN_RESTART && CAN_LOSE_DISK) lose_disk(s) DONE
  :: STEP(CAN_LOSE_DISK && HAS_TRUSTED_DISK(s)) declare_lost(s) DONE
  :: STEP(CAN_REPORT_SETTLED(s)) report_settled(s) DONE
#endif
#if OLD
  :: STEP(CAN_RESTART && !is_old_disk_used) save_old_disk(s) DONE
  :: STEP(CAN_RESTART && old_disk_servers == SET(s)) restore_old_disk(s, true) DONE
  :: STEP(CAN_RESTART && old_disk_servers == SET(s) && !is_old_disk_detectable)
      restore_old_disk(s, false) DONE
#endif
#if LOST || OLD
  :: STEP(CAN_REOPEN(s)) promote_alone(s) DONE
#endif
  :: STEP(!HAS(MEMBER_PROMOTION) && IS_VIEW_CURRENT(s) && IS_LEARNER(s)) promote_alone(s) DONE
  od
}

/* Steps of server `s` that involve `peer`, which may be `s` itself. */
proctype pair(byte s; byte peer) {
  byte subset;
  do
  :: STEP(s != peer && IS_PRIMARY(s) && VIEW(peer).epoch <= VIEW(s).epoch)
      deliver_stream(s, peer) DONE
#if UNSYNCED || STALE
  :: STEP(IS_STREAMING(s, peer) && processes[s].acknowledged[peer] < processes[peer].matched)
      send_acknowledgment(s, peer) DONE
#endif
  :: STEP(IS_MEMBER(s) && logs[peer].commit < logs[s].commit) transfer_state(s, peer) DONE
#if READS
  :: STEP(read_servers == SET(s) && s != peer && CONTAINS(AWAITED(s), peer))
      confirm_read(s, peer) DONE
#endif
  :: atomic {
      !is_excluded && CAN_PROPOSE(s) && CONTAINS(CURRENT.members, peer) ->
      select (subset : 1 .. ALL_SERVERS);
      STEP(true)
        propose_subset(s, peer, subset);
        subset = 0;
        WHEN(!DELAYED && IS_PROPOSED(s, peer)) deliver_proposal(s, peer) END
      DONE
    }
  :: STEP(CAN_ADD(s, peer))
      propose_joiner(s, peer);
      WHEN(!DELAYED) deliver_proposal(s, peer) END DONE
#if DELAYED
  :: STEP(IS_PROPOSED(s, peer)) deliver_proposal(s, peer) DONE
#endif
#if RESTARTS
  :: STEP(HAS_LOWER_TAIL(peer, s)) promote_alone(s) DONE
#endif
  od
}

init {
  byte index;
  atomic {
    CURRENT.epoch = 1;
    CURRENT.members = SET(MEMBERS) - 1;
    for (index : 0 .. SERVERS - 1) {
      CURRENT.incarnations[index] = index < MEMBERS;
      logs[index].epochs[0] = 1;
      run server(index)
    }
    for (index : 0 .. SERVERS * SERVERS - 1) {
      run pair(index / SERVERS, index % SERVERS)
    }
  }
  do
  :: d_step { check_visible_records() }
  od
}
