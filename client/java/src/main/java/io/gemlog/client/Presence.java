package io.gemlog.client;

import io.gemlog.protocol.presence.PresenceState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This connection's value in the presence of one log, and its view of everyone else's. Values are
 * never stored, and only the latest of each connection is delivered. It survives failovers, and has
 * no timeout. Any thread may call it, and its listeners are called on the client's event loop.
 */
public interface Presence extends AutoCloseable {
  /** Follows the other connections. */
  @FunctionalInterface
  interface Listener {
    /**
     * Receives new states, of which one without a value has left. The first call has everyone who
     * is present, and may be empty.
     */
    void onChanges(List<PresenceState> changes);

    /**
     * Whether {@link #onChanges} also receives a state of which only the epoch or the sequence has
     * changed. A gateway needs those, since its clients ignore a state that precedes one from
     * another gateway.
     */
    default boolean receivesOrderChanges() {
      return false;
    }

    /**
     * Says which limit of the server the latest value has exceeded. The previous one stays, until a
     * repetition succeeds.
     */
    default void onRefusal(String message) {}

    /** Ends the presence with a {@link RejectedException}, or with what a listener has thrown. */
    default void onError(Throwable failure) {}
  }

  /** A state that a gateway maintains for one of its own clients. */
  interface Delegate {
    long getConnectionId();

    /** As {@link Presence#setValue}. */
    void setValue(byte @Nullable [] value);

    /** Removes the state after about a second, unless its owner returns with a higher epoch. */
    void detach();
  }

  /** Receives the events of a {@link Delegate}. */
  interface DelegateListener {
    /** As {@link Listener#onRefusal}. */
    void onRefusal(String message);

    /** Ends the delegate, because its owner has continued with a higher epoch. */
    void onSuperseded();
  }

  /**
   * Sets this connection's value, or removes it if {@code value} is null. The client copies it.
   *
   * @throws IllegalArgumentException if it exceeds {@link PresenceState#MAX_VALUE_BYTES}
   */
  void setValue(byte @Nullable [] value);

  /**
   * Adds a further connection, which replaces the one with {@code secret} and a lower {@code epoch}
   * at any client. The {@link Listener} sees it like any other.
   *
   * @param subject with a token, the server stamps the token's subject instead
   */
  Delegate addDelegate(
      String subject, long secret, long epoch, byte @Nullable [] value, DelegateListener listener);

  /** Removes this connection's value. No listener is called afterwards. */
  @Override
  void close();
}
