package io.gemlog.http.transport;

import io.gemlog.runtime.Settings;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.time.Duration;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the HTTP API without failing a request, since the stock producer repeats none. See
 * journal/stock-clients.md. One thread runs the drain, and any thread may read its phase.
 */
public final class Drain {
  private static final Logger LOGGER = LoggerFactory.getLogger(Drain.class);
  private static final ChannelOption<Integer> SO_BINDTOIFINDEX =
      new IntegerUnixChannelOption("SO_BINDTOIFINDEX", /* level= */ 1, /* optname= */ 62);
  private static final int ABSENT_INTERFACE_INDEX = Integer.MAX_VALUE;

  /** Lets the handshakes that have begun complete, and the listener accept them. */
  private static final Duration HANDSHAKE_DELAY = Duration.ofMillis(250);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private enum Phase {
    NOT_STARTED,

    /**
     * Readiness fails, but every request is served while balancers react. Each HTTP/1.1 response
     * ends its connection, because closing an idle one would race with its next request.
     */
    ANNOUNCED,

    /** New connections are refused, live reads end, and each connection closes once it is idle. */
    CLOSING
  }

  private final Duration delay;
  private final Duration timeout;
  private volatile Phase phase = Phase.NOT_STARTED;

  public Drain(Settings settings) {
    this.delay = Duration.ofNanos(settings.get(HttpSettings.DRAIN_DELAY));
    this.timeout = Duration.ofNanos(settings.get(HttpSettings.DRAIN_TIMEOUT));
  }

  public boolean hasStarted() {
    return phase != Phase.NOT_STARTED;
  }

  long getDelayNanos() {
    return delay.toNanos();
  }

  boolean isClosing() {
    return phase == Phase.CLOSING;
  }

  /** Blocks while balancers react. */
  void announceStop() throws InterruptedException {
    LOGGER.info("Draining the HTTP API, with http-drain-delay={}ms", delay.toMillis());
    phase = Phase.ANNOUNCED;
    Thread.sleep(delay);
  }

  /** Blocks until {@code connectionCount} is 0 or the timeout has passed. */
  void closeConnections(Channel listener, IntSupplier connectionCount) throws InterruptedException {
    refuseConnections(listener);
    if (hasStarted()) {
      Thread.sleep(HANDSHAKE_DELAY);
    }
    phase = Phase.CLOSING;
    long startNanos = System.nanoTime();
    while (connectionCount.getAsInt() > 0) {
      if (System.nanoTime() - startNanos >= timeout.toNanos()) {
        LOGGER.warn(
            "connections={} are still open after http-drain-timeout={}ms",
            connectionCount.getAsInt(),
            timeout.toMillis());
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /**
   * Closing a listener resets the connections in its accept queue, whose requests a proxy cannot
   * safely repeat. Bound to an absent interface, it keeps those, and Linux refuses new ones.
   */
  private static void refuseConnections(Channel listener) {
    try {
      if (listener.config().setOption(SO_BINDTOIFINDEX, ABSENT_INTERFACE_INDEX)) {
        return;
      }
    } catch (ChannelException e) {
      LOGGER.debug("The kernel does not support {}", SO_BINDTOIFINDEX, e);
    }
    listener.close();
  }
}
