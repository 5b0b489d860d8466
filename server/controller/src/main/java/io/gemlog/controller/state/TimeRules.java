package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ControlMessage.AdvanceTime;
import java.time.Instant;

/** The rules for the time that the cluster is known to have reached. */
final class TimeRules {
  private TimeRules() {}

  /** Only the first time comes from wall clocks alone, so the comparison admits one of those. */
  static void advanceTime(ClusterState state, AdvanceTime request) {
    if (state.getView().getMetadata().reachedTimeMillis() == request.expectedMillis()) {
      raiseTime(state, request.timeMillis());
    }
  }

  static AdminResult confirmTime(ClusterState state, long timeMillis) {
    raiseTime(state, timeMillis);
    return AdminResult.ofDone("logs expire up to time=" + Instant.ofEpochMilli(timeMillis));
  }

  private static void raiseTime(ClusterState state, long timeMillis) {
    ClusterMetadata metadata = state.getView().getMetadata();
    if (timeMillis > metadata.reachedTimeMillis()) {
      state.publishMetadata(metadata.withReachedTime(timeMillis));
    }
  }
}
