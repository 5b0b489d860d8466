/* The controllers reboot, and their log may return to a snapshot. A server may lose power before
 * it has stored its view, and up to LOST servers start without their disks, which may return later.
 * controllers.md describes the properties and the rules. */

#ifndef VERSIONS
#define VERSIONS 4
#endif
#ifndef RECORDS
#define RECORDS 2
#endif
#ifndef LOST
#define LOST 0
#endif
#define SERVERS 3
#define ALL_SERVERS 7

#define AWAITED_VIEWS 1
#define VIEW_ADOPTION 2
#define OUTDATED_FLOOR 3
#define AWAITED_HOLDERS 4
#define AWAITED_AT_FENCE 5
#define STORED_COMMIT 6
#define STORED_FENCE 7
#define STORED_JOIN 8
#define STORED_SOLE_MEMBER 9
#define ESTABLISHED_WITNESS 10
#define STORED_APPOINTMENT 11
#define LOST_VIEW 12
#define ALL_VIEWS 13
#define EARLIER_VIEW 14
#define ALL_DISKS 15
#define NO_PROPOSAL 16
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

#define SET(s) (1 << (s))
#define CONTAINS(set, s) (((set) & SET(s)) != 0)
#define IS_SINGLE(set) (((set) & ((set) - 1)) == 0)
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

/* `copies` are the members and the witnesses. */
typedef Configuration {
  unsigned version : 3;
  unsigned is_fenced : 1;
  unsigned members : 3;
  unsigned copies : 3
}

typedef Log {
  Configuration current;
  byte floor
}

Log log, snapshot;
bool has_rebooted, is_floor_outdated, awaits_all_views, awaits_operator;
byte awaited_servers, possible_successors, lost_servers;

/* The lost servers whose disks have no view that the log lacks. */
byte returnable_servers;

/* A server learns of a version at the moment of acting on it, so only what it stores is state. */
Configuration stored[SERVERS];

/* The possible successors in the proposals that each server has stored for that version. */
byte proposed_successors[SERVERS];

/* The witnesses that know, from a commit or a message, that a member has stored their appointment. */
byte established_witnesses;
byte tails[SERVERS];

/* A bit for each set of copies since the last one without a witness. 0 after the reboot. */
byte copy_sets;

/* History: the property reads it, and the protocol does not. */
byte commit_count;

hidden byte i, found, was_frozen, p1_holds, p2_holds;

#define IS_CURRENT(configuration) (configuration.version == log.current.version)
#define IS_FROZEN (((awaits_all_views -> ALL_SERVERS : DECIDING_SERVERS) & awaited_servers) != 0)
#define COUNT(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define DECIDING_SERVERS (log.current.copies | possible_successors)
#define HAS_LOST_VIEW ((DECIDING_SERVERS & lost_servers & ~awaited_servers) != 0)
#define CAN_DECIDE (!IS_FROZEN && !awaits_operator && log.current.version < VERSIONS)

inline copy_configuration(source, target) {
  target.version = source.version;
  target.is_fenced = source.is_fenced;
  target.members = source.members;
  target.copies = source.copies
}

/* Merges states that differ only in what nothing reads any more. */
inline clear_configuration(target) {
  target.version = 0;
  target.is_fenced = false;
  target.members = 0;
  target.copies = 0
}

/* Nothing reads what a server stores after the reboot. */
inline store_view(server) {
  WHEN(!has_rebooted && !IS_CURRENT(stored[server]))
    copy_configuration(log.current, stored[server]);
    proposed_successors[server] = 0
  END
}

/* Every server is a holder. A new copy has, or could assemble, the records of the proposer. */
inline publish_copies(new_members, new_copies, proposer) {
  for (i : 0 .. SERVERS - 1) {
    WHEN(CONTAINS(new_copies & ~log.current.copies, i)) tails[i] = tails[proposer] END
  }
  established_witnesses = established_witnesses & new_copies & ~new_members;
  log.current.version++;
  log.current.is_fenced = false;
  log.current.members = new_members;
  log.current.copies = new_copies;
  WHEN(!has_rebooted)
    copy_sets = (new_members == new_copies && !IS_SINGLE(new_copies) -> 0 : copy_sets) | SET(new_copies)
  END;
  log.floor = (IS_SINGLE(new_copies) -> tails[proposer] : 0);
  is_floor_outdated = false
}

inline await_successors() {
  possible_successors = (((HAS(AWAITED_HOLDERS) && IS_SINGLE(log.current.copies))
    || (HAS(AWAITED_AT_FENCE) && log.current.is_fenced)) -> ALL_SERVERS : 0)
}

/* Running copies commit as if they had shown their views. An undecided proposal keeps them from
 * committing without its possible successors. */
inline try_commit(p) {
  WHEN(!IS_FROZEN && !awaits_operator && (log.current.copies & lost_servers) == 0)
    WHEN(HAS(STORED_COMMIT)) store_view(p) END;
    /* An acknowledgment follows its sender's view. Only a lost disk needs this. */
    for (i : 0 .. SERVERS - 1) {
      WHEN(LOST > 0 && CONTAINS(log.current.copies, i)) store_view(i) END
    }
    p2_holds = (tails[p] == commit_count);
    assert(p2_holds);
    commit_count++;
    for (i : 0 .. SERVERS - 1) {
      WHEN(CONTAINS(log.current.copies, i)) tails[i] = commit_count END
    }
    established_witnesses = log.current.copies & ~log.current.members;
    WHEN(IS_SINGLE(log.current.copies)) log.floor = commit_count END
  END
}

/* `s` has the highest tail of `responders`. */
inline try_reopen(s, responders) {
  found = copy_sets != 0;
  for (i : 1 .. ALL_SERVERS) {
    found = found && (!CONTAINS(copy_sets, i) || (i & responders) != 0)
  }
  found = (found || (responders & (HAS(ESTABLISHED_WITNESS)
      -> log.current.members | established_witnesses : log.current.copies)) != 0
    || (IS_SINGLE(log.current.copies) && tails[s] >= log.floor && !is_floor_outdated));
  for (i : 0 .. SERVERS - 1) {
    found = found && (!CONTAINS(responders, i) || tails[i] <= tails[s])
  }
  WHEN(found)
    for (i : 0 .. SERVERS - 1) {
      WHEN(HAS(STORED_FENCE) && CONTAINS(responders, i)) store_view(i) END
    }
    publish_copies(SET(s), SET(s), s)
  END
}

/* The leader makes such a change too, unless it adds a member or leaves one copy. */
inline change_copies(s, new_members, new_copies) {
  found = ((HAS(STORED_JOIN) -> new_members & ~log.current.members : 0)
    | (HAS(STORED_SOLE_MEMBER) && IS_SINGLE(new_copies) -> ALL_SERVERS : 0));
  WHEN(found != 0 && !has_rebooted)
    store_view(s);
    proposed_successors[s] = proposed_successors[s] | found
  END;
  publish_copies(new_members, new_copies, s)
}

/* The operator is asked only about lost disks: every other later configuration is adopted. */
inline decide_shard() {
  awaits_all_views = awaits_all_views && HAS_LOST_VIEW;
  WHEN(!IS_FROZEN || (!HAS(ALL_VIEWS) && (DECIDING_SERVERS & awaited_servers) == 0))
    WHEN(awaits_all_views)
      awaits_operator = true;
      for (i : 0 .. SERVERS - 1) {
        p1_holds = (stored[i].version <= log.current.version);
        assert(p1_holds)
      }
    END;
    awaits_all_views = false;
    awaits_operator = awaits_operator && HAS_LOST_VIEW
  END
}

inline print_state(step) {
#ifdef REPLAY
  printf("> step=%c version=%d fenced=%d members=%d copies=%d awaited=%d tails=%d%d%d stored=%d%d%d\n",
    step, log.current.version, log.current.is_fenced, log.current.members, log.current.copies,
    awaited_servers, tails[0], tails[1], tails[2],
    stored[0].version, stored[1].version, stored[2].version);
#endif
  skip
}

proctype run_server(byte s) {
  byte servers, witnesses;
end:
  do
  :: d_step { !has_rebooted -> store_view(s); print_state('v') }
  :: d_step {
      CONTAINS(log.current.members, s) && !log.current.is_fenced && commit_count < RECORDS ->
      try_commit(s);
      print_state('c')
    }
  :: d_step { CONTAINS(log.current.members, s) && !log.current.is_fenced ->
      WHEN(HAS(STORED_APPOINTMENT)) store_view(s) END;
      established_witnesses = log.current.copies & ~log.current.members;
      print_state('a')
    }
  :: d_step {
      CONTAINS(awaited_servers, s) && COUNT(lost_servers) < LOST && !CONTAINS(lost_servers, s) ->
      lost_servers = lost_servers | SET(s);
      if
      :: ((!HAS(EARLIER_VIEW) || stored[s].version <= log.current.version)
          && (!HAS(NO_PROPOSAL) || proposed_successors[s] == 0)) ->
        returnable_servers = returnable_servers | SET(s)
      :: else -> tails[s] = 0
      fi;
      clear_configuration(stored[s]);
      proposed_successors[s] = 0;
      print_state('l')
    }
  :: d_step {
      CONTAINS(returnable_servers & ~awaited_servers, s) ->
      returnable_servers = returnable_servers & ~SET(s);
      lost_servers = lost_servers & ~SET(s);
      awaits_operator = awaits_operator && HAS(ALL_DISKS);
      decide_shard();
      print_state('r')
    }
  :: d_step {
      CONTAINS(awaited_servers, s) ->
      was_frozen = IS_FROZEN;
      WHEN(HAS(VIEW_ADOPTION) && IS_FROZEN && stored[s].version > log.current.version)
        copy_configuration(stored[s], log.current);
        established_witnesses = established_witnesses & log.current.copies & ~log.current.members;
        is_floor_outdated = true;
        awaits_all_views = false;
        await_successors()
      END;
      WHEN(IS_FROZEN && IS_CURRENT(stored[s]))
        possible_successors = possible_successors | proposed_successors[s]
      END;
      awaited_servers = awaited_servers & ~SET(s);
      clear_configuration(stored[s]);
      proposed_successors[s] = 0;
      WHEN(was_frozen)
        awaits_all_views = (awaits_all_views
          || (HAS(LOST_VIEW) && HAS_LOST_VIEW));
        decide_shard()
      END;
      print_state('s')
    }
  :: d_step { CAN_DECIDE && !log.current.is_fenced ->
      log.current.version++;
      log.current.is_fenced = true;
      print_state('f')
    }
  /* `servers` are the next members, or the responders of a recovery. */
  :: atomic {
      (CAN_DECIDE && !CONTAINS(awaited_servers | lost_servers, s)
        && (log.current.is_fenced || CONTAINS(log.current.members, s))) ->
      if :: servers = SET((s + 1) % SERVERS) :: witnesses = SET((s + 1) % SERVERS) :: skip fi;
      if
      :: servers = servers | SET((s + 2) % SERVERS)
      :: witnesses = witnesses | SET((s + 2) % SERVERS)
      :: skip
      fi;
      d_step {
        servers = (servers & ~awaited_servers & ~lost_servers) | SET(s);
        if
        :: log.current.is_fenced -> try_reopen(s, servers)
        :: else -> change_copies(s, servers, (servers | (witnesses & ~awaited_servers & ~lost_servers)))
        fi;
        servers = 0;
        witnesses = 0;
        print_state('m')
      }
    }
  od
}

init {
  byte index;
  atomic {
    log.current.version = 1;
    log.current.members = SET(0) | SET(1);
    log.current.copies = log.current.members;
    copy_sets = SET(log.current.copies);
    copy_configuration(log.current, snapshot.current);
    for (index : 0 .. SERVERS - 1) {
      store_view(index);
      run run_server(index)
    }
  }
end:
  do
  :: d_step { !has_rebooted ->
      copy_configuration(log.current, snapshot.current);
      snapshot.floor = log.floor;
      print_state('S')
    }
  /* Without the step above directly before it, this is a rollback. */
  :: d_step { !has_rebooted ->
      has_rebooted = true;
      copy_sets = 0;
      copy_configuration(snapshot.current, log.current);
      log.floor = snapshot.floor;
      clear_configuration(snapshot.current);
      snapshot.floor = 0;
      established_witnesses = established_witnesses & log.current.copies & ~log.current.members;
      awaited_servers = (HAS(AWAITED_VIEWS) -> ALL_SERVERS : 0);
      is_floor_outdated = HAS(OUTDATED_FLOOR);
      await_successors();
      print_state('R')
    }
  od
}
