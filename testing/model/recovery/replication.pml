/* Views, streams, commits and the changes that running members make. */

#define CAN_PROPOSE(s) (processes[s].view == version && version < LAST_VERSION)

inline advance_view(server, new_view) {
  WHEN(new_view > processes[server].view)
    for (k : 0 .. SERVERS - 1) {
      WHEN(configurations[new_view].epoch != VIEW(server).epoch
          || configurations[new_view].named_in[k] != VIEW(server).named_in[k])
        processes[server].acknowledged[k] = 0
      END
    }
    processes[server].view = new_view
  END
}

/* Zeroes the versions that no view shows, so that states which differ only in them merge. */
inline discard_old_configurations() {
  for (i : 1 .. version - 1) {
    found = false;
    for (j : 0 .. SERVERS - 1) {
      found = found || processes[j].view <= i
    }
    WHEN(!found)
      configurations[i].epoch = 0;
      configurations[i].primary = 0;
      configurations[i].members = 0;
      configurations[i].witnesses = 0;
      configurations[i].is_fenced = false;
      for (j : 0 .. SERVERS - 1) {
        configurations[i].named_in[j] = 0
      }
    END
  }
  skip
}

inline publish_version(proposer) {
  version++;
  for (i : 0 .. SERVERS - 1) {
    WHEN(!STALE || i == proposer) advance_view(i, version) END
  }
  skip
}

#define RELEASES_HOLDERS (SIZE(NEXT.members) == COPIES \
  && (SIZE(CURRENT.members) == COPIES || !HAS(CONFIRMED_RELEASE)))

/* Makes `p` the primary. Servers in `admitted` enter at their latest incarnation. */
inline publish_members(p, new_members, new_witnesses, admitted) {
  NEXT.epoch = CURRENT.epoch + (p != CURRENT.primary || CURRENT.is_fenced);
  NEXT.primary = p;
  NEXT.members = new_members;
  NEXT.witnesses = new_witnesses;
  for (i : 0 .. SERVERS - 1) {
    NEXT.named_in[i] = (!CONTAINS(COPY_SET(NEXT), i) -> 0
      : (CONTAINS(admitted, i) -> version + 1 : CURRENT.named_in[i]));
    WHEN(CONTAINS(NEXT.members, i) || RELEASES_HOLDERS || holder_since[i] == 0)
      holder_since[i] = NEXT.named_in[i]
    END
  }
  WHEN(SIZE(NEXT.members) == COPIES && SIZE(CURRENT.members) < COPIES && IS_RUNNING_IN(NEXT, p))
    record_completed_move()
  END;
  copy_sets = (SIZE(NEXT.members) == COPIES -> 0 : copy_sets) | SET(COPY_SET(NEXT));
  WHEN(SIZE(COPY_SET(NEXT)) == 1) floor_position = TAIL(REPLICA(p)) END;
  publish_version(p)
}

inline open_segment(p, w) {
  for (k : 0 .. SEQUENCES) {
    logs[w * SLOTS + 2].epochs[k] = SEGMENT(w).epochs[k]
  }
  logs[w * SLOTS + 2].start = SEGMENT(w).start;
  logs[w * SLOTS + 2].commit = SEGMENT(w).commit;
  logs[w * SLOTS + 2].tail = SEGMENT(w).tail;
  logs[w * SLOTS + 2].appointment = SEGMENT(w).appointment;
  clear_log(SEGMENT(w));
  SEGMENT(w).start = REPLICA(p).commit;
  SEGMENT(w).commit = REPLICA(p).commit;
  SEGMENT(w).tail = REPLICA(p).commit;
  SEGMENT(w).epochs[REPLICA(p).commit] = REPLICA(p).epochs[REPLICA(p).commit];
  SEGMENT(w).appointment = VIEW(p).named_in[w];
  SEGMENT(w).stream_epoch = VIEW(p).epoch
}

#define REACHES(log, source, sequence) (sequence <= log.commit \
  || (sequence <= log.tail && log.epochs[sequence] == source.epochs[sequence]))

/* Delivers the commit point of `p` and its next record, and returns the acknowledgment. */
inline deliver_record(p, f, log) {
  WHEN(REACHES(log, REPLICA(p), REPLICA(p).commit))
    limit = MIN(MAX(processes[p].acknowledged[f], REPLICA(p).commit) + 1, REPLICA(p).tail);
    WHEN(limit > log.commit) store_record(REPLICA(p), log, limit) END;
    log.commit = MAX(log.commit, REPLICA(p).commit);
    WHEN(processes[f].view == processes[p].view) processes[p].acknowledged[f] = limit END
  END
}

inline deliver_stream(p, f) {
  advance_view(f, processes[p].view);
  WHEN(VIEW(f).epoch == VIEW(p).epoch && VIEW(f).named_in[f] == VIEW(p).named_in[f])
    if
    :: CONTAINS(VIEW(p).members, f) -> deliver_record(p, f, REPLICA(f))
    :: else ->
      if
      :: SEGMENT(f).appointment == VIEW(p).named_in[f] && REACHES(SEGMENT(f), REPLICA(p), REPLICA(p).commit) ->
        deliver_record(p, f, SEGMENT(f))
      :: else -> WHEN(logs[f * SLOTS + 2].appointment == 0) open_segment(p, f) END
      fi
    fi
  END
}

#define AWAITED(p) (HAS(WITNESS_WAIT) -> COPY_SET(VIEW(p)) : VIEW(p).members)

inline try_commit(p) {
  limit = REPLICA(p).tail;
  for (i : 0 .. SERVERS - 1) {
    WHEN(i != p && CONTAINS(AWAITED(p), i)) limit = MIN(limit, processes[p].acknowledged[i]) END
  }
  found = SIZE(COPY_SET(VIEW(p))) == 1;
  WHEN(REPLICA(p).epochs[limit] == VIEW(p).epoch && (!found || CURRENT.epoch == VIEW(p).epoch))
    WHEN(found)
      has_committed_alone = true;
      floor_position = TAIL(REPLICA(p));
      raised_floor = floor_position
    END;
    for (i : REPLICA(p).commit + 1 .. limit) {
      REPLICA(p).commit = i;
      record_commit(p, i)
    }
  END
}

#define COMMIT_EPOCH(log) log.epochs[log.commit]
#define IS_EXCLUDED(log) (HAS(RECOVERY_POINT) && COMMIT_EPOCH(log) < recovery_epoch \
  && (COMMIT_EPOCH(log) > recovery_tail / 8 || log.commit > recovery_tail % 8))
#define PRECEDES_SEAL(log) (HAS(SEAL_RESET) && COMMIT_EPOCH(log) < seal_epoch)

/* The learner copies what lies above its commit point. */
inline copy_to_learner(p, learner) {
  advance_view(learner, version);
  WHEN(PRECEDES_SEAL(REPLICA(learner))) clear_log(REPLICA(learner)) END;
  for (i : REPLICA(learner).commit + 1 .. REPLICA(p).commit) {
    store_record(REPLICA(p), REPLICA(learner), i);
    REPLICA(learner).commit = i
  }
  /* Below `min-replicas`, it joins before the epoch's first record has committed. */
  for (i : REPLICA(learner).commit + 1 .. (IS_SERVING(p) -> 0 : REPLICA(p).tail)) {
    store_record(REPLICA(p), REPLICA(learner), i)
  }
  skip
}

/* The learner replaces every witness, or its own. */
inline add_member(p, learner) {
  limit = CURRENT.members | SET(learner);
  publish_members(p, limit, (SIZE(limit) == COPIES -> 0 : CURRENT.witnesses & ~limit), SET(learner))
}

inline drop_segments(server) {
  for (j : 1 .. SLOTS - 1) {
    clear_log(logs[server * SLOTS + j])
  }
  skip
}
