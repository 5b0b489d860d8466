/*
 * The split of a shard on two servers, with lagging views, takeovers of either half, and a client
 * that pipelines and repeats writes under a map of its own. Shard 0 is the parent and shard 1 the
 * child. Each half has one log, and both replicas of a server share the state of those logs.
 *
 * `p1`: the serving primary of a log has every acknowledged write to it.
 * `p2`: all servers apply the same write at each entry number of a log.
 * `p3`: a write takes effect once, and after the client's earlier writes to its log.
 * `outcome`: no incomplete write is refused as superseded.
 */

#define SERVERS 2
#ifndef WRITES
#define WRITES 2
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 1
#endif
#define VERSIONS (TAKEOVERS + 2)
#define MAX_LENGTH (WRITES + TAKEOVERS + 2)

/* -DWITHOUT=NAME removes one rule. */
#define SPLIT_EPOCH 1    /* Both halves begin an epoch, which ends the streams of the whole shard. */
#define SPLIT_SUFFIX 2   /* The child's replica also copies the uncommitted records. */
#define SPLIT_RECEIPTS 3 /* It also copies the receipts. */
#define SPLIT_FILTER 4   /* A replica applies no change of its sibling's log. */
#define SPLIT_ROUTE 5    /* A server refuses a write that was routed by another range. */
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

typedef Configuration { byte epoch; bit primary; bool has_backup }
typedef Version { bool is_split; Configuration shards[2] }
typedef Replica {
  byte epochs[MAX_LENGTH];
  byte writes[MAX_LENGTH]; /* 0 in the first record of an epoch. */
  byte length, commit;
  byte receipt_start;      /* The records before it have no receipt. */
  byte matched             /* The records that the stream of the current epoch has delivered. */
}
typedef Server {
  byte view;
  Replica replicas[2];
  byte acknowledged[2];    /* By shard, what its backup has matched in this primary's epoch. */
  byte entry_counts[2];    /* By log. */
  byte log_sequences[2]    /* By log, the sequence of its last change. */
}

Version versions[VERSIONS];
byte latest;
byte takeover_count;
Server servers[SERVERS];

bit logs[WRITES + 1];      /* By write. */
bool completed[WRITES + 1];
bool client_knows_split;
byte entries[2 * WRITES];  /* By log and entry number, the first write that any server applied. */

hidden byte p1_holds, p2_holds, p3_holds, outcome_holds;
hidden byte i, j, found, last_write, previous, target, log, write_id;

#define VIEW(s) versions[servers[s].view]
#define CONFIGURATION(s, h) VIEW(s).shards[h]
#define REPLICA(s, h) servers[s].replicas[h]
#define EXISTS(s, h) (h == 0 || VIEW(s).is_split)
#define IS_PRIMARY(s, h) (EXISTS(s, h) && CONFIGURATION(s, h).primary == s)
#define IS_SERVING(s, h) (IS_PRIMARY(s, h) && REPLICA(s, h).commit > 0 \
  && REPLICA(s, h).epochs[REPLICA(s, h).commit - 1] == CONFIGURATION(s, h).epoch)
#define STORED_COUNT(s, h) \
  (CONFIGURATION(s, h).has_backup -> servers[s].acknowledged[h] : REPLICA(s, h).length)
#define SHARD_OF(is_split, w) (is_split -> logs[w] : 0)

inline append_record(owner, half, epoch_value, write_value) {
  REPLICA(owner, half).epochs[REPLICA(owner, half).length] = epoch_value;
  REPLICA(owner, half).writes[REPLICA(owner, half).length] = write_value;
  REPLICA(owner, half).length++
}

inline truncate_records(owner, half, count) {
  do
  :: REPLICA(owner, half).length > count ->
    REPLICA(owner, half).length--;
    REPLICA(owner, half).epochs[REPLICA(owner, half).length] = 0;
    REPLICA(owner, half).writes[REPLICA(owner, half).length] = 0
  :: else -> break
  od;
  skip
}

inline copy_replica(holder) {
  for (j : 0 .. MAX_LENGTH - 1) {
    REPLICA(holder, 1).epochs[j] = REPLICA(holder, 0).epochs[j];
    REPLICA(holder, 1).writes[j] = REPLICA(holder, 0).writes[j]
  }
  REPLICA(holder, 1).length = REPLICA(holder, 0).length;
  REPLICA(holder, 1).commit = REPLICA(holder, 0).commit;
  REPLICA(holder, 1).receipt_start = (HAS(SPLIT_RECEIPTS) -> 0 : REPLICA(holder, 0).length);
  found = (HAS(SPLIT_SUFFIX) -> MAX_LENGTH : REPLICA(holder, 0).commit);
  truncate_records(holder, 1, found)
}

/* A view may skip versions. The storage is split before any configuration is installed. */
inline install_view(s, skips_versions) {
  previous = servers[s].view;
  servers[s].view = (skips_versions -> latest : previous + 1);
  if
  :: VIEW(s).is_split && !versions[previous].is_split -> copy_replica(s)
  :: else
  fi;
  for (i : 0 .. 1) {
    if
    :: EXISTS(s, i) && CONFIGURATION(s, i).epoch != versions[previous].shards[i].epoch ->
      REPLICA(s, i).matched = REPLICA(s, i).commit;
      servers[s].acknowledged[i] = 0;
      if
      :: IS_PRIMARY(s, i) -> append_record(s, i, CONFIGURATION(s, i).epoch, 0)
      :: else
      fi
    :: else
    fi
  }
  skip
}

inline commit_record(s, h) {
  write_id = REPLICA(s, h).writes[REPLICA(s, h).commit];
  log = logs[write_id];
  REPLICA(s, h).commit++;
  if
  :: write_id > 0 &&
      (SHARD_OF(VIEW(s).is_split, write_id) == h || !HAS(SPLIT_FILTER)) &&
      REPLICA(s, h).commit > servers[s].log_sequences[log] ->
    p3_holds = servers[s].entry_counts[log] == 0 ||
      entries[log * WRITES + servers[s].entry_counts[log] - 1] < write_id;
    assert(p3_holds);
    j = log * WRITES + servers[s].entry_counts[log];
    p2_holds = entries[j] == 0 || entries[j] == write_id;
    assert(p2_holds);
    entries[j] = write_id;
    servers[s].entry_counts[log]++;
    servers[s].log_sequences[log] = REPLICA(s, h).commit
  :: else
  fi
}

inline begin_version() {
  latest++;
  versions[latest].is_split = versions[latest - 1].is_split;
  for (i : 0 .. 1) {
    versions[latest].shards[i].epoch = versions[latest - 1].shards[i].epoch;
    versions[latest].shards[i].primary = versions[latest - 1].shards[i].primary;
    versions[latest].shards[i].has_backup = versions[latest - 1].shards[i].has_backup
  }
  skip
}

inline check_primaries() {
  for (write_id : 1 .. WRITES) {
    target = SHARD_OF(versions[latest].is_split, write_id);
    j = versions[latest].shards[target].primary;
    found = 0;
    for (i : 0 .. MAX_LENGTH - 1) {
      found = found || (i < REPLICA(j, target).commit && REPLICA(j, target).writes[i] == write_id)
    }
    p1_holds = found || !completed[write_id] || servers[j].view < latest || !IS_SERVING(j, target);
    assert(p1_holds)
  }
  skip
}

/* An attempt may be late, so it may have been routed before the client learned of the split. */
inline process_write(s, w, routed_by_split) {
  target = SHARD_OF(VIEW(s).is_split, w);
  previous = 0;
  for (i : 1 .. WRITES) {
    previous = (i < w && !completed[i] && SHARD_OF(routed_by_split, i) == SHARD_OF(routed_by_split, w) -> i : previous)
  }
  found = 0;
  last_write = 0;
  for (i : REPLICA(s, target).receipt_start .. REPLICA(s, target).length - 1) {
    found = (REPLICA(s, target).writes[i] == w -> i + 1 : found);
    last_write = (REPLICA(s, target).writes[i] > last_write -> REPLICA(s, target).writes[i] : last_write)
  }
  if
  :: found > 0 -> completed[w] = completed[w] || found <= REPLICA(s, target).commit
  :: found == 0 && w < last_write -> outcome_holds = completed[w]; assert(outcome_holds)
  :: found == 0 && w > last_write && previous <= last_write && REPLICA(s, target).length < MAX_LENGTH ->
    append_record(s, target, CONFIGURATION(s, target).epoch, w)
  :: else
  fi;
  check_primaries()
}

#define REPLICATION_STEPS(s, h) \
  :: d_step { /* The view rule: the backup has at least the view of the sender. */ \
      IS_PRIMARY(s, h) && CONFIGURATION(s, h).has_backup && servers[1 - s].view >= servers[s].view \
        && CONFIGURATION(1 - s, h).epoch == CONFIGURATION(s, h).epoch \
        && REPLICA(1 - s, h).matched < REPLICA(s, h).length -> \
      found = REPLICA(1 - s, h).matched; \
      if \
      :: found >= REPLICA(1 - s, h).length || REPLICA(1 - s, h).epochs[found] != REPLICA(s, h).epochs[found] -> \
        truncate_records(1 - s, h, found); \
        append_record(1 - s, h, REPLICA(s, h).epochs[found], REPLICA(s, h).writes[found]) \
      :: else \
      fi; \
      REPLICA(1 - s, h).matched++; \
      servers[s].acknowledged[h] = found + 1 \
    } \
  :: d_step { /* A primary commits its inherited records only with one of its own epoch. */ \
      IS_PRIMARY(s, h) && STORED_COUNT(s, h) > REPLICA(s, h).commit \
        && REPLICA(s, h).epochs[STORED_COUNT(s, h) - 1] == CONFIGURATION(s, h).epoch -> \
      commit_record(s, h); \
      check_primaries() \
    } \
  :: d_step { \
      IS_PRIMARY(s, h) && CONFIGURATION(s, h).has_backup && servers[1 - s].view >= servers[s].view \
        && CONFIGURATION(1 - s, h).epoch == CONFIGURATION(s, h).epoch \
        && REPLICA(1 - s, h).commit < REPLICA(1 - s, h).matched && REPLICA(1 - s, h).commit < REPLICA(s, h).commit -> \
      commit_record(1 - s, h) \
    }

/* The backup takes over, and the former primary stays a member or not. */
#define TAKEOVER_STEP(h, keeps_backup) \
  :: d_step { \
      takeover_count < TAKEOVERS && (h == 0 || versions[latest].is_split) && versions[latest].shards[h].has_backup -> \
      takeover_count++; \
      begin_version(); \
      versions[latest].shards[h].epoch++; \
      versions[latest].shards[h].primary = 1 - versions[latest].shards[h].primary; \
      versions[latest].shards[h].has_backup = keeps_backup \
    }

#define WRITE_STEP(s, w, routed_by_split) \
  :: d_step { \
      (!routed_by_split || client_knows_split) \
        && (routed_by_split == VIEW(s).is_split || !HAS(SPLIT_ROUTE)) \
        && IS_SERVING(s, SHARD_OF(VIEW(s).is_split, w)) -> \
      process_write(s, w, routed_by_split) \
    }

#if WRITES == 1
#define WRITE_STEPS(s, route) WRITE_STEP(s, 1, route)
#elif WRITES == 2
#define WRITE_STEPS(s, route) WRITE_STEP(s, 1, route) WRITE_STEP(s, 2, route)
#else
#define WRITE_STEPS(s, route) WRITE_STEP(s, 1, route) WRITE_STEP(s, 2, route) WRITE_STEP(s, 3, route)
#endif

#define SERVER_STEPS(s) \
  REPLICATION_STEPS(s, 0) REPLICATION_STEPS(s, 1) \
  WRITE_STEPS(s, 0) WRITE_STEPS(s, 1) \
  :: d_step { servers[s].view < latest -> install_view(s, false) } \
  :: d_step { servers[s].view + 1 < latest -> install_view(s, true) }

init {
  byte write_index;
  atomic {
    for (write_index : 1 .. WRITES) {
      if
      :: logs[write_index] = 0
      :: logs[write_index] = 1
      fi
    }
    versions[0].shards[0].epoch = 1;
    versions[0].shards[0].has_backup = true;
    append_record(0, 0, 1, 0)
  }
end:
  do
  SERVER_STEPS(0)
  SERVER_STEPS(1)
  TAKEOVER_STEP(0, false) TAKEOVER_STEP(0, true) TAKEOVER_STEP(1, false) TAKEOVER_STEP(1, true)
  :: d_step {
      !versions[latest].is_split && versions[latest].shards[0].has_backup ->
      begin_version();
      versions[latest].is_split = true;
      versions[latest].shards[0].epoch = versions[latest].shards[0].epoch + HAS(SPLIT_EPOCH);
      versions[latest].shards[1].epoch = versions[latest].shards[0].epoch;
      versions[latest].shards[1].primary = versions[latest].shards[0].primary;
      versions[latest].shards[1].has_backup = true
    }
  :: d_step { versions[latest].is_split && !client_knows_split -> client_knows_split = true }
  od
}
