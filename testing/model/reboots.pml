/* The controllers reboot, and their log may return to a snapshot. The servers' disks are intact.
 * controllers.md describes the property and the rules. */

#ifndef VERSIONS
#define VERSIONS 4
#endif
#ifndef RECORDS
#define RECORDS 2
#endif
#ifndef REBOOTS
#define REBOOTS 1
#endif
#define SERVERS 3
#define ALL_SERVERS 7

#define AWAITED_VIEWS 1
#define VIEW_ADOPTION 2
#define OUTDATED_FLOOR 3
#define AWAITED_HOLDERS 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

#define SET(s) (1 << (s))
#define CONTAINS(set, s) (((set) & SET(s)) != 0)
#define IS_SINGLE(set) (((set) & ((set) - 1)) == 0)
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

/* `timeline` is the number of reboots before the decision, and tells equal versions apart. */
typedef Configuration {
  byte version;
  byte timeline;
  byte members
}

typedef Log {
  Configuration current;
  byte floor;
  bool is_floor_outdated;
  byte awaited_servers
}

Log log, snapshot;
Configuration views[SERVERS];
byte tails[SERVERS];
byte reboot_count;

/* History: the property reads it, and the protocol does not. */
byte commit_count;

hidden byte i, found, p2_holds;

#define EQUALS(a, b) (a.version == b.version && a.timeline == b.timeline)
/* Every server is a holder. */
#define DECIDING_SERVERS \
  (HAS(AWAITED_HOLDERS) && log.is_floor_outdated && IS_SINGLE(log.current.members) \
    -> ALL_SERVERS : log.current.members)
#define IS_FROZEN ((DECIDING_SERVERS & log.awaited_servers) != 0)
#define CAN_DECIDE (!IS_FROZEN && log.current.version < VERSIONS)

inline copy_configuration(source, target) {
  target.version = source.version;
  target.timeline = source.timeline;
  target.members = source.members
}

inline copy_log(from, to) {
  copy_configuration(from.current, to.current);
  to.floor = from.floor;
  to.is_floor_outdated = from.is_floor_outdated;
  to.awaited_servers = from.awaited_servers
}

inline publish_members(new_members, proposer) {
  log.current.version++;
  log.current.timeline = reboot_count;
  log.current.members = new_members;
  log.floor = tails[proposer];
  log.is_floor_outdated = false;
  copy_configuration(log.current, views[proposer])
}

/* A sole member commits only up to a floor that the log has accepted. */
inline try_commit(p) {
  found = !IS_SINGLE(views[p].members) || (EQUALS(views[p], log.current) && !IS_FROZEN);
  for (i : 0 .. SERVERS - 1) {
    found = found && (!CONTAINS(views[p].members, i) || EQUALS(views[i], views[p]))
  }
  WHEN(found)
    p2_holds = tails[p] == commit_count;
    assert(p2_holds);
    commit_count++;
    for (i : 0 .. SERVERS - 1) {
      WHEN(CONTAINS(views[p].members, i)) tails[i] = commit_count END
    }
    WHEN(IS_SINGLE(views[p].members)) log.floor = commit_count END
  END
}

/* `s` has the highest tail of `responders`, who have all seen the fence. */
inline try_recover(s, responders) {
  found = ((responders & log.current.members) != 0
    || (IS_SINGLE(log.current.members) && tails[s] >= log.floor && !log.is_floor_outdated));
  for (i : 0 .. SERVERS - 1) {
    found = found && (!CONTAINS(responders, i) || tails[i] <= tails[s])
  }
  WHEN(found)
    publish_members(SET(s), s);
    for (i : 0 .. SERVERS - 1) {
      WHEN(CONTAINS(responders, i)) copy_configuration(log.current, views[i]) END
    }
  END
}

inline print_state(step) {
#ifdef REPLAY
  printf("> step=%c version=%d members=%d awaited=%d tails=%d%d%d views=%d%d%d\n", step,
    log.current.version, log.current.members, log.awaited_servers, tails[0], tails[1], tails[2],
    views[0].version, views[1].version, views[2].version);
#endif
  skip
}

proctype run_server(byte s) {
  byte servers;
  do
  :: d_step { !CONTAINS(log.awaited_servers, s) -> copy_configuration(log.current, views[s]); print_state('v') }
  :: d_step { CONTAINS(views[s].members, s) && commit_count < RECORDS -> try_commit(s); print_state('c') }
  :: d_step {
      CONTAINS(log.awaited_servers, s) ->
      WHEN(HAS(VIEW_ADOPTION) && IS_FROZEN && views[s].version > log.current.version)
        copy_configuration(views[s], log.current);
        log.is_floor_outdated = true
      END;
      log.awaited_servers = log.awaited_servers & ~SET(s);
      print_state('s')
    }
  /* `servers` are the next members, or the responders of a recovery. */
  :: atomic {
      CAN_DECIDE && !CONTAINS(log.awaited_servers, s) ->
      select (servers : 1 .. ALL_SERVERS);
      servers = (servers & ~log.awaited_servers) | SET(s);
      if
      :: d_step { try_recover(s, servers); print_state('r') }
      :: d_step {
          CONTAINS(log.current.members, s) && EQUALS(views[s], log.current) ->
          for (i : 0 .. SERVERS - 1) {
            WHEN(CONTAINS(servers, i)) tails[i] = tails[s] END
          }
          publish_members(servers, s);
          print_state('m')
        }
      fi;
      servers = 0
    }
  od
}

init {
  byte index;
  atomic {
    log.current.version = 1;
    log.current.members = ALL_SERVERS;
    copy_log(log, snapshot);
    for (index : 0 .. SERVERS - 1) {
      copy_configuration(log.current, views[index]);
      run run_server(index)
    }
  }
  do
  :: d_step { reboot_count < REBOOTS ->
      copy_log(log, snapshot);
      print_state('S')
    }
  /* Without the step above directly before it, this is a rollback. */
  :: d_step { reboot_count < REBOOTS ->
      reboot_count++;
      copy_log(snapshot, log);
      log.awaited_servers = (HAS(AWAITED_VIEWS) -> ALL_SERVERS : 0);
      log.is_floor_outdated = HAS(OUTDATED_FLOOR);
      print_state('R')
    }
  od
}
