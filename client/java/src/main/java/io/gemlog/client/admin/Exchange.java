package io.gemlog.client.admin;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.StatisticsResult;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.protocol.message.SessionMessage.Pong;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.security.ClientTls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sends one request to several nodes, each on a connection of its own. Owned by the loop. */
final class Exchange {
  /** Starts again while a reply is arriving, since a retry would request all of it again. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * How long the other nodes may take after a first view, statistics or pong, so that a paused node
   * costs little.
   */
  private static final long STRAGGLER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The replies, why each other node gave none, and the reasons that a retry will not cure. */
  record Result(
      Map<Address, Message> replies,
      Map<Address, String> failures,
      List<String> finalRefusals,
      Map<Address, Hello> hellos) {
    <M extends Message> List<M> getReplies(Class<M> type) {
      return replies.values().stream().filter(type::isInstance).map(type::cast).toList();
    }
  }

  private final EventLoop loop;
  private final BiPredicate<Address, Hello> isOutsideCluster;
  private final Predicate<Message> isFinal;
  private final Runnable onRequestSent;
  private final Consumer<Result> callback;
  private final Map<Address, Connection> pending = new LinkedHashMap<>();

  /** What each connection had received at its request, or at the last timeout since. */
  private final Map<Connection, Long> polledBytes = new LinkedHashMap<>();

  private final Result result =
      new Result(
          new LinkedHashMap<>(), new LinkedHashMap<>(), new ArrayList<>(), new LinkedHashMap<>());
  private Consumer<Address> failureListener = address -> {};
  private boolean finished;

  /** Creates an exchange that ends when all nodes have replied, or one reply {@code isFinal}. */
  Exchange(
      EventLoop loop,
      BiPredicate<Address, Hello> isOutsideCluster,
      Predicate<Message> isFinal,
      Runnable onRequestSent,
      Consumer<Result> callback) {
    this.loop = loop;
    this.isOutsideCluster = isOutsideCluster;
    this.isFinal = isFinal;
    this.onRequestSent = onRequestSent;
    this.callback = callback;
  }

  void sendRequest(
      Network network,
      @Nullable ClientTls tls,
      Collection<Address> addresses,
      Hello hello,
      Message request) {
    failureListener = network::rotateAddress;
    for (Address address : new LinkedHashSet<>(addresses)) {
      Connection connection = network.connect(address, tls, new ReplyHandler(address, request));
      connection.send(hello);
      pending.put(address, connection);
    }
    loop.schedule(pending.isEmpty() ? 0 : TIMEOUT_NANOS, this::onTimeout);
  }

  private void onTimeout() {
    finishUnlessReceiving();
    if (!finished) {
      polledBytes.replaceAll((connection, bytes) -> connection.getReceivedBytes());
      loop.schedule(TIMEOUT_NANOS, this::onTimeout);
    }
  }

  private void finishUnlessReceiving() {
    if (pending.values().stream()
        .noneMatch(
            connection ->
                connection.getReceivedBytes()
                    > polledBytes.getOrDefault(connection, Long.MAX_VALUE))) {
      finishExchange();
    }
  }

  private void closeConnection(Address address) {
    requireNonNull(pending.remove(address)).close();
    if (pending.isEmpty()) {
      finishExchange();
    }
  }

  private void finishExchange() {
    if (finished) {
      return;
    }
    finished = true;
    pending.forEach(
        (address, connection) -> {
          connection.close();
          result.failures().put(address, "no reply");
        });
    result.failures().keySet().forEach(failureListener);
    callback.accept(result);
  }

  private final class ReplyHandler implements ConnectionHandler {
    private final Address address;
    private final Message request;

    ReplyHandler(Address address, Message request) {
      this.address = address;
      this.request = request;
    }

    @Override
    public void onMessage(Message message) {
      if (message instanceof Goodbye goodbye) {
        handleRefusal(goodbye.reason(), goodbye.isPermanent());
      } else if (message instanceof Refusal refusal
          && refusal.requestId() == Refusal.CONNECTION_ID) {
        handleRefusal(refusal.message(), refusal.code() == RefusalCode.FORBIDDEN);
      } else if (message instanceof Hello hello && hello.findVersionMismatch() != null) {
        handleRefusal(requireNonNull(hello.findVersionMismatch()), /* permanent= */ true);
      } else if (message instanceof Hello hello && isOutsideCluster.test(address, hello)) {
        onClose(false, "belongs to another cluster");
      } else if (message instanceof Hello hello) {
        result.hellos().put(address, hello);
        sendRequest(requireNonNull(pending.get(address)));
      } else {
        result.replies().put(address, message);
        closeConnection(address);
        if (isFinal.test(message)) {
          // The other nodes have not failed: their replies are merely not needed.
          pending.values().forEach(Connection::close);
          pending.clear();
          finishExchange();
        } else if (message instanceof ViewUpdate update && update.delta().index() == 0) {
          loop.schedule(STRAGGLER_TIMEOUT_NANOS, Exchange.this::finishUnlessReceiving);
        } else if (message instanceof ViewUpdate
            || message instanceof StatisticsResult
            || message instanceof Pong) {
          loop.schedule(STRAGGLER_TIMEOUT_NANOS, Exchange.this::finishExchange);
        }
      }
    }

    private void sendRequest(Connection connection) {
      polledBytes.put(connection, connection.getReceivedBytes());
      connection.send(request);
      onRequestSent.run();
    }

    private void handleRefusal(String reason, boolean permanent) {
      if (permanent) {
        result.finalRefusals().add(address + " failed: " + reason);
      }
      onClose(false, reason);
    }

    @Override
    public void onClose(boolean refused, String reason) {
      result.failures().put(address, reason);
      closeConnection(address);
    }
  }
}
