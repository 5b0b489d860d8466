package io.gemlog.check.fault;

/** A failure of some nodes, after which all of them run again. */
public enum Fault {
  KILL_PRIMARY(Scope.PRIMARY, Effect.KILL),
  PAUSE_PRIMARY(Scope.PRIMARY, Effect.PAUSE),
  RESTART_PRIMARY(Scope.PRIMARY, Effect.TERMINATE),
  WIPE_PRIMARY(Scope.PRIMARY, Effect.WIPE),
  ROLL_BACK_PRIMARY(Scope.PRIMARY, Effect.ROLL_BACK),
  PAUSE_TWO_MEMBERS(Scope.TWO_MEMBERS, Effect.PAUSE),
  WIPE_TWO_MEMBERS(Scope.TWO_MEMBERS, Effect.WIPE),
  KILL_ALL_MEMBERS(Scope.ALL_MEMBERS, Effect.KILL),
  PAUSE_ALL_MEMBERS(Scope.ALL_MEMBERS, Effect.PAUSE),
  KILL_ALL_MEMBERS_WIPE_PRIMARY(Scope.ALL_MEMBERS, Effect.WIPE_FIRST),
  KILL_ALL_MEMBERS_ROLL_BACK_PRIMARY(Scope.ALL_MEMBERS, Effect.ROLL_BACK),
  PAUSE_LEADER_AND_PRIMARY(Scope.LEADER_AND_PRIMARY, Effect.PAUSE),
  WIPE_LEADER_AND_PRIMARY(Scope.LEADER_AND_PRIMARY, Effect.WIPE),
  ROLL_BACK_LEADER_KILL_PRIMARY(Scope.LEADER_AND_PRIMARY, Effect.ROLL_BACK),
  KILL_CONTROLLERS_AND_PRIMARY(Scope.CONTROLLERS_AND_PRIMARY, Effect.KILL),
  KILL_CLUSTER(Scope.CLUSTER, Effect.KILL),
  KILL_CLUSTER_ROLL_BACK_PRIMARY(Scope.CLUSTER, Effect.ROLL_BACK),
  STAGGERED_KILL_WIPE_PRIMARY(Scope.CLUSTER, Effect.WIPE_FIRST, Context.STAGGERED),
  STAGGERED_KILL_ROLL_BACK_PRIMARY(Scope.CLUSTER, Effect.ROLL_BACK, Context.STAGGERED),
  KILL_PRIMARY_WHILE_DRAINING(Scope.PRIMARY, Effect.KILL, Context.DRAIN),
  KILL_CLUSTER_WHILE_DRAINING(Scope.CLUSTER, Effect.KILL, Context.DRAIN),
  KILL_PRIMARY_WHILE_SPLITTING(Scope.PRIMARY, Effect.KILL, Context.SPLIT),
  ROLL_BACK_PRIMARY_WHILE_SPLITTING(Scope.PRIMARY, Effect.ROLL_BACK, Context.SPLIT),
  KILL_CLUSTER_WHILE_SPLITTING(Scope.CLUSTER, Effect.KILL, Context.SPLIT),
  OVERLAPPING(Scope.PRIMARY, Effect.KILL, Context.FURTHER_FAULTS),
  KILL_PRIMARY_WITH_CLOCK_AHEAD(Scope.PRIMARY, Effect.KILL, Context.NONE, Clocks.PRIMARY_AHEAD),
  PAUSE_PRIMARY_WITH_CLOCK_BEHIND(Scope.PRIMARY, Effect.PAUSE, Context.NONE, Clocks.PRIMARY_BEHIND),
  OVERLAPPING_WITH_CLOCK_JUMPS(Scope.PRIMARY, Effect.KILL, Context.FURTHER_FAULTS, Clocks.RANDOM);

  /** Nodes, relative to one log. The leader is the controllers' leader. */
  enum Scope {
    PRIMARY,
    TWO_MEMBERS,
    ALL_MEMBERS,
    LEADER_AND_PRIMARY,
    CONTROLLERS_AND_PRIMARY,
    CLUSTER
  }

  enum Effect {
    KILL,
    PAUSE,
    TERMINATE,
    /** SIGKILL, and every faulty node returns with an empty disk. */
    WIPE,
    /** SIGKILL, and the first faulty node returns with an empty disk. */
    WIPE_FIRST,
    /** SIGKILL, and the first faulty node returns with an earlier copy of its disk. */
    ROLL_BACK
  }

  /** What else happens. */
  enum Context {
    NONE,
    /** The primary's shards start to move to other servers just before the fault. */
    DRAIN,
    /** Shards are split at peak load, and that of the log just before the fault. */
    SPLIT,
    /** The primary and one other server continue with the controllers for some seconds. */
    STAGGERED,
    /** {@link OverlappingFaults} follow before the faulty nodes return. */
    FURTHER_FAULTS
  }

  /** How the servers' wall clocks jump. They return to the machine's clock after the recovery. */
  enum Clocks {
    UNCHANGED,
    /** Just before the fault, the primary's clock jumps ahead and the others jump back. */
    PRIMARY_AHEAD,
    /** Just before the fault, the primary's clock jumps back and the others jump ahead. */
    PRIMARY_BEHIND,
    /** A random clock jumps before each of the {@link OverlappingFaults}. */
    RANDOM
  }

  final Scope scope;
  final Effect effect;
  final Context context;
  final Clocks clocks;

  Fault(Scope scope, Effect effect) {
    this(scope, effect, Context.NONE);
  }

  Fault(Scope scope, Effect effect, Context context) {
    this(scope, effect, context, Clocks.UNCHANGED);
  }

  Fault(Scope scope, Effect effect, Context context, Clocks clocks) {
    this.scope = scope;
    this.effect = effect;
    this.context = context;
    this.clocks = clocks;
  }
}
