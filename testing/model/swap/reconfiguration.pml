/* The decisions of the controllers. Each is a compare-and-set on the version. */

inline copy_configuration(source) {
  NEXT.epoch = CURRENT.epoch;
  NEXT.primary = source.primary;
  NEXT.members = source.members;
  NEXT.witness = source.witness;
  NEXT.appointment = source.appointment
}

/* Names the next standby too, which after a suspension is the suspect. */
inline publish_version() {
  for (k : 0 .. SERVERS - 1) {
    WHEN(!CONTAINS(COPY_SET(NEXT), k)) NEXT.standby = k END
  }
  NEXT.epoch = CURRENT.epoch + (NEXT.primary != CURRENT.primary);
  version++
}

/* The primary may remove any other copy, and a backup the primary. */
#define MAY_REQUEST(s, suspect) (CONTAINS(VIEW(s).members, s) && CONTAINS(COPY_SET(VIEW(s)), suspect) \
  && (VIEW(s).primary == s || VIEW(s).primary == suspect))

/*
 * The leader plans a suspension from the current configuration, whatever the view of its primary
 * `s`. Without the version check, a plan from any version that a view still shows would apply.
 */
#define PLANNED(s) configurations[version - !HAS(SWAP_VERSION) * (version - processes[s].view)]

#define MAY_SUSPEND(s, suspect) (CONTAINS(PLANNED(s).members, s) \
  && CONTAINS(COPY_SET(PLANNED(s)), suspect) \
  && (PLANNED(s).primary == s || PLANNED(s).primary == suspect) \
  && (IS_RUNNING(s) || !HAS(SWAP_RUNNING_PRIMARY)) \
  && (IS_RUNNING(PLANNED(s).standby) || !HAS(SWAP_RUNNING_STANDBY)) \
  && (PLANNED(s).members == TARGETS || PLANNED(s).witness == suspect || !HAS(SWAP_ONE_MEMBER)))

/* The suspect and the standby exchange their roles. */
inline suspend_server(s, suspect) {
  copy_configuration(PLANNED(s));
  NEXT.primary = s;
  NEXT.members = NEXT.members & ~SET(suspect);
  WHEN(HAS(SWAP_STANDBY))
    NEXT.witness = PLANNED(s).standby;
    NEXT.appointment = version + 1
  END;
  check_suspension();
  publish_version()
}

/* The leader restores a missing copy, with any member as the primary. */
inline appoint_witness(s) {
  copy_configuration(CURRENT);
  NEXT.primary = s;
  NEXT.witness = CURRENT.standby;
  NEXT.appointment = version + 1;
  publish_version()
}

inline release_witness() {
  NEXT.witness = NONE;
  NEXT.appointment = 0
}

inline remove_servers(s, removed) {
  copy_configuration(CURRENT);
  NEXT.primary = s;
  NEXT.members = NEXT.members & ~(removed);
  WHEN(CONTAINS(removed, NEXT.witness)) release_witness() END;
  publish_version()
}

#define IS_LEARNER(p, target) (target < COPIES && !CONTAINS(VIEW(p).members, target))

inline add_member(target) {
  copy_configuration(CURRENT);
  NEXT.members = NEXT.members | SET(target);
  WHEN(NEXT.members == TARGETS || NEXT.witness == target) release_witness() END;
  publish_version()
}

inline hand_off(successor) {
  copy_configuration(CURRENT);
  NEXT.primary = successor;
  publish_version()
}

/* Zeroes the versions that no view shows, so that states which differ only in them merge. */
inline discard_old_configurations() {
  for (i : 1 .. version - 1) {
    found = false;
    for (j : 0 .. SERVERS - 1) {
      found = found || processes[j].view <= i
    }
    WHEN(!found)
      configurations[i].epoch = 0;
      configurations[i].primary = 0;
      configurations[i].members = 0;
      configurations[i].witness = 0;
      configurations[i].appointment = 0;
      configurations[i].standby = 0
    END
  }
  skip
}
