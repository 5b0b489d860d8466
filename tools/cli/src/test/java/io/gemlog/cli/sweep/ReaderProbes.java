package io.gemlog.cli.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.Presence;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.netty.NettyRuntime;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Change feeds, presence and reads by time, at their largest sizes and counts. */
final class ReaderProbes {
  private static final byte[] SMALL_ENTRY = new byte[1];
  private static final String FEED_PREFIX = "f".repeat(Limits.MAX_NAME_BYTES - 8);
  private static final int FEED_LOG_COUNT = 60_000;

  private ReaderProbes() {}

  static List<Probe> createProbes() {
    return List.of(
        new Probe("feed/polls", ReaderProbes::pollFeedFromItsStart),
        new Probe("feed/live", ReaderProbes::followFeedWhileLogsChange),
        new Probe("presence/largest-room", sweep -> fillRooms(sweep, /* roomCount= */ 1)),
        new Probe("presence/many-rooms", sweep -> fillRooms(sweep, /* roomCount= */ 2000)),
        new Probe("read/by-time", ReaderProbes::readByTime));
  }

  private static void appendToFeedLogs(Sweep sweep) throws InterruptedException {
    sweep.pipelineRequests(
        FEED_LOG_COUNT,
        4000,
        index -> {
          String log = FEED_PREFIX + index;
          return sweep.outcomes.trackAppend(log, 1, sweep.client.append(log, SMALL_ENTRY));
        });
  }

  private static void pollFeedFromItsStart(Sweep sweep) throws Exception {
    appendToFeedLogs(sweep);
    FeedRequest request = FeedRequest.ofPrefix("f").withMaxChanges(FeedRequest.MAX_CHANGES);
    sweep.repeatStep(
        100, _ -> sweep.outcomes.trackRequest(sweep.client.readChanges(request)).join());
    HttpProbes.createFlood(sweep, "", HttpProbes.formatRequest("GET /v1/changes?prefix=f"))
        .runBothModes(sweep);
    sweep.outcomes.addCheck(
        reader -> assertThat(readChangedLogs(reader, request)).hasSize(FEED_LOG_COUNT));
  }

  private static Set<String> readChangedLogs(GemlogClient client, FeedRequest request) {
    Set<String> names = new HashSet<>();
    FeedPage page = new FeedPage(List.of(), FeedRequest.START, /* upToDate= */ false);
    while (!page.upToDate()) {
      page = client.readChanges(request.withCursor(page.cursor())).join();
      page.changes().forEach(change -> names.add(change.log().toString()));
    }
    return names;
  }

  private static void followFeedWhileLogsChange(Sweep sweep) throws Exception {
    String request = HttpProbes.formatRequest("GET /v1/changes?prefix=f&live=sse");
    appendToFeedLogs(sweep);
    sweep.applyConcurrently(
        List.of(
            ReaderProbes::appendToFeedLogs,
            part -> HttpProbes.createFlood(part, request, "").runBothModes(part)));
  }

  /** Offers 20,000 of the largest values, and keeps changing them. */
  private static void fillRooms(Sweep sweep, int roomCount) throws Exception {
    List<String> logs =
        IntStream.range(0, roomCount).mapToObj(_ -> sweep.createLogName(8)).toList();
    Presence.Listener listener =
        new Presence.Listener() {
          @Override
          public void onChanges(List<PresenceState> changes) {
            sweep.outcomes.countOutcome("changes");
          }

          @Override
          public void onRefusal(String message) {
            sweep.outcomes.countOutcome(message);
          }

          @Override
          public void onError(Throwable failure) {
            sweep.outcomes.countOutcome(String.valueOf(failure.getMessage()));
          }
        };
    try (NettyRuntime runtime = new NettyRuntime("clients", Throwable::printStackTrace)) {
      sweep.repeatStep(
          200,
          step -> {
            try (GemlogClient client =
                sweep.cluster.createClientBuilder().build(runtime, runtime)) {
              sweep.outcomes.trackRequest(client.getLastEntryNumber(logs.getFirst())).join();
              List<Presence> presences =
                  IntStream.range(100 * step, 100 * (step + 1))
                      .mapToObj(index -> client.presence(logs.get(index % roomCount), listener))
                      .toList();
              byte[] value = new byte[PresenceState.MAX_VALUE_BYTES];
              for (int change = 0; change < 30; change++) {
                value[0]++;
                presences.forEach(presence -> presence.setValue(value));
                Thread.sleep(300);
              }
            }
          });
    }
    assertThat(sweep.outcomes.toString()).contains("changes");
  }

  private static void readByTime(Sweep sweep) throws Exception {
    String log = sweep.createLogName(8);
    List<byte[]> entries = Collections.nCopies(100, new byte[25]);
    long startMillis = System.currentTimeMillis();
    sweep.pipelineRequests(
        30_000,
        100,
        _ -> sweep.outcomes.trackAppend(log, 100, sweep.client.appendBatch(log, entries)));
    long endMillis = System.currentTimeMillis();
    sweep.repeatStep(
        2000,
        _ -> {
          long millis = ThreadLocalRandom.current().nextLong(startMillis, endMillis);
          ReadRange range = ReadRange.ALL.withSince(millis).withUntil(millis + 100);
          sweep.outcomes.trackRequest(sweep.client.read(log, range, 10)).join();
        });
  }
}
