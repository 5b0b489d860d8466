/* Bounds, rule switches and state. `check` overrides the bounds for each configuration. */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef MEMBERS /* The initial members are servers 0 to MEMBERS - 1; server 0 is the primary. */
#define MEMBERS 3
#endif
#ifndef CHANGES /* The highest configuration version. */
#define CHANGES 2
#endif
#ifndef RECORDS /* The highest sequence; at most 7. */
#define RECORDS 2
#endif
#ifndef RESTARTS /* Restarts of any kind, on all servers together. */
#define RESTARTS 0
#endif
#ifndef LOST /* Disks that return empty or are declared lost. */
#define LOST 0
#endif
#ifndef OLD /* Whether one disk may return to an earlier state. */
#define OLD 0
#endif
#ifndef UNSYNCED /* Whether a sync is a step of its own, so that a crash can lose records. */
#define UNSYNCED 0
#endif
#ifndef DELAYED /* Whether proposals stay in flight, compete and fail, instead of committing at once. */
#define DELAYED 0
#endif
#ifndef STALE /* Whether views lag behind the configuration log. */
#define STALE 0
#endif
#ifndef READS /* Whether clients read. */
#define READS 0
#endif

/* -DWITHOUT=NAME removes one rule. README.md describes them. */
#define FLOOR 1
#define FLOOR_CAP 2
#define MONOTONIC_FLOOR 3
#define JOINER_WAIT 4
#define SECOND_TAIL 5
#define SETTLED_REPORT 6
#define READ_CONFIRMATION 7
#define FLOOR_CONFIRMATION 8
#define EPOCH_START 9
#define MEMBER_PROMOTION 10
#define DISK_TRUST 11
#define WRITE_ALL 12
#define VIEW_RULE 13
#define FLOOR_PROOF 14
#define CAP_BY_POSITION 15
#define STREAM_INCARNATION 18
#define JOIN_EPOCH 19
/* These remove an exclusion from the properties instead. */
#define ROLLBACK_EXCLUSION 16
#define REPLACEMENT_EXCLUSION 17
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

typedef Configuration {
  byte epoch;
  byte primary;
  byte members;               /* A set of servers. */
  byte incarnations[SERVERS]; /* 0 for a non-member. */
}

/* A record is identified by its position, so a log is the epoch at each sequence. */
typedef Log {
  byte epochs[RECORDS + 1]; /* Sequence 0 is the committed start of epoch 1. */
  byte tail;
  byte durable;
  byte commit;
}

/* What a process holds in memory. */
typedef Process {
  byte view;                  /* A version. */
  byte matched;               /* As a follower: the sequence through which the stream matched. */
  byte acknowledged[SERVERS]; /* As primary: by follower. Its own index holds its known floor. */
  byte proposed_members;      /* A proposal with an unknown outcome, on version `view`; or 0. */
  byte proposed_floor;        /* A position, if the proposal leaves one member. */
  byte joiner_incarnation     /* If the proposal adds a member. */
}

/* The configuration log. */
Configuration configurations[CHANGES + 1];
byte version;
byte floor_position;
byte incarnations[SERVERS] = 1;
byte trusted_since[SERVERS] = 1;
byte clean_members;   /* Members whose named incarnation shut down cleanly. */
byte settled_members; /* Members that reported after the primary installed `version`. */

Log logs[SERVERS];
Process processes[SERVERS];

/* The read in progress. */
byte read_servers;       /* Its primary, as a set; or 0. */
byte read_confirmations; /* The primary itself stands for the configuration log. */
byte read_minimum;       /* The highest sequence acknowledged before it began. */

/* Faults. */
byte restart_count;
byte lost_count;
Log old_disk;
byte old_disk_servers; /* The server of which `old_disk` is an earlier state, as a set; or 0. */
bool is_old_disk_detectable;
bool is_old_disk_used;

/* History: the properties read it, and the protocol does not. */
byte visible_epochs[RECORDS + 1]; /* Every record that any replica has committed. */
byte visible_tail;
byte guarantors[RECORDS + 1];     /* Members at acknowledgment time that still have their disks. */
byte intact_since[SERVERS] = 1;   /* Like `trusted_since`, but it sees every rollback. */
bool is_excluded;                 /* The rollback exclusion applies, which ends the run. */

/* Scratch variables, which live within one d_step. */
hidden byte i, j, limit, count, found;

#define ALL_SERVERS ((1 << SERVERS) - 1)
#define SET(s) (1 << (s))
#define CONTAINS(set, s) (((set) & SET(s)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define CURRENT configurations[version]
#define VIEW(s) configurations[processes[s].view]
#define POSITION(s, sequence) (logs[s].epochs[sequence] * 8 + (sequence))
#define DURABLE_POSITION(s) POSITION(s, logs[s].durable)

#define IS_RUNNING_IN(configuration, s) (configuration.incarnations[s] == incarnations[s])
#define IS_MEMBER(s) IS_RUNNING_IN(VIEW(s), s)
#define IS_LEARNER(s) (!CONTAINS(VIEW(s).members, s))
#define IS_PRIMARY(s) (IS_MEMBER(s) && VIEW(s).primary == (s))
#define IS_SOLE(s) (VIEW(s).members == SET(s))
#define IS_IN_OWN_EPOCH(s, sequence) (!HAS(EPOCH_START) || logs[s].epochs[sequence] == VIEW(s).epoch)
#define IS_SERVING(s) (IS_PRIMARY(s) && IS_IN_OWN_EPOCH(s, logs[s].commit))
#define HAS_TRUSTED_DISK(s) (CURRENT.incarnations[s] >= trusted_since[s])
#define HAS_INTACT_DISK(s) (CURRENT.incarnations[s] >= intact_since[s])

#define JOINERS(s) (processes[s].proposed_members & ~VIEW(s).members)
#define AWAITED(s) (VIEW(s).members | (HAS(JOINER_WAIT) -> JOINERS(s) : 0))
#define IS_CAPPED(s, sequence) (HAS(FLOOR_CAP) && processes[s].proposed_floor != 0 \
  && (HAS(CAP_BY_POSITION) -> POSITION(s, sequence) > processes[s].proposed_floor \
    : (sequence) > processes[s].proposed_floor % 8))

/* `if` without an alternative. */
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

inline copy_log(from_log, to_log, last) {
  for (i : 1 .. RECORDS) {
    to_log.epochs[i] = (i <= last -> from_log.epochs[i] : 0)
  }
  to_log.tail = last;
  to_log.durable = MIN(from_log.durable, to_log.tail);
  to_log.commit = MIN(from_log.commit, to_log.tail)
}
