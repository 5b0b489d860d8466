package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Six servers under a steady load of appends, all of whose acknowledgments are recorded. */
public abstract class LoadedScenario extends ClusterScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 64).mapToObj(index -> "log/" + index).toList();
  private static final Duration APPEND_INTERVAL = ofMillis(2);

  private record AcknowledgedAppend(String log, String data, Acknowledgment result) {}

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final List<AcknowledgedAppend> appends = new ArrayList<>();
  private boolean loadStopped;

  public LoadedScenario(Settings serverSettings) {
    super(/* serverCount= */ 6, /* shardCount= */ 24, serverSettings, Settings.DEFAULTS);
    appendRepeatedly(0);
    runFor(ofSeconds(1));
  }

  /** Cuts the power of every server and controller, and ends the load. */
  public final void powerOffCluster() {
    loadStopped = true;
    cluster.getNodes().forEach(this::powerOff);
  }

  public final List<Integer> listCopyCounts() {
    return appends.stream().map(append -> append.result().copyCount()).toList();
  }

  /** Asserts that every log accepts an append, and has each acknowledged entry at its number. */
  public final void assertEveryLogIsWhole() {
    loadStopped = true;
    for (String log : LOGS) {
      awaitResult(appendEntry(log, "last"));
      List<String> entries = decode(awaitResult(client.read(log, 1, Integer.MAX_VALUE)).entries());
      assertThat(appends)
          .filteredOn(append -> append.log().equals(log))
          .allSatisfy(
              append ->
                  assertThat(entries.indexOf(append.data()) + 1L)
                      .isEqualTo(append.result().lastEntryNumber()));
    }
  }

  private void appendRepeatedly(int index) {
    if (!loadStopped) {
      var _ = appendEntry(LOGS.get(index % LOGS.size()), String.valueOf(index));
      simulation.schedule(APPEND_INTERVAL, () -> appendRepeatedly(index + 1));
    }
  }

  private CompletableFuture<?> appendEntry(String log, String data) {
    return client
        .append(log, encode(data))
        .thenAccept(result -> appends.add(new AcknowledgedAppend(log, data, result)));
  }
}
