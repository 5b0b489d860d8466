package io.gemlog.verification.scenario;

import io.gemlog.protocol.message.Message;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.simulation.SimulatedNetwork.MessageFilter;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Records what nodes and clients send, and drops the messages that a scenario selects. */
public final class MessageScript {
  /** Messages of one type, optionally narrowed by their ends and contents. */
  public final class Selection<T extends Message> {
    private final Class<T> type;
    private final MessageFilter filter;
    private final List<T> matches = new ArrayList<>();
    private int nextIndex = sends.size();

    private Selection(Class<T> type, MessageFilter filter) {
      this.type = type;
      this.filter = filter;
    }

    public Selection<T> from(ClusterNode node) {
      return narrow((source, _, _) -> source.equals(node.getMachine()));
    }

    public Selection<T> to(ClusterNode node) {
      return toMachine(node.getMachine());
    }

    public Selection<T> toMachine(SimulatedMachine machine) {
      return narrow((_, target, _) -> target.equals(machine));
    }

    public Selection<T> where(Predicate<T> condition) {
      return narrow((_, _, message) -> condition.test(type.cast(message)));
    }

    /** Drops these messages until {@link #stopDropping}. */
    public Selection<T> drop() {
      dropFilters.add(filter);
      return this;
    }

    public void stopDropping() {
      dropFilters.remove(filter);
    }

    /** Returns those sent since this selection was created, whether or not they arrived. */
    public List<T> getSent() {
      for (; nextIndex < sends.size(); nextIndex++) {
        Send send = sends.get(nextIndex);
        if (filter.isDropped(send.source(), send.target(), send.message())) {
          matches.add(type.cast(send.message()));
        }
      }
      return List.copyOf(matches);
    }

    public boolean wasSent() {
      return !getSent().isEmpty();
    }

    private Selection<T> narrow(MessageFilter condition) {
      return new Selection<>(
          type,
          (source, target, message) ->
              filter.isDropped(source, target, message)
                  && condition.isDropped(source, target, message));
    }
  }

  private record Send(SimulatedMachine source, SimulatedMachine target, Message message) {}

  private final List<Send> sends = new ArrayList<>();
  private final List<MessageFilter> dropFilters = new ArrayList<>();

  public MessageScript(SimulatedNetwork network) {
    network.addObserver((source, target, message) -> sends.add(new Send(source, target, message)));
    network.setFilter(
        (source, target, message) ->
            dropFilters.stream().anyMatch(filter -> filter.isDropped(source, target, message)));
  }

  public <T extends Message> Selection<T> select(Class<T> type) {
    return new Selection<>(type, (_, _, message) -> type.isInstance(message));
  }

  public void stopDropping() {
    dropFilters.clear();
  }
}
