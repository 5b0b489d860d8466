/*
 * The reversible swap of one shard, with two hedges that the product lacks: see swap.md. Spin
 * explores every order of the steps below, so a suspension, right or wrong, can follow any step.
 */

#include "swap/state.pml"
#include "swap/properties.pml"
#include "swap/replication.pml"
#include "swap/reconfiguration.pml"

#define STEP(guard) d_step { (guard) ->
#define DONE ; finish_step(__LINE__) }

inline finish_step(line_number) {
#ifdef REPLAY
  printf("> server=%d runs swap.pml:%d\n", s, line_number);
  printf(">   version=%d epoch=%d primary=%d members=%d witness=%d\n", version, CURRENT.epoch,
    CURRENT.primary, CURRENT.members, CURRENT.witness);
  for (i : 0 .. SERVERS - 1) {
    printf(">   server=%d view=%d commit=%d replica=", i, processes[i].view, processes[i].commit);
    for (j : 1 .. RECORDS) {
      printf("%d", (i < COPIES -> replicas[i].records[j] : 0))
    }
    printf(" segment=");
    for (j : 1 .. RECORDS) {
      printf("%d", segments[i].records[j])
    }
    printf("\n")
  }
#endif
  discard_old_configurations()
}

#define MAY_CHANGE (version < LAST_VERSION)
#define MAY_PROPOSE(s) (MAY_CHANGE && processes[s].view == version && CONTAINS(CURRENT.members, s))
#define HAS_ROOM(s) (replicas[s].tail < RECORDS)

proctype run_server(byte s) {
  do
  :: STEP(IS_RUNNING(s) && processes[s].view < version) advance_view(s, processes[s].view + 1) DONE
  :: STEP(processes[s].segment_appointment != 0 && processes[s].segment_appointment <= processes[s].view
        && (VIEW(s).members == TARGETS || (!HAS(SWAP_RETENTION) && VIEW(s).witness != s)))
      clear_log(segments[s]);
      processes[s].segment_appointment = 0 DONE
  :: STEP(MAY_CHANGE && IS_RUNNING(s) && SIZE(stopped_servers) < CRASHES)
      stopped_servers = stopped_servers | SET(s) DONE
  od
}

proctype run_target(byte s) {
  do
  /* The first record of an epoch is its start, and the only one until that commits. */
  :: STEP(IS_PRIMARY(s) && HAS_ROOM(s) && ((IS_SERVING(s) && !CLIENT)
        || EPOCH_OF(replicas[s].records[replicas[s].tail]) != VIEW(s).epoch))
      append_record(s, false) DONE
  :: STEP(IS_PRIMARY(s) && processes[s].commit < replicas[s].tail) try_commit(s) DONE
  :: STEP(IS_PRIMARY(s) && VIEW(s).witness != NONE && IS_RUNNING(VIEW(s).witness))
      j = VIEW(s).witness;
      deliver_to_witness(s, j) DONE
#if REMOVALS
  :: STEP(MAY_PROPOSE(s) && COPY_SET(CURRENT) != SET(s)) remove_servers(s, ~SET(s)) DONE
  :: STEP(MAY_CHANGE && CONTAINS(CURRENT.members, s) && SIZE(CURRENT.members) == 2
        && CURRENT.witness == NONE)
      appoint_witness(s) DONE
#endif
#if HEDGES
  :: STEP(IS_PRIMARY(s) && processes[s].commit < replicas[s].tail && IS_RUNNING(VIEW(s).standby))
      send_hedge(s) DONE
#endif
#if CLIENT
  /* The first attempt and one hedge. The recipient holds the write until it serves. */
  :: STEP(write_attempt_count < 2 && !is_write_rejected && !CONTAINS(write_holders, s))
      write_attempt_count++;
      write_holders = write_holders | SET(s) DONE
  :: STEP(CONTAINS(write_holders, s) && IS_SERVING(s) && HAS_ROOM(s)) execute_write(s) DONE
  /* A refusal takes its attempt back. The client reports it only if no other attempt remains. */
  :: STEP(CONTAINS(write_holders, s))
      write_holders = write_holders & ~SET(s);
      write_attempt_count--;
      is_write_rejected = write_attempt_count == 0 || !HAS(HELD_REFUSAL) DONE
#endif
  od
}

proctype run_pair(byte s; byte peer) {
  do
  :: STEP(peer < COPIES && IS_PRIMARY(s) && IS_RUNNING(peer)) deliver_to_replica(s, peer) DONE
  :: STEP(MAY_CHANGE && MAY_SUSPEND(s, peer)) suspend_server(s, peer) DONE
#if REMOVALS
  :: STEP(MAY_PROPOSE(s) && MAY_REQUEST(s, peer)) remove_servers(s, SET(peer)) DONE
#endif

  /* The lazy return: the primary's proposal of a join, its decision, and a later handoff. */
  :: STEP(MAY_CHANGE && IS_SERVING(s) && IS_LEARNER(s, peer) && processes[s].joiners == 0
        && processes[s].acknowledged[peer] >= processes[s].commit)
      processes[s].joiners = SET(peer) DONE
  :: STEP(MAY_PROPOSE(s) && IS_LEARNER(s, peer)
        && (processes[s].joiners == SET(peer) || !HAS(RETURN_BY_PRIMARY)))
      add_member(peer) DONE
  :: STEP(MAY_PROPOSE(s) && version > 2 && IS_SERVING(s) && CONTAINS(CURRENT.members, peer))
      hand_off(peer) DONE
  od
}

init {
  byte index;
  atomic {
    CURRENT.epoch = 1;
    CURRENT.members = TARGETS;
    CURRENT.witness = NONE;
    CURRENT.standby = COPIES;
    for (index : 0 .. SERVERS - 1) {
      processes[index].view = 1;
      run run_server(index)
    }
    for (index : 0 .. COPIES - 1) {
      replicas[index].records[0] = RECORD(1, false);
      run run_target(index)
    }
    for (index : 0 .. COPIES * SERVERS - 1) {
      WHEN(index / SERVERS != index % SERVERS) run run_pair(index / SERVERS, index % SERVERS) END
    }
  }
  do
  :: d_step { check_records(); check_segments(); check_reads() }
  od
}
