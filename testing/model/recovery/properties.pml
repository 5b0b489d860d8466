/* Spin prints the name of the flag whose assertion fails. */

hidden byte p1_holds, p2_holds, p4_holds, reopening_holds;

/* A rollback that no responding disk can reveal excuses the loss, but no disagreement of members. */
inline check_retained(is_retained, index) {
  p1_holds = (is_retained) || guarantors[index] == 0 || is_loss_unavoidable;
  assert(p1_holds);
  p2_holds = (is_retained) || is_loss_unavoidable;
  assert(p2_holds)
}

inline record_commit(p, sequence) {
  WHEN(visible_epochs[sequence] == 0)
    visible_epochs[sequence] = REPLICA(p).epochs[sequence];
    visible_tail = MAX(visible_tail, sequence);
    for (k : 0 .. SERVERS - 1) {
      guarantors[sequence] = guarantors[sequence] | IS_RUNNING_IN(VIEW(p), k) << k
    }
  END;
  check_retained(visible_epochs[sequence] == REPLICA(p).epochs[sequence], sequence)
}

/* P1 follows the shard to the members that restore its full strength. */
inline record_completed_move() {
  found = 0;
  for (k : 0 .. SERVERS - 1) {
    found = found | IS_RUNNING_IN(NEXT, k) << k
  }
  for (k : 1 .. SEQUENCES) {
    WHEN(guarantors[k] != 0) guarantors[k] = found END
  }
  skip
}

#define CONFIRMERS(p) (HAS(WITNESS_CONFIRMATION) -> COPY_SET(VIEW(p)) : VIEW(p).members)
#define LEADER REPLICA(CURRENT.primary)

/* Holds in every state. */
inline check_state() {
  WHEN(!CURRENT.is_fenced && IS_RUNNING_IN(CURRENT, CURRENT.primary))
    for (i : 1 .. SEQUENCES) {
      /* A seal may lack a record of which every copy is lost. */
      WHEN(visible_epochs[i] != 0 && (guarantors[i] != 0 || visible_epochs[i] > seal_epoch))
        check_retained(LEADER.epochs[i] % UNCONFIRMED == visible_epochs[i], i)
      END;
      for (j : 0 .. SERVERS - 1) {
        p2_holds = (!CONTAINS(CURRENT.members, j) || !IS_RUNNING_IN(CURRENT, j)
          || i > REPLICA(j).commit || REPLICA(j).epochs[i] == LEADER.epochs[i]);
        assert(p2_holds)
      }
    }
  END;
  /* A primary that could have a read confirmed now has every visible record. */
  for (i : 0 .. SERVERS - 1) {
    found = IS_SERVING(i) && (SIZE(COPY_SET(VIEW(i))) > 1 || CURRENT.epoch == VIEW(i).epoch);
    for (j : 0 .. SERVERS - 1) {
      found = found && (!CONTAINS(CONFIRMERS(i), j)
        || (IS_RUNNING_IN(VIEW(i), j) && processes[j].view <= processes[i].view))
    }
    p4_holds = !found || REPLICA(i).commit >= visible_tail || is_loss_unavoidable || seal_epoch != 0;
    assert(p4_holds)
  }
  skip
}

/* The shard needs an operator's confirmation. */
inline check_confirmation() {
  reopening_holds = has_rebooted && lost_count + SIZE(damaged_servers) > 0;
  assert(reopening_holds)
}

/* Every holder has responded, and the shard cannot reopen. */
inline check_real_loss() {
  reopening_holds = has_committed_alone || lost_count + old_count + SIZE(damaged_servers) > 1;
  assert(reopening_holds)
}
