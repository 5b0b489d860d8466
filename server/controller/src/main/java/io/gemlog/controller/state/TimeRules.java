package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.AdminMessage.ConfirmTime;
import io.gemlog.protocol.message.ControlMessage.AdvanceTime;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** The rules for the time that the cluster is known to have reached. */
final class TimeRules {
  private static final long MAX_DIFFERENCE_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private TimeRules() {}

  /** Only the first time comes from wall clocks alone, so the comparison admits one of those. */
  static void advanceTime(ClusterState state, AdvanceTime request) {
    if (state.getView().getMetadata().reachedTimeMillis() == request.expectedMillis()) {
      raiseTime(state, request.timeMillis());
    }
  }

  /** The operator's clock and the nodes' must agree, to raise the time or to lower it. */
  static AdminResult confirmTime(ClusterState state, ConfirmTime request) {
    long clusterMillis =
        request.clusterMillis() == 0 ? state.getTimestampMillis() : request.clusterMillis();
    if (request.timeMillis() > clusterMillis + MAX_DIFFERENCE_MILLIS) {
      return AdminResult.ofRefusal(
          "time=%s of this machine is ahead of time=%s of the nodes: correct the wrong clocks first"
              .formatted(
                  Instant.ofEpochMilli(request.timeMillis()), Instant.ofEpochMilli(clusterMillis)));
    }
    long timeMillis = Math.min(request.timeMillis(), clusterMillis);
    ClusterMetadata metadata = state.getView().getMetadata();
    if (metadata.reachedTimeMillis() == request.storedMillis()
        && request.storedMillis() > clusterMillis + MAX_DIFFERENCE_MILLIS
        && timeMillis >= clusterMillis - MAX_DIFFERENCE_MILLIS) {
      state.publishMetadata(metadata.withReachedTime(timeMillis));
    } else {
      raiseTime(state, timeMillis);
    }
    return AdminResult.ofDone("logs expire up to time=" + Instant.ofEpochMilli(timeMillis));
  }

  private static void raiseTime(ClusterState state, long timeMillis) {
    ClusterMetadata metadata = state.getView().getMetadata();
    if (timeMillis > metadata.reachedTimeMillis()) {
      state.publishMetadata(metadata.withReachedTime(timeMillis));
    }
  }
}
