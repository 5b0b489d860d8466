/* Which uncommitted records of one log a salvage applies, if only a deposed primary's disk survives.
 * recovery.md describes the properties and the rules. */

#ifndef RECORDS
#define RECORDS 4
#endif

#define SKIPPED_EPOCHS 1
#define ENDED_EPOCH 2
#define UNPROVEN_REMOVALS 3
#define DEPENDENT_DELETE 4
#ifndef WITHOUT
#define WITHOUT 0
#endif
#define HAS(rule) (WITHOUT != rule)

/* A forced recovery skips this many epochs. */
#define EPOCH_STEP 8

#define APPEND 1
#define TRIM 2
#define DELETE 3

#define MISSING 0
#define ENDED 1 /* The takeover has marked the epoch, and its successor is not yet recorded. */
#define RECORDED 2

/* The surviving disk. Every record has epoch 1. */
byte kinds[RECORDS + 1];
byte tail;

/* The configuration log. */
byte epoch = 1;
byte boundary = MISSING;

/* The last record on all copies, which a successor inherits and records as the boundary. */
byte replicated;

/* History: the properties read it, and the salvage does not. */
byte acknowledged;
bool has_failed_over, has_successor_written, has_lost_boundary, was_forced;

hidden byte i, is_unproven, is_applied, precedes_append, kept_holds, lives_holds, replaced_holds;

inline salvage_log() {
  i = (HAS(SKIPPED_EPOCHS) -> (epoch - 1) % EPOCH_STEP : epoch - 1);
  is_unproven = HAS(UNPROVEN_REMOVALS) && i > 1 && (boundary == MISSING
    || (boundary == ENDED && !HAS(ENDED_EPOCH)));
  precedes_append = false;
  i = tail;
  do
  :: i == 0 -> break
  :: else ->
    is_applied = (boundary == RECORDED -> i <= replicated
      : (!is_unproven || kinds[i] == APPEND || (HAS(DEPENDENT_DELETE) && kinds[i] == DELETE && precedes_append)));
#ifdef REPLAY
    printf("> sequence=%d kind=%d applied=%d acknowledged=%d replicated=%d epoch=%d boundary=%d\n",
      i, kinds[i], is_applied, acknowledged, replicated, epoch, boundary);
#endif
    kept_holds = is_applied || i > acknowledged || (has_lost_boundary && kinds[i] != APPEND);
    assert(kept_holds);
    lives_holds = is_applied || kinds[i] != DELETE || !precedes_append;
    assert(lives_holds);
    replaced_holds = (!is_applied || i <= replicated || !has_successor_written
      || (has_lost_boundary && (was_forced || kinds[i] == APPEND || (kinds[i] == DELETE && precedes_append))));
    assert(replaced_holds);
    precedes_append = precedes_append || (is_applied && kinds[i] == APPEND);
    i--
  od;
  skip
}

#define CAN_APPEND (!has_failed_over && tail < RECORDS)

init {
  do
  :: d_step { CAN_APPEND -> tail++; kinds[tail] = APPEND }
  :: d_step { CAN_APPEND -> tail++; kinds[tail] = TRIM }
  :: d_step { CAN_APPEND -> tail++; kinds[tail] = DELETE }
  :: d_step { !has_failed_over && replicated < tail -> replicated++ }
  :: d_step { acknowledged < replicated -> acknowledged++ }
  :: d_step { !has_failed_over -> has_failed_over = true; epoch++; boundary = ENDED }
  :: d_step { boundary == ENDED -> boundary = RECORDED }
  :: d_step { boundary == RECORDED -> has_successor_written = true }
  :: d_step { boundary == RECORDED -> boundary = MISSING; has_lost_boundary = true }
  :: d_step { epoch++ }; break
  :: d_step { was_forced = true; epoch = epoch + EPOCH_STEP }; break
  /* The adopted view predates the failover. */
  :: d_step {
      has_failed_over ->
      was_forced = true;
      has_lost_boundary = true;
      boundary = MISSING;
      epoch = 1 + EPOCH_STEP
    };
    break
  od;
  atomic { skip; d_step { salvage_log() } }
}
