package io.gemlog.bench.tabs;

import io.gemlog.bench.tabs.UserScript.Action;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import java.io.PrintWriter;
import java.time.Duration;

/** Prints the actions of a tabs workload, so that real clients can replay the same load. */
public final class ScheduleWriter {
  private ScheduleWriter() {}

  /**
   * Prints a line with the milliseconds of the warm-up and of the measurement, and then a line for
   * each action, in the order of the users: the room, {@code large} or {@code other}, the user
   * within the room, the due time in milliseconds, the kind, and the size in bytes.
   */
  public static void printSchedule(
      Workload workload, Partition partition, long seed, PrintWriter output) {
    Duration warmup = workload.warmup();
    long endNanos = warmup.plus(workload.duration()).toNanos();
    output.println(warmup.toMillis() + " " + workload.duration().toMillis());
    for (RoomPlan room : RoomPlan.createPlans(workload, workload.rate(), partition)) {
      for (int userIndex = 0; userIndex < room.tabCount(); userIndex++) {
        String user = room.index() + (room.large() ? " large " : " other ") + userIndex;
        UserScript script = room.createScript(workload, userIndex, warmup.dividedBy(2), seed);
        for (Action action = script.takeAction();
            action != null && action.offsetNanos() < endNanos;
            action = script.takeAction()) {
          double dueMillis = action.offsetNanos() / 1e6;
          output.print(
              user + " " + dueMillis + " " + action.kind() + " " + action.sizeBytes() + "\n");
        }
      }
    }
    output.flush();
  }
}
