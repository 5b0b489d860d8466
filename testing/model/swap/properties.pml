/* Spin prints the name of the flag whose assertion fails. */

hidden byte p1_holds, p2_holds, p4_holds, copies_holds, takeover_holds, bound_holds, once_holds,
  honesty_holds;

inline record_commit(p, sequence) {
  p2_holds = (visible_records[sequence] == 0
    || visible_records[sequence] == replicas[p].records[sequence]);
  assert(p2_holds);
  WHEN(visible_records[sequence] == 0)
    visible_records[sequence] = replicas[p].records[sequence];
    visible_copy_counts[sequence] = SIZE(COPY_SET(VIEW(p)))
  END;
  visible_tail = MAX(visible_tail, sequence)
}

/* Runs before NEXT is published. The suspicion may be false, so a running suspect counts. */
inline check_suspension() {
  copies_holds = SIZE(COPY_SET(NEXT) & ~stopped_servers) >= SIZE(COPY_SET(CURRENT) & ~stopped_servers);
  assert(copies_holds);
  takeover_holds = IS_RUNNING(NEXT.primary);
  assert(takeover_holds)
}

inline check_records() {
  found = 0;
  for (i : 1 .. visible_tail) {
    count = 0;
    for (j : 0 .. SERVERS - 1) {
      count = count + (segments[j].records[i] == visible_records[i]
        || (j < COPIES && replicas[j].records[i] == visible_records[i]));
      p1_holds = !CONTAINS(CURRENT.members, j) || replicas[j].records[i] == visible_records[i];
      assert(p1_holds)
    }
    p1_holds = count >= visible_copy_counts[i];
    assert(p1_holds);
    found = found + IS_WRITE(visible_records[i])
  }
  once_holds = found <= 1;
  assert(once_holds);
  honesty_holds = found == 0 || !is_write_rejected;
  assert(honesty_holds)
}

/* What a recovery assumes of a segment: it has no gap, and one of the current epoch bounds the commits. */
inline check_segments() {
  for (j : 0 .. SERVERS - 1) {
    for (i : segments[j].start + 1 .. segments[j].tail) {
      p2_holds = segments[j].records[i] != 0;
      assert(p2_holds)
    }
    bound_holds = (j != CURRENT.witness || processes[j].segment_appointment != CURRENT.appointment
      || EPOCH_OF(segments[j].records[segments[j].tail]) != CURRENT.epoch
      || segments[j].tail >= visible_tail);
    assert(bound_holds)
  }
  skip
}

/* A primary that could have a read confirmed now has every visible record. */
inline check_reads() {
  for (i : 0 .. COPIES - 1) {
    count = 0;
    for (j : 0 .. SERVERS - 1) {
      count = count + (processes[j].view <= processes[i].view
        && (CONTAINS(COPY_SET(VIEW(i)), j) || (!HAS(HEDGE_NO_CONFIRMATION) && j == VIEW(i).standby)))
    }
    found = IS_SERVING(i) && count >= SIZE(COPY_SET(VIEW(i))) && HOLDS_FLOOR(i);
    p4_holds = !found || processes[i].commit >= visible_tail;
    assert(p4_holds)
  }
  skip
}
