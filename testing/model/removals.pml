/* What a salvage does with the unconfirmed appends, trims and deletes of one log, any prefix of which
 * may have been committed. recovery.md describes the properties and the rules. */

#ifndef RECORDS
#define RECORDS 6
#endif

#define APPENDS_APART 1
#define REMOVALS_APPLY 2
#define REMOVED_APART 3
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* The log after each record of the surviving disk has the entries in (removed, last]. */
byte removed[RECORDS + 1], last[RECORDS + 1];
byte tail;
byte confirmed;

/* History: the properties read it, and the salvage does not. A successor replaced the later records. */
byte committed;

hidden byte number, is_served, is_apart, exists, kept_holds, served_holds;

inline salvage_log() {
  for (number : 1 .. last[tail]) {
    is_served = (number > removed[(HAS(REMOVALS_APPLY) -> tail : confirmed)]
      && number <= last[(HAS(APPENDS_APART) -> confirmed : tail)]);
    is_apart = (!is_served && number > removed[confirmed]
      && (HAS(REMOVED_APART) || number > last[confirmed]));
    exists = number > removed[committed] && number <= last[committed];
#ifdef REPLAY
    printf("> entry=%d served=%d apart=%d exists=%d\n", number, is_served, is_apart, exists);
#endif
    kept_holds = !exists || is_served || is_apart;
    assert(kept_holds);
    served_holds = !is_served || exists;
    assert(served_holds)
  }
  skip
}

inline add_record(next_removed, next_last) {
  removed[tail + 1] = next_removed;
  last[tail + 1] = next_last;
  tail++
}

init {
  do
  :: d_step { tail < RECORDS -> add_record(removed[tail], last[tail] + 1) }
  :: d_step { tail < RECORDS && removed[tail] < last[tail] -> add_record(removed[tail] + 1, last[tail]) }
  :: d_step { tail < RECORDS -> add_record(last[tail], last[tail]) }
  :: d_step { committed < tail -> committed++ }
  :: d_step { confirmed < committed -> confirmed++ }
  :: break
  od;
  atomic { skip; d_step { salvage_log() } }
}
