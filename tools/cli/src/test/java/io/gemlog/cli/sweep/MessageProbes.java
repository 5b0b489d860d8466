package io.gemlog.cli.sweep;

import io.gemlog.cli.RawConnection;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage;
import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.ClientMessage.FetchStatistics;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.Unsubscribe;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.PresenceMessage.SetPresence;
import io.gemlog.protocol.message.PresenceMessage.WatchPresence;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.protocol.message.SessionMessage.Relay;
import io.gemlog.protocol.presence.PresenceChange;
import io.gemlog.protocol.presence.PresenceState;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Each message of the native protocol, at sizes and rates that the Java client never reaches. */
final class MessageProbes {
  private static final int SMALL_FRAME_BYTES = 256 << 10;
  private static final long MAX_LONG = Long.MAX_VALUE;
  private static final int MAX_INT = Integer.MAX_VALUE;
  private static final LogProperties LONGEST_KEY =
      LogProperties.of(Map.of("k".repeat(250_000), ""));
  private static final WriteOperation SMALL_APPEND =
      new WriteOperation.Append(EntryBatch.of(List.of(new byte[1])), LogProperties.EMPTY);

  @FunctionalInterface
  private interface Factory {
    Message createMessage(long requestId, LogName log);
  }

  private MessageProbes() {}

  static List<Probe> createProbes() {
    List<String> keys = Collections.nCopies(Read.MAX_KEY_COUNT, "語".repeat(64));
    WriteCondition largeCondition = createCondition(LONGEST_KEY);
    String longestText = "語".repeat(Limits.MAX_NAME_BYTES);
    return List.of(
        floodServer("ping", (_, _) -> new Ping()),
        floodServer("fetch-view", (id, _) -> new FetchView(id % 2 * MAX_LONG, true)),
        floodServer("fetch-statistics", (id, _) -> new FetchStatistics(id)),
        floodServer("erase", (id, _) -> new EraseData(id, 0)),
        floodServer(
            "read", (id, log) -> new Read(id, log, id % 2 * MAX_LONG, MAX_INT, MAX_INT, true)),
        floodServer(
            "read-keys", (id, log) -> new Read(id, log, ReadRange.ALL, 0, 0, true, keys, false)),
        floodServer(
            "list", (id, _) -> new ListLogs(id, (int) id % 121, "", null, MAX_INT, true, null)),
        floodServer(
            "list-sorted",
            (id, log) ->
                new ListLogs(
                    id,
                    id % 2 == 0 ? MAX_INT : (int) id % 121,
                    longestText,
                    log,
                    0,
                    false,
                    longestText)),
        floodServer(
            "subscribe", (id, log) -> new Subscribe(id, log, 1, MAX_INT, WriteCondition.NONE)),
        floodServer(
            "subscribe-beyond-end",
            (id, log) -> new Subscribe(id, log, MAX_LONG, 0, WriteCondition.NONE)),
        floodServer(
            "resubscribe", (id, log) -> createSubscriptionStep(id, log, WriteCondition.NONE)),
        floodServer(
            "resubscribe-conditions", (id, log) -> createSubscriptionStep(id, log, largeCondition)),
        floodServer("presence-watches", (id, _) -> new WatchPresence(id, LogName.of("room/" + id))),
        floodServer(
            "presence-states", (id, log) -> createPresenceStep(id, log, /* leaves= */ false)),
        floodServer("presence-churn", (id, log) -> createPresenceStep(id, log, /* leaves= */ true)),
        floodServer("append", (id, log) -> createWrite(id, 0, log, SMALL_APPEND)),
        floodServer(
            "append-out-of-order",
            (id, log) -> createWrite(MAX_LONG - id, MAX_LONG, log, SMALL_APPEND)),
        floodServer("trim", (id, log) -> createWrite(id, 0, log, new WriteOperation.Trim(id))),
        floodServer(
            "import",
            (id, log) ->
                createWrite(
                    id,
                    0,
                    log,
                    id % 2 == 0
                        ? new WriteOperation.Delete()
                        : new WriteOperation.Import(1L << 52, Long.MIN_VALUE, EntryBatch.EMPTY))),
        floodController("ping", _ -> new Ping()),
        floodController("fetch-view", id -> new FetchView(0, id % 2 == 0)),
        floodController("status", _ -> new AdminMessage.GetStatus()),
        floodController("commands", MessageProbes::createInvalidCommand),
        new Probe("native/wrong-server", MessageProbes::sendToWrongServer),
        new Probe("native/relay", MessageProbes::readThroughRelays),
        new Probe("native/incomplete-frames", MessageProbes::sendIncompleteFrames),
        new Probe(
            "native/idle-connections",
            sweep -> createFlood(sweep, sweep.server, new byte[0]).runReading(sweep, 4026)),
        new Probe("native/unread-results", MessageProbes::leaveResultsUnread),
        new Probe("native/fan-out", MessageProbes::appendToManySubscribers),
        new Probe("native/sessions", MessageProbes::createSessions),
        new Probe("native/large-conditions", MessageProbes::subscribeWithLargeConditions)
            .withTls());
  }

  private static Probe floodServer(String name, Factory factory) {
    return new Probe(
        "native/" + name,
        sweep -> {
          LogName log = LogName.of(WriteProbes.createLargestLog(sweep));
          floodNode(sweep, sweep.server, id -> factory.createMessage(id, log));
        });
  }

  private static Probe floodController(String name, LongFunction<Message> factory) {
    return new Probe(
        "controller/" + name,
        sweep -> floodNode(sweep, sweep.cluster.getNode(NodeId.ofController(1)), factory));
  }

  private static void floodNode(Sweep sweep, LocalNode node, LongFunction<Message> factory)
      throws Exception {
    createFlood(sweep, node, fillFrame(Limits.MAX_FRAME_BYTES, factory)).runReading(sweep, 1);
    createFlood(sweep, node, fillFrame(1 << 20, factory)).runWithoutReading(sweep, 1);
    createFlood(sweep, node, fillFrame(SMALL_FRAME_BYTES, factory)).runBothModes(sweep);
  }

  private static Message createSubscriptionStep(long step, LogName log, WriteCondition condition) {
    return switch ((int) (step % 4)) {
      case 3 -> new Read(2, log, 1, 1, 1, false);
      case 0 -> new Unsubscribe(1);
      case 1 -> new Subscribe(1, log, 1, MAX_INT, condition);
      default -> new GrantCredit(1, MAX_INT);
    };
  }

  private static Message createPresenceStep(long step, LogName log, boolean leaves) {
    byte[] value = new byte[leaves ? 0 : PresenceState.MAX_VALUE_BYTES];
    var join = new PresenceChange(ThreadLocalRandom.current().nextLong(), 1, "", value, false);
    return step == 1
        ? new WatchPresence(1, log)
        : new SetPresence(1, leaves ? List.of(join, join.withoutValue()) : List.of(join));
  }

  private static Message createInvalidCommand(long index) {
    return switch ((int) (index % 6)) {
      case 0 -> new AdminMessage.Bootstrap(MAX_INT, MAX_INT);
      case 1 -> new AdminMessage.SetDrainState(MAX_INT, DrainState.DRAINING);
      case 2 -> new AdminMessage.DeclareLost(new Member(MAX_INT, MAX_LONG));
      case 3 -> new AdminMessage.AcceptLoss(MAX_INT, MAX_LONG);
      case 4 -> new AdminMessage.Salvage(MAX_INT, MAX_LONG);
      default -> new AdminMessage.RemoveController(MAX_INT);
    };
  }

  /** Returns a write that asks the shard to retain the outcomes of all earlier ones. */
  private static Write createWrite(
      long requestId, long previousId, LogName log, WriteOperation operation) {
    return new Write(
        requestId,
        previousId,
        0,
        1,
        System.currentTimeMillis(),
        log,
        WriteCondition.NONE,
        operation);
  }

  private static void sendToWrongServer(Sweep sweep) throws Exception {
    LogName log = LogName.of(sweep.createLogName(8, 2));
    floodNode(
        sweep,
        sweep.server,
        id ->
            id % 2 == 0
                ? new Read(id, log, 1, 1, 1, false)
                : createWrite(id, 0, log, SMALL_APPEND));
  }

  private static void readThroughRelays(Sweep sweep) throws Exception {
    createFlood(sweep, sweep.cluster.getServer(2), encodeLargeReads(sweep))
        .withHandshake(
            socket -> new RawConnection(socket).send(new Relay(sweep.server.getAddress())))
        .runBothModes(sweep);
  }

  private static void leaveResultsUnread(Sweep sweep) throws Exception {
    sendOnce(sweep, sweep.server, encodeLargeReads(sweep)).runWithoutReading(sweep, 1500);
  }

  private static byte[] encodeLargeReads(Sweep sweep) {
    String log = sweep.createLogName(Limits.MAX_NAME_BYTES);
    sweep.client.append(log, new byte[1 << 20]).join();
    return fillFrame(8 << 10, id -> new Read(id, LogName.of(log), 1, 1, 1, false));
  }

  private static void sendIncompleteFrames(Sweep sweep) throws Exception {
    byte[] frame = fillFrame(Limits.MAX_FRAME_BYTES, _ -> new Ping());
    for (LocalNode node : List.of(sweep.server, sweep.cluster.getNode(NodeId.ofController(1)))) {
      sendOnce(sweep, node, Arrays.copyOf(frame, frame.length - 1)).runReading(sweep, 30);
      sendOnce(sweep, node, Arrays.copyOf(frame, 15_000)).runReading(sweep, 1900);
    }
  }

  private static void appendToManySubscribers(Sweep sweep) throws Exception {
    String log = sweep.createLogName(8);
    byte[] frame =
        fillFrame(
            4 << 10, id -> new Subscribe(id, LogName.of(log), 1, MAX_INT, WriteCondition.NONE));
    sweep.applyConcurrently(
        List.of(
            part -> sendOnce(part, part.server, frame).runReading(part, 10),
            part -> sendOnce(part, part.server, frame).runWithoutReading(part, 200),
            part -> WriteProbes.appendPeriodically(part, log)));
  }

  /** Each connection is a new client, and writes to every shard of the server. */
  private static void createSessions(Sweep sweep) throws Exception {
    List<LogName> logs =
        Stream.generate(() -> LogName.of(sweep.createLogName(8))).limit(100).toList();
    for (int round = 0; round < 3; round++) {
      sweep.repeatStep(
          32,
          _ -> {
            try (RawConnection connection =
                new RawConnection(sweep.openSocket(sweep.server.getAddress().port()))) {
              connection
                  .send(createHello(sweep))
                  .send(
                      IntStream.range(0, logs.size())
                          .mapToObj(
                              index -> createWrite(index + 1L, 0, logs.get(index), SMALL_APPEND))
                          .toArray(Message[]::new));
              for (int count = 0; count <= logs.size(); count++) {
                countResponse(sweep, connection);
              }
            }
          });
    }
  }

  private static void subscribeWithLargeConditions(Sweep sweep) throws Exception {
    sweep.useReadOnlyToken();
    LogName log = LogName.of(sweep.createLogName(Limits.MAX_NAME_BYTES));
    for (LogProperties expected : List.of(LONGEST_KEY, WriteProbes.createSmallProperties(0, ""))) {
      WriteCondition condition = createCondition(expected);
      byte[] frame = fillFrame(1 << 20, id -> new Subscribe(id, log, 1, 1, condition));
      sendOnce(sweep, sweep.server, frame).runReading(sweep, 200);
    }
  }

  private static WriteCondition createCondition(LogProperties expected) {
    return new WriteCondition(
        WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ANY, expected);
  }

  /** Returns a frame of at most {@code frameBytes}, with consecutive request ids from 1. */
  private static byte[] fillFrame(int frameBytes, LongFunction<Message> factory) {
    int version = SessionMessage.PROTOCOL_VERSION;
    ByteWriter payload = new ByteWriter(frameBytes);
    MessageCodec.selectVersion(version, payload);
    Iterable<Message> messages =
        () ->
            LongStream.iterate(1, id -> id + 1)
                .mapToObj(factory)
                .takeWhile(
                    message -> {
                      MessageCodec.writeMessage(message, payload);
                      return payload.getSize() <= frameBytes;
                    })
                .iterator();
    return RawConnection.encodeFrame(version, messages);
  }

  private static Flood sendOnce(Sweep sweep, LocalNode node, byte[] bytes) {
    return createFlood(sweep, node, bytes).withoutRepetition();
  }

  private static Flood createFlood(Sweep sweep, LocalNode node, byte[] frame) {
    return new Flood(
        node.getAddress().port(),
        socket -> new RawConnection(socket).send(createHello(sweep)),
        new byte[0],
        frame,
        socket -> {
          RawConnection connection = new RawConnection(socket);
          while (true) {
            countResponse(sweep, connection);
          }
        });
  }

  private static Message createHello(Sweep sweep) {
    return RawConnection.createHello(
        "", SessionMessage.Role.CLIENT, ThreadLocalRandom.current().nextLong(), sweep.getToken());
  }

  private static void countResponse(Sweep sweep, RawConnection connection) throws IOException {
    sweep.outcomes.countOutcome(
        switch (connection.receive(Message.class)) {
          case Refusal refusal -> refusal.code() + ": " + refusal.message();
          case Goodbye goodbye -> "Goodbye: " + goodbye.reason();
          case AdminMessage.AdminResult result -> result.outcome() + ": " + result.text();
          case Message other -> other.getClass().getSimpleName();
        });
  }
}
