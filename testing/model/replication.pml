/* Views, streams, commits, transfers and reads. */

inline end_read() {
  read_servers = 0;
  read_confirmations = 0;
  read_minimum = 0
}

inline clear_proposal(s) {
  processes[s].proposed_members = 0;
  processes[s].proposed_floor = 0;
  processes[s].joiner_incarnation = 0
}

inline leave_epoch(s) {
  processes[s].matched = 0;
  for (i : 0 .. SERVERS - 1) {
    processes[s].acknowledged[i] = 0
  }
  WHEN(read_servers == SET(s)) end_read() END
}

/* Zeroes the versions that no view shows, so that states which differ only in them merge. */
inline discard_old_configurations() {
  limit = version;
  for (i : 0 .. SERVERS - 1) {
    limit = MIN(limit, processes[i].view)
  }
  for (i : 1 .. limit) {
    configurations[i - 1].epoch = 0;
    configurations[i - 1].primary = 0;
    configurations[i - 1].members = 0;
    for (j : 0 .. SERVERS - 1) {
      configurations[i - 1].incarnations[j] = 0
    }
  }
  skip
}

/* A higher version makes the outcome of the proposal of `replica` certain. */
inline advance_view(replica, new_view) {
  WHEN(new_view > processes[replica].view)
    WHEN(configurations[new_view].epoch != VIEW(replica).epoch) leave_epoch(replica) END;
    for (i : 0 .. SERVERS - 1) {
      /* A removed member keeps its stream and its acknowledgment, unless it has restarted. */
      WHEN(CONTAINS(VIEW(replica).members | JOINERS(replica), i) && !CONTAINS(configurations[new_view].members, i)
          && HAS(STREAM_INCARNATION) && !IS_RUNNING_IN(VIEW(replica), i)
          && (!CONTAINS(JOINERS(replica), i) || processes[replica].joiner_incarnation != incarnations[i]))
        processes[replica].acknowledged[i] = 0
      END
    }
    clear_proposal(replica);
    processes[replica].view = new_view;
    discard_old_configurations()
  END
}

inline apply_view_rule(sender, receiver) {
  WHEN(HAS(VIEW_RULE)) advance_view(receiver, processes[sender].view) END
}

/* Whether the running incarnation of `f` follows `p`, in the views of both. */
#define IS_STREAMING(p, f) (IS_PRIMARY(p) && p != f && VIEW(f).epoch == VIEW(p).epoch \
  && (IS_MEMBER(f) || IS_LEARNER(f)) \
  && (CONTAINS(VIEW(p).members, f) -> IS_RUNNING_IN(VIEW(p), f) \
    : (!CONTAINS(JOINERS(p), f) || processes[p].joiner_incarnation == incarnations[f])))

inline append_record(s, record_epoch) {
  logs[s].tail++;
  logs[s].epochs[logs[s].tail] = record_epoch;
  WHEN(!UNSYNCED) logs[s].durable = logs[s].tail END
}

/* Stores the record of `source` at `sequence`, truncating only if a different one is there. */
inline store_record(source, replica, sequence) {
  WHEN(logs[replica].epochs[sequence] != logs[source].epochs[sequence])
    check_retained(sequence > logs[replica].commit, sequence);
    copy_log(logs[replica], logs[replica], sequence - 1);
    append_record(replica, logs[source].epochs[sequence])
  END
}

/* By the view rule, `p` processes it only once its view has reached that of `f`. */
inline send_acknowledgment(p, f) {
  limit = MIN(processes[f].matched, logs[f].durable);
  do
  :: limit > 0 && IS_CAPPED(f, limit) -> limit--
  :: else -> break
  od;
  WHEN(processes[f].view <= processes[p].view || !HAS(VIEW_RULE))
    processes[p].acknowledged[f] = MAX(processes[p].acknowledged[f], limit)
  END
}

/* Delivers the commit position of `p` to `f`, and then the next record, if there is one. */
inline deliver_stream(p, f) {
  apply_view_rule(p, f);
  WHEN(IS_STREAMING(p, f) && POSITION(f, logs[p].commit) == POSITION(p, logs[p].commit))
    processes[f].matched = MAX(processes[f].matched, logs[p].commit);
    WHEN(processes[f].matched < logs[p].tail)
      processes[f].matched++;
      store_record(p, f, processes[f].matched)
    END;
    commit_through(f, logs[p].commit);
    send_acknowledgment(p, f)
  END
}

inline transfer_state(source, learner) {
  apply_view_rule(source, learner);
  WHEN(IS_LEARNER(learner))
    for (count : logs[learner].commit + 1 .. logs[source].commit) {
      store_record(source, learner, count)
    }
    commit_through(learner, logs[source].commit)
  END
}

/* Commits `sequence` at primary `p` if every rule allows it. */
inline try_commit(p, sequence) {
  count = 0;
  for (i : 0 .. SERVERS - 1) {
    count = count + (CONTAINS(AWAITED(p), i)
      && (i == p -> logs[p].durable : processes[p].acknowledged[i]) >= sequence)
  }
  WHEN((HAS(WRITE_ALL) -> count == SIZE(AWAITED(p)) : 2 * count > SIZE(AWAITED(p)))
      && IS_IN_OWN_EPOCH(p, sequence)
      && !IS_CAPPED(p, sequence)
      && (!HAS(FLOOR) || !IS_SOLE(p) || processes[p].acknowledged[p] >= sequence))
    commit_through(p, sequence)
  END
}

/* One round trip of RaiseFloors. */
inline raise_floor(p) {
  WHEN(CURRENT.epoch == VIEW(p).epoch)
    floor_position = MAX(floor_position, DURABLE_POSITION(p));
    processes[p].acknowledged[p] = logs[p].durable;
    read_confirmations = read_confirmations | (read_servers & SET(p))
  END
}

inline begin_read(p) {
  read_servers = SET(p);
  read_minimum = visible_tail
}

/* One round trip of ConfirmationRequest. Any incarnation of `f` answers, whatever its view. */
inline confirm_read(p, f) {
  apply_view_rule(p, f);
  read_confirmations = read_confirmations | SET(f);
  apply_view_rule(f, p)
}

#define CONFIRMERS(p) (AWAITED(p) & ~(IS_SOLE(p) && HAS(FLOOR_CONFIRMATION) -> 0 : SET(p)))
#define IS_READ_CONFIRMED(p) (!HAS(READ_CONFIRMATION) || (CONFIRMERS(p) & ~read_confirmations) == 0)
