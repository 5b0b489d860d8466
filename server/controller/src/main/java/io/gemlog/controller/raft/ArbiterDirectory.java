package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.message.ArbiterMessage;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ArbiterMessage.RecordLogEnd;
import io.gemlog.protocol.message.ControllerMessage.LogEnd;
import io.gemlog.runtime.Connection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connected servers, and the state that each last sent as an arbiter. Owned by the loop. */
public final class ArbiterDirectory {
  private static final int MAX_QUEUED_BYTES = 8 << 20;

  private record Contact(ArbiterState state, Connection connection) {}

  private final Map<Integer, Contact> contacts = new HashMap<>();
  private final Map<Integer, Runnable> probeCallbacks = new HashMap<>();
  private final Listener listener;

  interface Listener {
    /** {@code newlyConnected} means that no earlier request has reached this connection. */
    void onArbiterState(ArbiterState state, boolean newlyConnected);
  }

  ArbiterDirectory(Listener listener) {
    this.listener = listener;
  }

  public void handleState(ArbiterState state, Connection connection) {
    int serverId = state.sender().serverId();
    Contact previous = contacts.put(serverId, new Contact(state, connection));
    listener.onArbiterState(state, previous == null || !previous.connection().equals(connection));
    Runnable callback = probeCallbacks.remove(serverId);
    if (callback != null) {
      callback.run();
    }
  }

  public void removeConnection(int serverId, Connection connection) {
    Contact contact = contacts.get(serverId);
    if (contact != null && contact.connection().equals(connection)) {
      contacts.remove(serverId);
    }
  }

  /** Returns the last state of a connected server, or null. */
  public @Nullable ArbiterState findState(int serverId) {
    Contact contact = contacts.get(serverId);
    return contact == null ? null : contact.state();
  }

  /** Returns the highest term of a connected server, which includes its generation. */
  public long getHighestTerm() {
    return contacts.values().stream().mapToLong(contact -> contact.state().term()).max().orElse(0);
  }

  /** Runs {@code callback} when the server responds, unless a later probe replaces it. */
  public void probeArbiter(ArbiterId arbiter, Runnable callback) {
    probeCallbacks.put(arbiter.serverId(), callback);
    sendRequest(arbiter, new RecordLogEnd(LogEnd.NONE));
  }

  /**
   * Returns whether the server has stored {@code generation}, and so refuses every earlier one.
   * Otherwise asks it to.
   */
  public boolean tryRecordGeneration(int serverId, long generation) {
    ArbiterState state = findState(serverId);
    if (state == null) {
      return false;
    }
    boolean stored = state.logEnd().generation() == generation;
    if (!stored) {
      sendRequest(state.sender(), new RecordLogEnd(new LogEnd(generation, 0, 0)));
    }
    return stored;
  }

  /** Sends {@code request}, or drops it if the connection is down or congested. */
  void sendRequest(ArbiterId arbiter, ArbiterMessage request) {
    Contact contact = contacts.get(arbiter.serverId());
    if (contact != null && contact.connection().getQueuedBytes() < MAX_QUEUED_BYTES) {
      contact.connection().send(request);
    }
  }
}
