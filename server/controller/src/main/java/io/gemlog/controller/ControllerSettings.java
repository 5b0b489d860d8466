package io.gemlog.controller;

import io.gemlog.runtime.Setting;

/** The settings that only controllers have. */
public final class ControllerSettings {
  public static final Setting<Long> ELECTION_TIMEOUT =
      Setting.ofPositiveNanos(
          "election-timeout",
          "300ms",
          "Silence of the leader after which the other controllers elect a new one.");
  public static final Setting<Long> REPAIR_DELAY =
      Setting.ofNanos(
          "repair-delay",
          "60s",
          "Absence or quarantine of a server after which its replicas are rebuilt elsewhere.");
  public static final Setting<Integer> MAX_LEARNERS =
      Setting.ofCount(
          "max-learners",
          "16",
          "Replicas that a server may be copying before placement gives it no more.");

  public static final Setting<Integer> SHARDS_PER_SERVER =
      Setting.ofCount(
          "shards-per-server",
          "40",
          "Shards are split to keep about this many for each server, or as many as at bootstrap if that is fewer.");

  public static final Setting<Boolean> MANUAL_SPLITS =
      Setting.ofBoolean("manual-splits", "Whether only `admin split` splits shards.");

  private ControllerSettings() {}
}
