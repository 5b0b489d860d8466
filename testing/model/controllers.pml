/* Elections and commits of the configuration log, with arbiters and one old controller disk.
 * `check` overrides the bounds for each configuration. */

#ifndef CONTROLLERS
#define CONTROLLERS 3
#endif
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef ARBITERS /* The initial arbiters are servers 0 to ARBITERS - 1. */
#define ARBITERS 3
#endif
#ifndef TERMS /* The highest term. Controller 0 starts as the leader of term 1. */
#define TERMS 2
#endif
#ifndef ENTRIES /* The highest index; at most 7. Index 0 is the initial snapshot. */
#define ENTRIES 1
#endif
#ifndef CHANGES /* Entries that change the arbiters. */
#define CHANGES 0
#endif
#ifndef RESTARTS /* Restarts of controllers. One of them may find an old disk. */
#define RESTARTS 1
#endif
#ifndef LOST /* Servers that return with an empty disk. */
#define LOST 0
#endif

/* -DWITHOUT=NAME removes one rule. controllers.md describes them. */
#define COMMIT_QUORUM 1
#define ELECTION_QUORUM 2
#define ARBITER_LOG_CHECK 3
#define ARBITER_FENCE 4
#define ARBITER_SINGLE_VOTE 5
#define ARBITER_IDENTITY 6
#define MAJORITY_FIRST 7
#define SINGLE_CHANGE 8
#define COMMITTED_CHANGE 9
#define RESTART_QUORUM 10
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

#define BIT(element) (1 << (element))
#define CONTAINS(set, element) (((set) >> (element)) & 1)
#define COUNT(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))
#define MAJORITY (CONTROLLERS / 2 + 1)

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2 /* Its last entry is committed. */
#define COMMITTING 3 /* A leader whose last entry is not. */

typedef Controller {
  byte term;
  byte role;
  byte last_index;
  byte entry_term[ENTRIES + 1];
  byte entry_arbiters[ENTRIES + 1];
  /* The controllers and servers that have voted for a candidate, or stored a leader's log end. */
  byte controller_grants;
  byte arbiter_grants
}

typedef Arbiter {
  byte term;
  byte log_end
}

Controller controller[CONTROLLERS];
Arbiter arbiter[SERVERS];
byte change_count;
byte restart_count;
byte lost_servers;
bool rolled_back;

/* History, which only the properties read. */
byte elected_terms = BIT(1);
byte committed_term[ENTRIES + 1];

hidden byte position, heard, best, highest_term;
hidden byte c1_holds, c2_holds, c3_holds;

#define LOG_END(c) (controller[c].entry_term[controller[c].last_index] * 8 + controller[c].last_index)
#define ARBITERS_OF(c) controller[c].entry_arbiters[controller[c].last_index]
#define HAS_MAJORITY(c) (COUNT(controller[c].controller_grants) >= MAJORITY)
#define HAS_QUORUM(c, rule) \
  (HAS_MAJORITY(c) && \
   (!HAS(rule) || ARBITERS_OF(c) == 0 || COUNT(controller[c].controller_grants) > MAJORITY || \
    2 * COUNT(controller[c].arbiter_grants) > COUNT(ARBITERS_OF(c))))
#define CAN_ASK(c, s) \
  (CONTAINS(ARBITERS_OF(c), s) && !(HAS(ARBITER_IDENTITY) && CONTAINS(lost_servers, s)))

inline set_role(c, next_role, next_term) {
  controller[c].role = next_role;
  controller[c].term = next_term;
  controller[c].controller_grants = (next_role == CANDIDATE || next_role == COMMITTING -> BIT(c) : 0);
  controller[c].arbiter_grants = 0
}

inline copy_log(target, source, through_index) {
  for (position : 1 .. ENTRIES) {
    controller[target].entry_term[position] =
      (position <= through_index -> controller[source].entry_term[position] : 0);
    controller[target].entry_arbiters[position] =
      (position <= through_index -> controller[source].entry_arbiters[position] : 0)
  }
  controller[target].last_index = through_index
}

inline append_entry(c, next_arbiters) {
  controller[c].entry_arbiters[controller[c].last_index + 1] = next_arbiters;
  controller[c].last_index++;
  controller[c].entry_term[controller[c].last_index] = controller[c].term;
  set_role(c, COMMITTING, controller[c].term);
  printf("> controller %d appends index=%d term=%d arbiters=%d\n",
         c, controller[c].last_index, controller[c].term, ARBITERS_OF(c))
}

inline start_election(c) {
  controller[c].term < TERMS && controller[c].last_index < ENTRIES;
  set_role(c, CANDIDATE, controller[c].term + 1);
  printf("> controller %d is a candidate in term=%d\n", c, controller[c].term)
}

inline grant_vote(c, voter) {
  controller[c].role == CANDIDATE && voter < CONTROLLERS &&
    controller[voter].term < controller[c].term && LOG_END(voter) <= LOG_END(c);
  set_role(voter, FOLLOWER, controller[c].term);
  controller[c].controller_grants = controller[c].controller_grants | BIT(voter);
  printf("> controller %d votes for controller %d\n", voter, c)
}

inline grant_arbiter_vote(c, s) {
  controller[c].role == CANDIDATE && HAS_MAJORITY(c) && CAN_ASK(c, s) &&
    arbiter[s].term + HAS(ARBITER_SINGLE_VOTE) <= controller[c].term;
  if
  :: arbiter[s].log_end <= LOG_END(c) || !HAS(ARBITER_LOG_CHECK) ->
    arbiter[s].term = controller[c].term;
    controller[c].arbiter_grants = controller[c].arbiter_grants | BIT(s);
    printf("> server %d votes for controller %d\n", s, c)
  :: else ->
    printf("> server %d refuses the log of controller %d\n", s, c);
    c3_holds = rolled_back;
    assert(c3_holds)
  fi
}

inline become_leader(c) {
  controller[c].role == CANDIDATE && HAS_QUORUM(c, ELECTION_QUORUM);
  printf("> controller %d leads term=%d\n", c, controller[c].term);
  c1_holds = !CONTAINS(elected_terms, controller[c].term);
  assert(c1_holds);
  elected_terms = elected_terms | BIT(controller[c].term);
  append_entry(c, ARBITERS_OF(c))
}

inline propose_entry(c, proposed) {
  controller[c].role >= LEADER && controller[c].last_index < ENTRIES &&
    (proposed == ARBITERS_OF(c) ||
     (change_count < CHANGES &&
      (COUNT(proposed ^ ARBITERS_OF(c)) == 1 || !HAS(SINGLE_CHANGE)) &&
      (controller[c].role == LEADER || !HAS(COMMITTED_CHANGE))));
  change_count = change_count + (proposed != ARBITERS_OF(c));
  append_entry(c, proposed)
}

inline replicate_log(c, follower) {
  controller[c].role >= LEADER && follower < CONTROLLERS && follower != c &&
    controller[follower].term <= controller[c].term;
  set_role(follower, FOLLOWER, controller[c].term);
  copy_log(follower, c, controller[c].last_index);
  controller[c].controller_grants =
    (controller[c].role == COMMITTING -> controller[c].controller_grants | BIT(follower) : 0);
  printf("> controller %d stores the log of controller %d\n", follower, c)
}

inline record_log_end(c, s) {
  controller[c].role == COMMITTING && (HAS_MAJORITY(c) || !HAS(MAJORITY_FIRST)) && CAN_ASK(c, s) &&
    (arbiter[s].term <= controller[c].term || !HAS(ARBITER_FENCE)) &&
    arbiter[s].log_end <= LOG_END(c);
  arbiter[s].term = (arbiter[s].term < controller[c].term -> controller[c].term : arbiter[s].term);
  arbiter[s].log_end = LOG_END(c);
  controller[c].arbiter_grants = controller[c].arbiter_grants | BIT(s);
  printf("> server %d stores the log end of controller %d\n", s, c)
}

inline commit_log(c) {
  controller[c].role == COMMITTING && HAS_QUORUM(c, COMMIT_QUORUM);
  printf("> controller %d commits index=%d\n", c, controller[c].last_index);
  for (position : 1 .. controller[c].last_index) {
    c2_holds =
      committed_term[position] == 0 || committed_term[position] == controller[c].entry_term[position];
    assert(c2_holds);
    committed_term[position] = controller[c].entry_term[position]
  }
  set_role(c, LEADER, controller[c].term)
}

inline lose_server_disk(s) {
  s < SERVERS && COUNT(lost_servers) < LOST;
  lost_servers = lost_servers | BIT(s);
  arbiter[s].term = 0;
  arbiter[s].log_end = 0;
  printf("> server %d returns with an empty disk\n", s)
}

/* Undoes the last write to the disk of a stopped controller. */
inline roll_back_disk(c) {
  controller[c].term > 1 || controller[c].last_index > 0;
  if
  :: controller[c].term > controller[c].entry_term[controller[c].last_index] -> controller[c].term--
  :: else -> copy_log(c, c, controller[c].last_index - 1)
  fi;
  rolled_back = true;
  printf("> the disk of controller %d rolls back to term=%d index=%d\n",
         c, controller[c].term, controller[c].last_index)
}

inline find_best_log(c, responders) {
  best = c;
  highest_term = 0;
  for (heard : 0 .. CONTROLLERS - 1) {
    best = (CONTAINS(responders, heard) && LOG_END(heard) > LOG_END(best) -> heard : best);
    highest_term = (CONTAINS(responders, heard) && controller[heard].term > highest_term
                    -> controller[heard].term : highest_term)
  }
}

/* Copies the highest term and log of `responders`, or of all if those are too few for that log. */
inline recover_controller(c, responders) {
  CONTAINS(responders, c) && COUNT(responders) >= MAJORITY;
  find_best_log(c, responders);
  if
  :: COUNT(responders) == MAJORITY && COUNT(ARBITERS_OF(best)) < (HAS(RESTART_QUORUM) -> 2 : 1) ->
    find_best_log(c, BIT(CONTROLLERS) - 1)
  :: else
  fi;
  copy_log(c, best, controller[best].last_index);
  set_role(c, FOLLOWER, highest_term);
  printf("> controller %d restarts with term=%d and the log of controller %d\n", c, highest_term, best)
}

active proctype run_steps() {
  byte actor, operand;
  d_step {
    for (position : 0 .. CONTROLLERS - 1) {
      controller[position].term = 1;
      controller[position].entry_term[0] = 1;
      controller[position].entry_arbiters[0] = BIT(ARBITERS) - 1
    }
    controller[0].role = LEADER
  }
  do
  :: atomic {
      select (actor : 0 .. CONTROLLERS - 1);
      if
      :: d_step { start_election(actor) }
      :: d_step { become_leader(actor) }
      :: d_step { commit_log(actor) }
      :: controller[actor].role != FOLLOWER ->
        select (operand : 0 .. 4);
        if
        :: d_step { grant_vote(actor, operand) }
        :: d_step { grant_arbiter_vote(actor, operand) }
        :: d_step { replicate_log(actor, operand) }
        :: d_step { record_log_end(actor, operand) }
        :: d_step { lose_server_disk(operand) }
        :: else
        fi
      :: controller[actor].role >= LEADER && controller[actor].last_index < ENTRIES ->
        select (operand : 0 .. BIT(SERVERS) - 1);
        if
        :: d_step { propose_entry(actor, operand) }
        :: else
        fi
      :: restart_count < RESTARTS ->
        restart_count++;
        if
        :: !rolled_back ->
          do
          :: d_step { roll_back_disk(actor) }
          :: break
          od
        :: else
        fi;
        do
        :: operand < BIT(CONTROLLERS) - 1 -> operand++
        :: d_step { recover_controller(actor, operand) }; break
        od
      :: else
      fi;
      actor = 0;
      operand = 0
    }
  od
}
