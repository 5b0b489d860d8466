package io.gemlog.verification.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.Presence;
import io.gemlog.protocol.presence.PresenceState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A presence whose values are texts, with everything that its listeners were told. */
public final class RecordingPresence implements Presence.Listener, Presence.DelegateListener {
  public final Presence presence;

  /** Each delivered value, and each removed one after a minus sign. */
  public final List<String> events = new ArrayList<>();

  public final List<String> refusals = new ArrayList<>();
  public final List<Throwable> failures = new ArrayList<>();
  public int supersededCount;
  private final Map<Long, String> valuesById = new LinkedHashMap<>();

  public RecordingPresence(GemlogClient client, String log) {
    presence = client.presence(log, this);
  }

  public RecordingPresence setValue(String value) {
    presence.setValue(value.getBytes(UTF_8));
    return this;
  }

  public Presence.Delegate addDelegate(String subject, long secret, long epoch, String value) {
    return presence.addDelegate(subject, secret, epoch, value.getBytes(UTF_8), this);
  }

  public Collection<String> getValues() {
    return valuesById.values();
  }

  @Override
  public void onChanges(List<PresenceState> changes) {
    for (PresenceState state : changes) {
      if (state.value() == null) {
        events.add("-" + valuesById.remove(state.connectionId()));
      } else {
        events.add(new String(state.value(), UTF_8));
        valuesById.put(state.connectionId(), events.getLast());
      }
    }
  }

  @Override
  public void onRefusal(String message) {
    refusals.add(message);
  }

  @Override
  public void onSuperseded() {
    supersededCount++;
  }

  @Override
  public void onError(Throwable failure) {
    failures.add(failure);
  }
}
