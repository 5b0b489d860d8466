package io.gemlog.runtime;

import io.gemlog.protocol.tenant.TenantRules;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A running data server or controller. */
public interface Node {
  /**
   * Makes the node's state durable and marks the shutdown as clean. Only the event loop may call
   * this. After {@code onStopped} has run, the process may exit.
   */
  void stop(Runnable onStopped);

  /**
   * Returns the latest rules of the node, or null until a server has loaded them from the
   * controllers. Any thread may call this.
   */
  default @Nullable TenantRules findTenantRules() {
    return TenantRules.EMPTY;
  }

  /**
   * Returns whether a server that has loaded its rules was paused or cut off for so long that they
   * may be outdated. Call it before {@link #findTenantRules}, on any thread.
   */
  default boolean mayLackRevocations() {
    return false;
  }

  /** Starts one kind of node. */
  @FunctionalInterface
  interface Factory {
    /**
     * Recovers the disk and starts to listen. It runs on the event loop, and may block it.
     *
     * @throws IOException with a message for the operator, if the disk or the port is unusable
     */
    Node start(NodeContext context) throws IOException;
  }
}
