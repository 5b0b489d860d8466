/* The fence, the proof, the assembly of a replica from segments, and the salvage. */

inline publish_fence(proposer) {
  NEXT.epoch = CURRENT.epoch + 1;
  NEXT.primary = CURRENT.primary;
  NEXT.members = CURRENT.members;
  NEXT.witnesses = CURRENT.witnesses;
  NEXT.is_fenced = true;
  for (i : 0 .. SERVERS - 1) {
    NEXT.named_in[i] = CURRENT.named_in[i]
  }
  publish_version(proposer)
}

#define IS_USABLE(log) (!IS_EXCLUDED(log) && !PRECEDES_SEAL(log))

/* Whether the tail of `s` is at or above every commit, unless its disk is rolled back. */
#define BOUNDS_COMMITS(s) (CURRENT.named_in[s] > lost_in[s] && (CONTAINS(CURRENT.members, s) \
  || (SEGMENT(s).appointment != 0 \
    && (!HAS(WITNESS_APPOINTMENT) || SEGMENT(s).appointment == CURRENT.named_in[s]) \
    && (!HAS(WITNESS_EPOCH) || SEGMENT(s).epochs[SEGMENT(s).tail] >= SEGMENT(s).stream_epoch))))

hidden byte tail_count, lost_holders, complete_holders, has_every_record, tolerates_rollback;
hidden byte reaches_floor, has_all_responses, has_all_copies, is_plausible, covers_copy_sets;

/* Sets `highest`, `is_proven`, `is_plausible` and `has_all_responses` from the inventories of
 * `responders`, without the segments of the servers in `omitted`. */
inline evaluate_inventories(responders, omitted) {
  highest = 0;
  tail_count = 0;
  lost_holders = 0;
  complete_holders = 0;
  has_all_responses = true;
  has_all_copies = true;
  is_proven = false;
  for (i : 0 .. SERVERS - 1) {
    limit = (HAS(FORMER_HOLDERS) -> holder_since[i] : CURRENT.named_in[i]);
    lost_holders = lost_holders | (limit <= lost_in[i]) << i;
    complete_holders = complete_holders | (limit > rebooted_in[i]) << i;
    has_all_responses = has_all_responses && (limit == 0 || CONTAINS(responders, i));
    has_all_copies = has_all_copies && (CURRENT.named_in[i] <= lost_in[i] || CONTAINS(responders, i));
    WHEN(CONTAINS(responders, i))
      WHEN(BOUNDS_COMMITS(i) && CONTAINS(CURRENT.members | ~omitted, i))
        tail_count++;
        is_proven = is_proven || CURRENT.named_in[i] > rebooted_in[i]
      END;
      for (j : i * SLOTS .. i * SLOTS + SLOTS - 1) {
        WHEN(IS_USABLE(logs[j]) && (j % SLOTS == 0 || !CONTAINS(omitted, i)))
          highest = MAX(highest, TAIL(logs[j]))
        END
      }
    END
  }
  has_every_record = omitted == 0 || !HAS(OMISSION_BOUND);
  tolerates_rollback = has_every_record;
  reaches_floor = true;
  covers_copy_sets = omitted == 0;
  for (i : 1 .. ALL_SERVERS) {
    WHEN(CONTAINS(copy_sets, i))
      covers_copy_sets = covers_copy_sets && ((i & responders & complete_holders) != 0
        || (!HAS(EVERY_COPY_SET) && i != COPY_SET(CURRENT)));
      reaches_floor = reaches_floor && (SIZE(i) > 1 || !HAS(RAISED_FLOOR) || highest >= raised_floor);
      has_every_record = has_every_record && (SIZE(i) == 1 || !HAS(SURVIVING_DISK) || (i & ~lost_holders) != 0);
      tolerates_rollback = tolerates_rollback && (SIZE(i) == 1 || !HAS(SURVIVING_DISK)
        || SIZE(i & ~lost_holders) > 1 || (i & complete_holders) != 0)
    END
  }
  is_plausible = (highest / 8 >= seal_epoch && has_all_responses && reaches_floor
    && (has_every_record || tail_count > 0));
  is_proven = highest / 8 >= seal_epoch && (is_proven || covers_copy_sets
    || (is_plausible && (tolerates_rollback || !HAS(LAST_DISK)))
    || (SIZE(COPY_SET(CURRENT)) == 1 -> highest >= floor_position
      : (tail_count > 0 && !HAS(TWO_TAILS)) || (tail_count > 1 && (has_all_copies || TIMED_WAIT || !HAS(THIRD_COPY)))))
}

#define CONTINUES(log, s) (log.appointment != 0 && IS_USABLE(log) && TAIL(log) > TAIL(REPLICA(s)) \
  && (!HAS(GAPLESS_CHAIN) || REACHES(REPLICA(s), log, log.start)))

inline copy_segment(log, s, last) {
  for (count : MAX(log.start, REPLICA(s).commit) + 1 .. last) {
    store_record(log, REPLICA(s), count)
  }
  REPLICA(s).commit = MAX(REPLICA(s).commit, MIN(log.commit, last))
}

inline assemble_replica(s, responders, omitted) {
  for (i : 1 .. CHANGES) {
    for (j : 0 .. SERVERS * SLOTS - 1) {
      WHEN(CONTAINS(responders & ~damaged_servers & ~omitted, j / SLOTS) && CONTINUES(logs[j], s))
        copy_segment(logs[j], s, logs[j].tail)
      END
    }
  }
  skip
}

inline record_boundary(p) {
  for (i : 0 .. REPLICA(p).tail) {
    WHEN(REPLICA(p).epochs[i] < VIEW(p).epoch) boundaries[VIEW(p).epoch] = REPLICA(p).epochs[i] * 8 + i END
  }
  skip
}

hidden byte is_confirmed, is_replaced, salvaged_epochs[RECORDS + 1];

inline compare_with_commit(position, record_epoch, sequence, tail_epoch) {
  is_confirmed = (is_confirmed
    || ((position) % 8 >= sequence && ((position) / 8 == record_epoch || (position) / 8 == tail_epoch)));
  is_replaced = is_replaced || ((position) / 8 > record_epoch && (position) % 8 <= sequence)
}

/* Decides the record of `s` at `sequence`, which is from a log that ends in `tail_epoch`. A record that
 * stays in its log never differs from a visible one. */
inline classify_record(s, sequence, tail_epoch) {
  found = REPLICA(s).epochs[sequence];
  is_confirmed = tail_epoch == CURRENT.epoch - 1;
  is_replaced = false;
  for (j : 0 .. SERVERS * SLOTS - 1) {
    compare_with_commit(COMMIT_EPOCH(logs[j]) * 8 + logs[j].commit, found, sequence, tail_epoch);
    compare_with_commit(logs[j].epochs[logs[j].start] * 8 + logs[j].start, found, sequence, tail_epoch)
  }
  for (j : 2 .. LAST_VERSION) {
    WHEN(boundaries[j] != 0)
      compare_with_commit(boundaries[j], found, sequence, tail_epoch);
      compare_with_commit(j * 8 + boundaries[j] % 8 + 1, found, sequence, tail_epoch)
    END
  }
  if
  :: found != 0 && (is_confirmed || (!is_replaced && !HAS(UNCONFIRMED_APART))) ->
    p2_holds = visible_epochs[sequence] == 0 || visible_epochs[sequence] == found;
    assert(p2_holds)
  :: else ->
    salvaged_epochs[sequence] = (found == 0 || is_replaced || !HAS(UNCONFIRMED_KEPT) -> 0 : found + UNCONFIRMED)
  fi
}

/* At each sequence, takes the record of the segment with the highest tail that holds one. */
inline seal_replica(s) {
  WHEN(!HAS(SALVAGE_SUFFIX))
    limit = REPLICA(s).commit;
    truncate_log(REPLICA(s), limit)
  END;
  highest = TAIL(REPLICA(s));
  count = REPLICA(s).tail;
  for (i : REPLICA(s).commit + 1 .. RECORDS) {
    limit = highest;
    for (j : 0 .. SERVERS * SLOTS - 1) {
      WHEN(HAS(SALVAGE_SEGMENTS) && logs[j].appointment != 0 && logs[j].start < i && TAIL(logs[j]) > limit)
        limit = TAIL(logs[j]);
        count = MAX(count, logs[j].tail);
        REPLICA(s).epochs[i] = logs[j].epochs[i]
      END
    }
    salvaged_epochs[i] = REPLICA(s).epochs[i];
    classify_record(s, i, limit / 8)
  }
  for (i : REPLICA(s).commit + 1 .. RECORDS) {
    REPLICA(s).epochs[i] = salvaged_epochs[i]
  }
  for (i : 2 .. LAST_VERSION) {
    boundaries[i] = 0
  }
  seal_epoch = CURRENT.epoch;
  recovery_epoch = 0;
  REPLICA(s).tail = (HAS(NUMBER_GAP) -> RECORDS : count) + 1;
  REPLICA(s).commit = REPLICA(s).tail;
  REPLICA(s).epochs[REPLICA(s).tail] = seal_epoch
}

/* Whether two disks were rolled back, and no current member or witness has kept a visible record. */
inline note_unavoidable_loss(s) {
  for (i : 1 .. SEQUENCES) {
    is_loss_unavoidable = is_loss_unavoidable || (visible_epochs[i] != 0
      && REPLICA(s).epochs[i] != visible_epochs[i]
      && old_count > 1 && ((guarantors[i] & COPY_SET(CURRENT)) == 0 || (TIMED_WAIT && !has_all_copies)))
  }
  skip
}

/* `s` acts if it has the highest replica of `responders`. */
inline recover_shard(s, responders, omitted, new_witnesses) {
  evaluate_inventories(responders, omitted);
  found = IS_USABLE(REPLICA(s));
  for (i : 0 .. SERVERS - 1) {
    found = found && !(CONTAINS(responders, i) && IS_USABLE(REPLICA(i)) && TAIL(REPLICA(i)) > TAIL(REPLICA(s)))
  }
  WHEN(found && (is_proven || (has_all_responses && omitted == damaged_servers)))
    for (i : 0 .. SERVERS - 1) {
      WHEN(HAS(FENCE) && CONTAINS(responders, i)) advance_view(i, version) END
    }
    assemble_replica(s, responders, omitted);
    if
    /* The operator confirms a plausible replica only if no disk was rolled back. */
    :: (is_proven || (is_plausible && old_count == 0)) && TAIL(REPLICA(s)) >= highest ->
      WHEN(!is_proven) check_confirmation() END;
      note_unavoidable_loss(s);
      WHEN(!has_all_responses || omitted != 0)
        recovery_epoch = CURRENT.epoch + 1;
        recovery_tail = TAIL(REPLICA(s))
      END;
      publish_members(s, SET(s), new_witnesses, ALL_SERVERS)
    :: else ->
      WHEN(has_all_responses && omitted == damaged_servers)
        check_real_loss();
#if SALVAGE
        WHEN(seal_epoch == 0)
          seal_replica(s);
          publish_members(s, SET(s), new_witnesses, ALL_SERVERS)
        END
#endif
      END
    fi
  END
}
