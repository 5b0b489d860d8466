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
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* `writers` and `trusted` are sets of incarnations. */
typedef Contents { byte incarnation; byte position; byte writers }
typedef Record { byte incarnation; byte position; byte trusted }

Contents disks[DISKS];
Contents copies[DISKS];
Record records[DISKS]; /* That of `mounted` is the server's; the others are absent disks. */
byte mounted;
byte latest;
byte reported_writers;
bool running;
hidden byte trust_holds;

#define IS_INTACT(d) \
  (disks[d].incarnation >= records[d].incarnation && disks[d].position >= records[d].position)

inline copy_contents(source, target) {
  target.incarnation = source.incarnation;
  target.position = source.position;
  target.writers = source.writers
}

inline register_disk(d) {
  latest++;
  if
  :: IS_INTACT(d) || (d != mounted && !HAS(RETURN_CHECK)) -> skip
  :: else -> records[d].incarnation = 0; records[d].position = 0; records[d].trusted = 0
  fi;
  if
  :: records[d].trusted != 0 && !HAS(RESTORED_RANGES) ->
    records[d].trusted = records[d].trusted | records[mounted].trusted
  :: else -> skip
  fi;
  records[d].trusted = records[d].trusted | 1 << latest;
  mounted = d;
  running = true;
  trust_holds = (records[d].trusted & reported_writers & ~disks[d].writers) == 0;
  assert(trust_holds)
}

inline write_record() {
  disks[mounted].incarnation = latest;
  disks[mounted].position++;
  disks[mounted].writers = disks[mounted].writers | 1 << latest
}

inline report_position() {
  records[mounted].incarnation = latest;
  records[mounted].position = disks[mounted].position;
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
  od
}
