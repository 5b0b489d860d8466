package io.gemlog.client;

import io.gemlog.protocol.cluster.ClusterDelta;
import java.util.function.BooleanSupplier;

/** Lets an HTTP gateway observe the cluster through its client. Applications do not need it. */
public interface ClusterObserver {
  /** Tests the servers of the client's view. Only the client's loop may call it. */
  @FunctionalInterface
  interface SilenceTester {
    /** Pings a server. The result tells whether the client has had no input from it since. */
    BooleanSupplier startSilenceTest(int serverId);
  }

  /** Gets each change of the view on the client's loop, from the client's first request on. */
  void handleViewChange(ClusterDelta delta, SilenceTester tester);
}
