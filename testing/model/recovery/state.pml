/* Bounds, rule switches and state. `check` overrides the bounds for each configuration. */

#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef COPIES /* The number of targets. The initial members are servers 0 to COPIES - 1. */
#define COPIES 2
#endif
#ifndef CHANGES /* Changes of the configuration. A recovery takes two. */
#define CHANGES 3
#endif
#ifndef RECORDS /* The highest sequence before a seal. */
#define RECORDS 2
#endif
#ifndef CRASHES /* Restarts of a process, or reboots of its machine. */
#define CRASHES 0
#endif
#ifndef LOST /* Disks that return empty. */
#define LOST 0
#endif
#ifndef OLD /* Disks that lose their last writes in a reboot, undetected. */
#define OLD 0
#endif
#ifndef DAMAGED /* Whether the segments of one server may be unreadable in the last recovery. */
#define DAMAGED 0
#endif
#ifndef LATE_JOIN /* Whether a join may be decided after its proposer has lost its disk. */
#define LATE_JOIN 0
#endif
#ifndef TIMED_WAIT /* Whether `cold-recovery-wait` is limited. */
#define TIMED_WAIT 0
#endif
#ifndef STALE /* Whether views lag behind the configuration log. */
#define STALE 0
#endif
#ifndef SALVAGE /* Whether an operator seals the shard, once. */
#define SALVAGE 0
#endif

/* -DWITHOUT=NAME removes one rule. README.md describes them. */
#define WITNESS_WAIT 1
#define WITNESS_CONFIRMATION 2
#define FENCE 3
#define WITNESS_EPOCH 4
#define WITNESS_APPOINTMENT 5
#define TWO_TAILS 6
#define FORMER_HOLDERS 7
#define SURVIVING_DISK 8
#define RAISED_FLOOR 9
#define GAPLESS_CHAIN 10
#define RETENTION 11
#define SALVAGE_SUFFIX 12
#define SALVAGE_SEGMENTS 13
#define NUMBER_GAP 14
#define SEAL_RESET 15
#define RECOVERY_POINT 16
#define OMISSION_DAMAGE 17
#define OMISSION_BOUND 18
#define CONFIRMED_RELEASE 19
#define UNCONFIRMED_APART 20
#define BOUNDARY_COMMIT 21
#define THIRD_COPY 31
#define LAST_DISK 32
#define MARKER_CHAIN 33
#define BOOT_MARKER 34
#define UNCONFIRMED_KEPT 22
#define EVERY_COPY_SET 23
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* After a seal there is the seal itself, and one more record. */
#define SEQUENCES (RECORDS + 2 * SALVAGE)
#define LAST_VERSION (CHANGES + 1)
/* Slot 0 of a server is its replica, and the others are its segments, newest first. */
#define SLOTS 3

typedef Configuration {
  byte epoch;
  byte primary;
  byte members;           /* A set of servers. */
  byte witnesses;
  byte named_in[SERVERS]; /* The version that made the server a member or witness, or 0. */
  bool is_fenced
}

/* Added to the epoch of a record that a salvage stores apart from its log. */
#define UNCONFIRMED 16

/* A replica or a segment: the epoch at each sequence from `start` through `tail`. */
typedef Log {
  byte epochs[SEQUENCES + 1];
  byte start;
  byte commit;
  byte tail;
  byte appointment; /* Of a segment: `named_in` of the stream that opened it. 0 for an unused slot. */
  byte stream_epoch
}

typedef Process {
  byte view;
  byte acknowledged[SERVERS]
}

/* The configuration log. */
Configuration configurations[LAST_VERSION + 1];
byte version = 1;
byte floor_position;
byte raised_floor; /* The highest floor for which a sole member waited before a commit. */
byte holder_since[SERVERS]; /* The version since which a commit may rely on the server, or 0. */
int copy_sets; /* A bit for each set of members and witnesses since the last full strength. */
byte restarted_in[SERVERS]; /* The version at the latest restart. */
byte rebooted_in[SERVERS];  /* The same for a reboot: the boot marker proves all later writes. */
byte lost_in[SERVERS];      /* The version at the latest detected loss. */
byte recovery_epoch;        /* With `recovery_tail`, the latest recovery point. */
byte recovery_tail;
byte seal_epoch;
byte boundaries[LAST_VERSION + 1]; /* By epoch: the position of its inherited tail, or 0. */

Log logs[SERVERS * SLOTS];
Process processes[SERVERS];

byte crash_count;
byte lost_count;
byte old_count;
byte damaged_servers;

/* History: the properties read it, and the protocol does not. */
byte visible_epochs[SEQUENCES + 1];
byte visible_tail;
byte guarantors[SEQUENCES + 1]; /* The configuration at the commit, less the disks lost since. */
bool has_committed_alone;
bool has_rebooted; /* Whether a machine has rebooted with its disk intact. */
bool is_loss_unavoidable;

/* Scratch variables, which live within one d_step. */
hidden byte i, j, k, limit, count, found, highest, is_proven;

#define ALL_SERVERS ((1 << SERVERS) - 1)
#define SET(s) (1 << (s))
#define CONTAINS(set, s) (((set) & SET(s)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define CURRENT configurations[version]
#define NEXT configurations[version + 1]
#define VIEW(s) configurations[processes[s].view]
#define COPY_SET(configuration) (configuration.members | configuration.witnesses)
#define REPLICA(s) logs[(s) * SLOTS]
#define SEGMENT(s) logs[(s) * SLOTS + 1]
#define TAIL(log) (log.epochs[log.tail] * 8 + log.tail)

#define IS_RUNNING_IN(configuration, s) (configuration.named_in[s] > restarted_in[s])
#define IS_MEMBER(s) (!VIEW(s).is_fenced && CONTAINS(VIEW(s).members, s) && IS_RUNNING_IN(VIEW(s), s))
#define IS_PRIMARY(s) (IS_MEMBER(s) && VIEW(s).primary == (s))
#define IS_SERVING(s) (IS_PRIMARY(s) && REPLICA(s).epochs[REPLICA(s).commit] == VIEW(s).epoch)

/* `if` without an alternative. */
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

inline truncate_log(log, last) {
  for (k : last + 1 .. SEQUENCES) {
    log.epochs[k] = 0
  }
  log.commit = MIN(log.commit, last);
  log.tail = last
}

inline clear_log(log) {
  truncate_log(log, 0);
  log.start = 0;
  log.appointment = 0;
  log.stream_epoch = 0
}

/* Stores the record of `source` at `sequence`, truncating only if a different one is there. */
inline store_record(source, target, sequence) {
  WHEN(sequence > target.tail || target.epochs[sequence] != source.epochs[sequence])
    truncate_log(target, sequence - 1);
    target.tail = sequence;
    target.epochs[sequence] = source.epochs[sequence]
  END
}
