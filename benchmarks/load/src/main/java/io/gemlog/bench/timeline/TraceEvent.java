package io.gemlog.bench.timeline;

import java.util.Scanner;

/**
 * One line of a server's trace.
 *
 * @param nanos by {@link System#nanoTime}, which the processes of one Linux machine share
 * @param subject a shard or the id of a peer, as {@code type} says
 */
record TraceEvent(long nanos, EventType type, int subject, long value) {
  static TraceEvent parseLine(String line) {
    Scanner fields = new Scanner(line);
    return new TraceEvent(
        fields.nextLong(), EventType.valueOf(fields.next()), fields.nextInt(), fields.nextLong());
  }

  String formatLine() {
    return nanos + " " + type + " " + subject + " " + value + "\n";
  }
}
