package io.gemlog.bench.tabs;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.Checker;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The logs of one room, which are new. {@code large} is that of {@link RoomPlan}. {@code
 * presenceDigest} is that of the open tabs' latest values, from {@link CheckedPresence}.
 */
record Room(CheckedLog document, CheckedLog presence, AtomicLong presenceDigest, boolean large) {
  static Room create(Checker checker, int roomId, boolean large) {
    String name = "bench/tabs/" + checker.getPayloads().getRunId() + "/" + roomId;
    return new Room(
        new CheckedLog(checker, 2L * roomId, name, 0),
        new CheckedLog(checker, 2L * roomId + 1, name + " (presence)", 0),
        new AtomicLong(),
        large);
  }
}
