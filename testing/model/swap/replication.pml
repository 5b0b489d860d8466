/* Views, streams, hedges and commits. */

inline erase_hedge() {
  clear_log(hedge);
  hedge_server = NONE;
  hedge_epoch = 0
}

inline adopt_hedge(server) {
  for (k : hedge.start + 1 .. hedge.tail) {
    segments[server].records[k] = hedge.records[k]
  }
  segments[server].start = hedge.start;
  segments[server].tail = hedge.tail;
  processes[server].segment_appointment = VIEW(server).appointment
}

/* A suspended member keeps its acknowledgment for as long as the epoch lasts. */
inline advance_view(server, new_view) {
  WHEN(new_view > processes[server].view)
    WHEN(configurations[new_view].epoch != VIEW(server).epoch && HAS(RETURN_EPOCH))
      for (k : 0 .. COPIES - 1) {
        processes[server].acknowledged[k] = 0
      }
    END;
    WHEN(configurations[new_view].epoch != VIEW(server).epoch
        || configurations[new_view].appointment != VIEW(server).appointment)
      processes[server].witness_acknowledged = 0
    END;
    processes[server].joiners = 0;
    processes[server].view = new_view;
    WHEN(!HAS(HEDGE_NO_BOUND) && VIEW(server).witness == server && hedge_server == server)
      adopt_hedge(server)
    END
  END
}

/* Applies the view rule, after which `f` accepts a message of `p` only within its epoch. */
#define ACCEPTS(p, f) (VIEW(f).epoch == VIEW(p).epoch)
inline receive_marker(p, f) {
  WHEN(HAS(SWAP_VIEW_RULE)) advance_view(f, processes[p].view) END
}

/* Delivers the next record to a backup or to the suspended target, which includes its transfer. */
inline deliver_to_replica(p, f) {
  receive_marker(p, f);
  WHEN(ACCEPTS(p, f) || !HAS(SWAP_VIEW_RULE))
    limit = MIN(MAX(processes[p].acknowledged[f], processes[f].commit) + 1, replicas[p].tail);
    WHEN(limit > processes[f].commit) store_record(replicas[p], replicas[f], limit) END;
    processes[f].commit = MAX(processes[f].commit, MIN(processes[p].commit, limit));
    WHEN(processes[f].view <= processes[p].view) processes[p].acknowledged[f] = limit END
  END
}

#define MAY_ADOPT(p, w) (hedge_server == w \
  && (hedge_epoch == VIEW(p).epoch || !HAS(HEDGE_SAME_EPOCH)) \
  && (hedge.tail >= processes[p].commit || !HAS(HEDGE_NO_GAP)))

/* A hedge of the stream's epoch is part of the primary's log, so it needs no further comparison. */
inline open_segment(p, w) {
  if
  :: MAY_ADOPT(p, w) ->
    adopt_hedge(w);
    segments[w].tail = MAX(segments[w].tail, processes[p].commit);
    limit = segments[w].tail
  :: else ->
    segments[w].start = processes[p].commit;
    segments[w].tail = processes[p].commit;
    processes[w].segment_appointment = VIEW(p).appointment;
    limit = 0
  fi;
  WHEN(hedge_server == w) erase_hedge() END
}

inline deliver_to_witness(p, w) {
  receive_marker(p, w);
  WHEN(ACCEPTS(p, w) && VIEW(w).appointment == VIEW(p).appointment)
    if
    :: (processes[w].segment_appointment != VIEW(p).appointment
        || segments[w].tail < processes[p].commit) -> open_segment(p, w)
    :: else ->
      limit = MIN(MAX(MAX(processes[p].witness_acknowledged, processes[p].commit), segments[w].start) + 1,
        replicas[p].tail);
      WHEN(limit > segments[w].start) store_record(replicas[p], segments[w], limit) END
    fi;
    WHEN(processes[w].view <= processes[p].view) processes[p].witness_acknowledged = limit END
  END
}

inline send_hedge(p) {
  j = VIEW(p).standby;
  receive_marker(p, j);
  WHEN(ACCEPTS(p, j) && VIEW(j).standby == j)
    erase_hedge();
    hedge_server = j;
    hedge_epoch = VIEW(p).epoch;
    hedge.start = processes[p].commit;
    hedge.tail = replicas[p].tail;
    for (k : hedge.start + 1 .. hedge.tail) {
      hedge.records[k] = replicas[p].records[k]
    }
  END
}

#define AWAITS(p, f) (f != p \
  && (CONTAINS(VIEW(p).members, f) || (CONTAINS(processes[p].joiners, f) && HAS(RETURN_WAIT))))

/* Without HEDGE_NO_COMMIT, the standby may stand in for the last backup. */
inline try_commit(p) {
  limit = replicas[p].tail;
  for (i : 0 .. COPIES - 1) {
    WHEN(AWAITS(p, i))
      found = !HAS(HEDGE_NO_COMMIT) && i == COPIES - 1 && hedge_epoch == VIEW(p).epoch;
      limit = MIN(limit, MAX(processes[p].acknowledged[i], (found -> hedge.tail : 0)))
    END
  }
  WHEN(VIEW(p).witness != NONE && HAS(SWAP_WITNESS_WAIT))
    limit = MIN(limit, processes[p].witness_acknowledged)
  END;
  WHEN(EPOCH_OF(replicas[p].records[limit]) == VIEW(p).epoch && HOLDS_FLOOR(p))
    for (i : processes[p].commit + 1 .. limit) {
      processes[p].commit = i;
      record_commit(p, i)
    }
  END
}

inline append_record(p, is_write) {
  replicas[p].tail++;
  replicas[p].records[replicas[p].tail] = RECORD(VIEW(p).epoch, is_write)
}

/* The receipts of a primary cover its whole log, the inherited records too. */
inline execute_write(p) {
  write_holders = write_holders & ~SET(p);
  found = false;
  for (i : 1 .. replicas[p].tail) {
    found = found || (IS_WRITE(replicas[p].records[i])
      && (HAS(HELD_RECEIPTS) || EPOCH_OF(replicas[p].records[i]) == VIEW(p).epoch))
  }
  WHEN(!found) append_record(p, true) END
}
