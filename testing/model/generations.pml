/*
 * Forced recoveries by controllers that do not hear each other, and that may stop at any step.
 * `newest` asserts that no group decides while a controller's disk has a later generation, which
 * would replace those decisions when it returns.
 */

#define SERVERS 3
#define COORDINATORS 2
#define ATTEMPTS 3

/* -DWITHOUT=NAME removes one rule. */
#define GENERATION_FENCE 1 /* A group is formed only after the servers have stored its generation. */
#define GENERATION_CHECK 2 /* A leader that needs no arbiter stops at a server's later generation. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* The coordinator's number is the remainder of its generations. */
#define STEP (COORDINATORS + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

byte stored[SERVERS];
byte formed[COORDINATORS + 1]; /* That at 0 is the first group's. */
byte attempt_count;

hidden byte newest_holds;

/* A decision matters once a connected `server` acts on it. */
inline decide(group, server) {
  (!HAS(GENERATION_CHECK) || stored[server] <= formed[group]) ->
  newest_holds = formed[group] >= MAX(formed[1], formed[2]);
  assert(newest_holds)
}

active [COORDINATORS + 1] proctype run_group() {
  byte generation, fenced, server;
end:
  do
  :: atomic {
      _pid == 0 || formed[_pid] > 0 ->
      select (server : 0 .. SERVERS - 1);
      if
      :: decide(_pid, server)
      :: skip
      fi;
      server = 0
    }
  :: d_step {
      _pid > 0 && attempt_count < ATTEMPTS ->
      attempt_count++;
      generation = (MAX(stored[0], MAX(stored[1], stored[2])) / STEP + 1) * STEP + _pid;
      fenced = 0
    }
  :: d_step {
      generation > 0 && fenced < SERVERS && stored[fenced] <= generation ->
      stored[fenced] = generation;
      fenced++
    }
  :: d_step { generation > 0 && (fenced == SERVERS || !HAS(GENERATION_FENCE)) -> formed[_pid] = generation }
  od
}
