/*
 * The trust in one server's disks, when it starts on any of them in any order. shard.pml assumes
 * the property that this model checks: the current disk holds everything that a trusted incarnation
 * has reported.
 */

#define DISKS 2
#ifndef STARTS
#define STARTS 4
#endif

/* -DWITHOUT=NAME removes one rule. */
#define RESTORED_RANGES 1 /* A returning disk stands only for the incarnations that used it. */
#define RETURN_CHECK 2    /* A returning disk must reach its last reported position. */
#define LINEAGE_CHECK 3   /* A copy that another incarnation has written to is another disk. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* `writers` and `trusted` are sets of incarnations. */
typedef Contents { byte incarnation; byte position; byte writers }
typedef Record { byte disk_id; byte incarnation; byte position; byte trusted }

Contents disks[DISKS];
Contents copies[DISKS];
Record records[STARTS]; /* That at `current` is the server's; the others are absent disks. */
byte current;
byte mounted;
byte latest;
byte reported_writers;
bool running;
hidden byte trust_holds, candidate, matched;
hidden Contents swapped;

#define IS_INTACT(d, r) \
  (records[r].trusted != 0 && records[r].disk_id == d \
   && ((records[r].trusted & 1 << disks[d].incarnation) != 0 || !HAS(LINEAGE_CHECK)) \
   && ((disks[d].incarnation >= records[r].incarnation && disks[d].position >= records[r].position) \
       || (r != current && !HAS(RETURN_CHECK))))

inline copy_contents(source, target) {
  target.incarnation = source.incarnation;
  target.position = source.position;
  target.writers = source.writers
}

inline register_disk(d) {
  matched = latest;
  for (candidate : 0 .. STARTS - 1) {
    if
    :: IS_INTACT(d, candidate) -> matched = candidate
    :: else -> skip
    fi
  }
  if
  :: matched != latest && !HAS(RESTORED_RANGES) ->
    records[matched].trusted = records[matched].trusted | records[current].trusted
  :: else -> skip
  fi;
  latest++;
  current = matched;
  records[current].disk_id = d;
  records[current].trusted = records[current].trusted | 1 << latest;
  mounted = d;
  running = true;
  trust_holds = (records[current].trusted & reported_writers & ~disks[d].writers) == 0;
  assert(trust_holds)
}

inline write_record() {
  disks[mounted].incarnation = latest;
  disks[mounted].position++;
  disks[mounted].writers = disks[mounted].writers | 1 << latest
}

inline report_position() {
  records[current].incarnation = latest;
  records[current].position = disks[mounted].position;
  reported_writers = reported_writers | 1 << latest
}

active [DISKS] proctype disk() {
end:
  do
  :: d_step { !running && latest < STARTS; register_disk(_pid) }
  :: d_step { running && disks[mounted].incarnation < latest; write_record() }
  :: d_step { running && disks[mounted].incarnation == latest; report_position() }
  :: d_step { running; running = false }
  :: d_step { copy_contents(disks[_pid], copies[_pid]) }
  :: d_step { !running || mounted != _pid; copy_contents(copies[_pid], disks[_pid]) }
  :: d_step {
    !running || mounted != _pid;
    copy_contents(disks[_pid], swapped);
    copy_contents(copies[_pid], disks[_pid]);
    copy_contents(swapped, copies[_pid])
  }
  od
}
