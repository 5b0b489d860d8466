/* P1, P2 and P4. Spin prints the name of the flag whose assertion fails. */

hidden byte p1_holds, p2_holds, p4_holds;

#define HOLDS(s, sequence) (logs[s].epochs[sequence] == visible_epochs[sequence])

/* Losing a visible record violates P1 while it has a guarantor, and P2 otherwise. */
inline check_retained(is_retained, index) {
  p1_holds = (is_retained) || guarantors[index] == 0;
  assert(p1_holds);
  p2_holds = (is_retained) || is_excluded;
  assert(p2_holds)
}

/*
 * Every commit, on any replica, shows records to readers; the first one acknowledges them. The
 * configuration at that time counts as the union of the latest one and the one in the view.
 */
inline commit_through(replica, sequence) {
  do
  :: logs[replica].commit < sequence ->
    logs[replica].commit++;
    WHEN(logs[replica].commit > visible_tail)
      visible_tail++;
      visible_epochs[visible_tail] = logs[replica].epochs[visible_tail];
      for (j : 0 .. SERVERS - 1) {
        found = HAS_INTACT_DISK(j) || VIEW(replica).incarnations[j] >= intact_since[j];
        guarantors[visible_tail] = guarantors[visible_tail] | found << j
      }
    END;
    check_retained(HOLDS(replica, logs[replica].commit), logs[replica].commit)
  :: else -> break
  od;
  skip
}

inline record_disk_loss(replica, first_intact_incarnation) {
  intact_since[replica] = first_intact_incarnation;
  for (i : 1 .. RECORDS) {
    guarantors[i] = guarantors[i] & ~SET(replica)
  }
  skip
}

/* Holds in every state. A record that the running primary lacks is about to be overwritten. */
inline check_visible_records() {
  for (i : 1 .. visible_tail) {
    found = false;
    for (j : 0 .. SERVERS - 1) {
      found = found || (HOLDS(j, i) && logs[j].durable >= i)
    }
    p1_holds = found || guarantors[i] == 0;
    assert(p1_holds);
    check_retained(!IS_RUNNING_IN(CURRENT, CURRENT.primary) || HOLDS(CURRENT.primary, i), i)
  }
  skip
}

inline check_read(s) {
  p4_holds = logs[s].commit >= read_minimum;
  assert(p4_holds)
}
