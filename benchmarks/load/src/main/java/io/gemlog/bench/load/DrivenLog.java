package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import java.util.List;

/** A log that the run has used. Its pacer's thread owns the mutable fields. */
final class DrivenLog {
  final CheckedLog checked;

  /** The client of the latest append. */
  int writerIndex;

  boolean active;
  List<LiveSubscriber> subscribers = List.of();

  DrivenLog(CheckedLog checked) {
    this.checked = checked;
  }
}
