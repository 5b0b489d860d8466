package io.gemlog.client;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.message.SessionMessage.Role;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A data server that answers from a {@link ScriptedStore}, unless its script intervenes. */
final class ScriptedServer {
  static final long CLOCK_MILLIS = 1_000_000;

  /** Returns the answer to a message, or null for none. It need not use the normal answer. */
  interface Script {
    Message answer(Message message, Supplier<Message> normalAnswer);
  }

  static final Script NORMAL = (_, normalAnswer) -> normalAnswer.get();

  final ClusterView view = new ClusterView();
  final List<Message> received = new ArrayList<>();
  Script script = NORMAL;

  private final int id;
  private final ScriptedStore store;
  private final List<Session> sessions = new ArrayList<>();

  ScriptedServer(int id, ScriptedStore store) {
    this.id = id;
    this.store = store;
  }

  void listen(Network network, Address address) {
    try {
      network.listen(address, Session::new);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  <M> List<M> getReceived(Class<M> type) {
    return received.stream().filter(type::isInstance).map(type::cast).toList();
  }

  boolean isFollowed() {
    return sessions.stream().anyMatch(session -> session.following);
  }

  int getSubscriptionCount() {
    return sessions.stream().mapToInt(session -> session.cursors.size()).sum();
  }

  void applyDelta(ClusterDelta delta) {
    view.applyDelta(delta);
    for (Session session : sessions) {
      if (session.following) {
        session.connection.send(new ViewUpdate(delta));
      }
    }
  }

  void sendToAll(Message message) {
    sessions.forEach(session -> session.connection.send(message));
  }

  void deliverEntries() {
    sessions.forEach(Session::deliverEntries);
  }

  private static final class Cursor {
    final LogName name;
    long nextEntryNumber;
    long creditBytes;

    Cursor(Subscribe request) {
      name = request.name();
      nextEntryNumber = request.fromEntryNumber();
      creditBytes = request.creditBytes();
    }
  }

  private final class Session implements ConnectionHandler {
    final Connection connection;
    final Map<Long, Cursor> cursors = new LinkedHashMap<>();
    long clientId;
    boolean following;

    Session(Connection connection) {
      this.connection = connection;
      sessions.add(this);
    }

    @Override
    public void onMessage(Message message) {
      received.add(message);
      Message answer = script.answer(message, () -> handleMessage(message));
      if (answer != null) {
        connection.send(answer);
      }
      ScriptedServer.this.deliverEntries();
    }

    private Message handleMessage(Message message) {
      return switch (message) {
        case Hello hello -> {
          clientId = hello.id();
          yield new Hello(hello.protocolVersion(), "test", Role.SERVER, id, 1, CLOCK_MILLIS, "");
        }
        case Ping _ -> new Pong(view.getIndex());
        case Relay _ -> {
          connection.close();
          yield null;
        }
        case FetchView fetch -> {
          following = fetch.follow();
          yield new ViewUpdate(view.getDeltaAfter(fetch.afterIndex()));
        }
        case Write write ->
            serveIfPrimary(
                write.requestId(), write.name(), () -> store.executeWrite(clientId, write));
        case Read read ->
            serveIfPrimary(read.requestId(), read.name(), () -> store.executeRead(read));
        case ListLogs list -> store.executeList(list);
        case Subscribe request ->
            serveIfPrimary(request.requestId(), request.name(), () -> addCursor(request));
        case GrantCredit grant -> {
          if (cursors.containsKey(grant.requestId())) {
            cursors.get(grant.requestId()).creditBytes += grant.creditBytes();
          }
          yield null;
        }
        case Unsubscribe request -> {
          cursors.remove(request.requestId());
          yield null;
        }
        default -> throw new AssertionError("unexpected message=" + message);
      };
    }

    private Message serveIfPrimary(long requestId, LogName name, Supplier<Message> answer) {
      return view.getShard(name).getPrimary().serverId() == id
          ? answer.get()
          : new Refusal(requestId, RefusalCode.NOT_PRIMARY, view.getIndex(), "not the primary");
    }

    private Message addCursor(Subscribe request) {
      long first = store.getState(request.name()).firstEntryNumber();
      if (request.fromEntryNumber() < first) {
        return new Refusal(request.requestId(), RefusalCode.TRIMMED, first, "trimmed");
      }
      cursors.put(request.requestId(), new Cursor(request));
      return null;
    }

    void deliverEntries() {
      cursors.forEach(
          (requestId, cursor) -> {
            while (cursor.creditBytes > 0
                && cursor.nextEntryNumber <= store.getState(cursor.name).lastEntryNumber()) {
              List<Entry> entries =
                  store.readEntries(
                      cursor.name, cursor.nextEntryNumber, Integer.MAX_VALUE, cursor.creditBytes);
              cursor.nextEntryNumber += entries.size();
              cursor.creditBytes -= entries.stream().mapToInt(Entry::getCostBytes).sum();
              connection.send(new Delivery(requestId, entries, 0, HistoryMark.NONE));
            }
          });
    }

    @Override
    public void onClose(boolean refused, String reason) {
      sessions.remove(this);
    }
  }
}
