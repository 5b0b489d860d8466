/* Proposals, their validation by the controllers, and a simplified cold recovery. */

/* Whether a proposal on the view of `s` would pass the compare-and-set. */
#define IS_VIEW_CURRENT(s) (processes[s].view == version && version < CHANGES)
#define IS_VALID_MEMBER(s) (IS_RUNNING_IN(CURRENT, s) && HAS_TRUSTED_DISK(s))
#define CAN_PROPOSE(s) (IS_VIEW_CURRENT(s) && IS_MEMBER(s) && processes[s].proposed_members == 0)

/* Appends a version. Servers in `admitted` enter at their latest incarnation. */
inline append_configuration(new_primary, new_members, admitted, first_floor) {
  for (i : 0 .. SERVERS - 1) {
    configurations[version + 1].incarnations[i] = (CONTAINS(admitted, i) -> incarnations[i]
      : (CONTAINS(new_members, i) -> CURRENT.incarnations[i] : 0))
  }
  found = new_primary != CURRENT.primary || CONTAINS(admitted, new_primary);
  configurations[version + 1].epoch = CURRENT.epoch + found;
  configurations[version + 1].primary = new_primary;
  configurations[version + 1].members = new_members;
  if
  :: found || (first_floor != 0 && !HAS(MONOTONIC_FLOOR)) -> floor_position = first_floor
  :: else -> floor_position = MAX(floor_position, first_floor)
  fi;
  clean_members = clean_members & new_members & ~admitted;
  settled_members = 0;
  version++;
  WHEN(version == CHANGES) discard_fault_state() END;
#if !STALE
  for (count : 0 .. SERVERS - 1) {
    advance_view(count, version)
  }
#endif
  skip
}

/*
 * Removal, takeover and handoff: member `s` proposes a subset of the members. If two or more
 * remain, the proposer behaves the same while it waits, so the proposal is sent when it commits.
 */
inline propose_subset(s, new_primary, new_members) {
  WHEN(CONTAINS(new_members, new_primary) && (new_members & ~CURRENT.members) == 0
      && (new_members != CURRENT.members || new_primary != CURRENT.primary))
    if
    :: SIZE(new_members) == 1 ->
      processes[s].proposed_members = new_members;
      processes[s].proposed_floor = DURABLE_POSITION(s)
    :: SIZE(new_members) > 1 && IS_VALID_MEMBER(s) && IS_VALID_MEMBER(new_primary) ->
      append_configuration(new_primary, new_members, 0, 0)
    :: else
    fi
  END
}

/* Below `min-replicas`, a learner joins before the epoch's first record has committed. */
#define CAN_ADD(p, s) (CAN_PROPOSE(p) && IS_PRIMARY(p) && !CONTAINS(VIEW(p).members, s) \
  && processes[p].acknowledged[s] >= logs[p].commit \
  && (!HAS(JOIN_EPOCH) || IS_IN_OWN_EPOCH(p, processes[p].acknowledged[s])))

inline propose_joiner(p, joiner) {
  processes[p].proposed_members = VIEW(p).members | SET(joiner);
  processes[p].joiner_incarnation = incarnations[joiner]
}

/* The proposal of `s` about `subject` reaches the controllers. A later copy fails on the version. */
#define IS_PROPOSED(s, subject) (IS_VIEW_CURRENT(s) \
  && (JOINERS(s) != 0 -> JOINERS(s) : processes[s].proposed_members) == SET(subject))

inline deliver_proposal(s, subject) {
  if
  :: IS_VALID_MEMBER(s) && JOINERS(s) == 0 && IS_VALID_MEMBER(subject) ->
    append_configuration(subject, SET(subject), 0, processes[s].proposed_floor)
  :: (IS_VALID_MEMBER(s) && processes[s].joiner_incarnation == incarnations[subject]
      && incarnations[subject] >= trusted_since[subject]) ->
    append_configuration(s, processes[s].proposed_members, SET(subject), 0)
  :: else ->
    append_configuration(CURRENT.primary, CURRENT.members, 0, 0)
  fi
}

inline promote_alone(s) {
  append_configuration(s, SET(s), SET(s), DURABLE_POSITION(s))
}

#define CAN_REPORT_SETTLED(s) (IS_RUNNING_IN(CURRENT, s) && SIZE(CURRENT.members) == 2 \
  && IS_VIEW_CURRENT(s) && processes[CURRENT.primary].view == version \
  && IS_RUNNING_IN(CURRENT, CURRENT.primary))

inline report_settled(s) {
  settled_members = settled_members | SET(s);
  is_old_disk_detectable = is_old_disk_detectable || old_disk_servers == SET(s)
}

#define IS_RESTARTED_MEMBER(s) (IS_VIEW_CURRENT(s) && CONTAINS(CURRENT.members, s) \
  && !IS_RUNNING_IN(CURRENT, s) && (HAS_TRUSTED_DISK(s) || !HAS(DISK_TRUST)))

#define HAS_LOWER_TAIL(other, s) (other != s && IS_RESTARTED_MEMBER(s) \
  && IS_RESTARTED_MEMBER(other) && DURABLE_POSITION(other) <= DURABLE_POSITION(s))

#define TRUSTED(s) (s < SERVERS && HAS_TRUSTED_DISK(s % SERVERS) -> SET(s) : 0)
#define TRUSTED_MEMBERS (TRUSTED(0) | TRUSTED(1) | TRUSTED(2) | TRUSTED(3))
#define REACHES_FLOOR(s) (SIZE(CURRENT.members) == 1 && DURABLE_POSITION(s) >= floor_position)

inline recover_alone(s) {
  if
  :: CONTAINS(clean_members, s) || REACHES_FLOOR(s) || !HAS(SECOND_TAIL) ->
    promote_alone(s)
  :: else ->
    WHEN(TRUSTED_MEMBERS == SET(s) && (SIZE(CURRENT.members) > 2
        || (SIZE(CURRENT.members) == 2 && (CONTAINS(settled_members, s) || !HAS(SETTLED_REPORT)))))
      is_excluded = HAS(ROLLBACK_EXCLUSION) && !HAS_INTACT_DISK(s);
      WHEN(is_excluded && HAS(REPLACEMENT_EXCLUSION) && SIZE(CURRENT.members) > 2)
        for (i : 1 .. RECORDS) {
          guarantors[i] = 0
        }
      END;
      promote_alone(s)
    END
  fi
}

/* Any replica that reaches the floor of a sole member may reopen the shard. */
#define CAN_REOPEN(s) (IS_VIEW_CURRENT(s) && TRUSTED_MEMBERS == 0 \
  && incarnations[s] >= trusted_since[s] && (REACHES_FLOOR(s) || !HAS(FLOOR_PROOF)))
