package io.gemlog.check.fault;

/** A failure of some nodes, after which all of them run again. */
public enum Fault {
  KILL_PRIMARY(Victims.PRIMARY, Effect.KILL),
  PAUSE_PRIMARY(Victims.PRIMARY, Effect.PAUSE),
  RESTART_PRIMARY(Victims.PRIMARY, Effect.TERMINATE),
  WIPE_PRIMARY(Victims.PRIMARY, Effect.WIPE),
  ROLL_BACK_PRIMARY(Victims.PRIMARY, Effect.ROLL_BACK),
  PAUSE_TWO_MEMBERS(Victims.TWO_MEMBERS, Effect.PAUSE),
  WIPE_TWO_MEMBERS(Victims.TWO_MEMBERS, Effect.WIPE),
  KILL_ALL_MEMBERS(Victims.ALL_MEMBERS, Effect.KILL),
  PAUSE_ALL_MEMBERS(Victims.ALL_MEMBERS, Effect.PAUSE),
  KILL_ALL_MEMBERS_WIPE_PRIMARY(Victims.ALL_MEMBERS, Effect.WIPE_FIRST),
  KILL_ALL_MEMBERS_ROLL_BACK_PRIMARY(Victims.ALL_MEMBERS, Effect.ROLL_BACK),
  PAUSE_LEADER_AND_PRIMARY(Victims.LEADER_AND_PRIMARY, Effect.PAUSE),
  WIPE_LEADER_AND_PRIMARY(Victims.LEADER_AND_PRIMARY, Effect.WIPE),
  ROLL_BACK_LEADER_KILL_PRIMARY(Victims.LEADER_AND_PRIMARY, Effect.ROLL_BACK),
  KILL_CONTROLLERS_AND_PRIMARY(Victims.CONTROLLERS_AND_PRIMARY, Effect.KILL),
  KILL_CLUSTER(Victims.CLUSTER, Effect.KILL),
  KILL_CLUSTER_ROLL_BACK_PRIMARY(Victims.CLUSTER, Effect.ROLL_BACK),
  KILL_PRIMARY_WHILE_DRAINING(Victims.PRIMARY, Effect.KILL, Context.DRAIN),
  KILL_CLUSTER_WHILE_DRAINING(Victims.CLUSTER, Effect.KILL, Context.DRAIN),
  OVERLAPPING(Victims.PRIMARY, Effect.KILL, Context.FURTHER_FAULTS);

  /** Nodes, relative to one log. The leader is the controllers' leader. */
  enum Victims {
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
    /** SIGKILL, and every victim returns with an empty disk. */
    WIPE,
    /** SIGKILL, and the first victim returns with an empty disk. */
    WIPE_FIRST,
    /** SIGKILL, and the first victim returns with an earlier copy of its disk. */
    ROLL_BACK
  }

  /** What else happens. */
  enum Context {
    NONE,
    /** The primary's shards start to move to other servers just before the fault. */
    DRAIN,
    /** {@link OverlappingFaults} follow before the victims return. */
    FURTHER_FAULTS
  }

  final Victims victims;
  final Effect effect;
  final Context context;

  Fault(Victims victims, Effect effect) {
    this(victims, effect, Context.NONE);
  }

  Fault(Victims victims, Effect effect, Context context) {
    this.context = context;
    this.victims = victims;
    this.effect = effect;
  }
}
