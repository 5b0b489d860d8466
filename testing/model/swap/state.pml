/* Bounds, rule switches and state. `check` overrides the bounds for each configuration. */

#ifndef CHANGES /* Changes of the configuration. */
#define CHANGES 2
#endif
#ifndef RECORDS /* The highest sequence. */
#define RECORDS 2
#endif
#ifndef CRASHES /* Processes that stop, which the controllers learn at once. */
#define CRASHES 0
#endif
#ifndef REMOVALS /* Whether members also remove others without a replacement, as after a long silence. */
#define REMOVALS 0
#endif
#ifndef HEDGES /* Whether a primary may send its uncommitted records to the standby. */
#define HEDGES 0
#endif
#ifndef CLIENT /* Whether a client sends one write, and may repeat it at any member. */
#define CLIENT 0
#endif

/* -DWITHOUT=NAME removes one rule. swap.md describes them. */
#define SWAP_VERSION 1
#define SWAP_STANDBY 2
#define SWAP_RUNNING_STANDBY 3
#define SWAP_RUNNING_PRIMARY 4
#define SWAP_ONE_MEMBER 5
#define SWAP_VIEW_RULE 6
#define SWAP_WITNESS_WAIT 7
#define SWAP_RETENTION 8
#define RETURN_BY_PRIMARY 9
#define RETURN_WAIT 10
#define RETURN_EPOCH 11
#define HEDGE_NO_COMMIT 12
#define HEDGE_NO_CONFIRMATION 13
#define HEDGE_NO_BOUND 14
#define HEDGE_SAME_EPOCH 15
#define HEDGE_NO_GAP 16
#define HELD_RECEIPTS 17
#define HELD_REFUSAL 18
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* Servers 0 to 2 are the targets, and server 3 is the first standby. */
#define SERVERS 4
#define COPIES 3
#define TARGETS 7
#define NONE SERVERS
#define LAST_VERSION (CHANGES + 1)

typedef Configuration {
  byte epoch;
  byte primary;
  byte members;     /* A set of servers. */
  byte witness;     /* A server, or NONE. */
  byte appointment; /* The version that named the witness. */
  byte standby      /* Not a copy: nothing waits for it. */
}

/* The records after `start` through `tail`. A record is its epoch and whether it is the write. */
typedef Log {
  byte records[RECORDS + 1];
  byte start;
  byte tail
}

typedef Process {
  byte view;
  byte commit;
  byte acknowledged[COPIES]; /* By each target's replica, whether it is a member or suspended. */
  byte witness_acknowledged;
  byte joiners;              /* The target that it has proposed to add in its view, as a set. */
  byte segment_appointment   /* Of the stream that opened its latest segment. */
}

Configuration configurations[LAST_VERSION + 1];
byte version = 1;
byte stopped_servers;

Process processes[SERVERS];
Log replicas[COPIES];
Log segments[SERVERS]; /* Earlier segments remain in `records`, outside `start` to `tail`. */

/* A hedge may be erased at any time, so one at a time suffices. */
Log hedge;
byte hedge_server = NONE;
byte hedge_epoch;

byte write_holders; /* The servers that have received the write, and not yet processed it. */
byte write_attempt_count;

/* History: the properties read it, and the protocol does not. */
byte visible_records[RECORDS + 1];
byte visible_copy_counts[RECORDS + 1];
byte visible_tail;
bool is_write_rejected;

/* Scratch variables, which live within one d_step. */
hidden byte i, j, k, limit, count, found;

#define SET(s) (1 << (s))
#define CONTAINS(set, s) (((set) & SET(s)) != 0)
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define RECORD(epoch, is_write) (2 * (epoch) + (is_write))
#define EPOCH_OF(record) ((record) / 2)
#define IS_WRITE(record) ((record) % 2 == 1)

#define CURRENT configurations[version]
#define NEXT configurations[version + 1]
#define VIEW(s) configurations[processes[s].view]
#define COPY_SET(configuration) ((configuration.members | SET(configuration.witness)) & ~SET(NONE))

#define IS_RUNNING(s) (!CONTAINS(stopped_servers, s))
#define IS_PRIMARY(s) (IS_RUNNING(s) && VIEW(s).primary == (s))
#define IS_SERVING(s) (IS_PRIMARY(s) \
  && EPOCH_OF(replicas[s].records[processes[s].commit]) == VIEW(s).epoch)

/* A sole member commits and confirms through the configuration log. */
#define HOLDS_FLOOR(s) (SIZE(COPY_SET(VIEW(s))) > 1 || CURRENT.epoch == VIEW(s).epoch)

/* `if` without an alternative. */
#define WHEN(condition) if :: else :: (condition) ->
#define END fi

inline truncate_log(log, last) {
  for (k : last + 1 .. RECORDS) {
    log.records[k] = 0
  }
  log.tail = last
}

inline clear_log(log) {
  truncate_log(log, 0);
  log.start = 0
}

/* Stores the record of `source` at `sequence`, truncating only if a different one is there. */
inline store_record(source, target, sequence) {
  WHEN(sequence > target.tail || target.records[sequence] != source.records[sequence])
    truncate_log(target, sequence - 1);
    target.tail = sequence;
    target.records[sequence] = source.records[sequence]
  END
}
