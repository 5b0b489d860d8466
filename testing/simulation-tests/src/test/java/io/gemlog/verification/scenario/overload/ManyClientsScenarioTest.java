package io.gemlog.verification.scenario.overload;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.OpenBugError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Many light clients together exceed the CPU time of the servers. */
final class ManyClientsScenarioTest extends ClusterScenario {
  private static final int CLIENT_COUNT = 150;
  private static final int NORMAL_RATE = 2_000;
  private static final int CAPACITY = 4_000;

  private record Outcome(Duration latency, @Nullable Throwable failure) {
    boolean isUnknown() {
      return failure != null && !(unwrapFailure(failure) instanceof RejectedException);
    }
  }

  private final List<GemlogClient> clients =
      Stream.generate(() -> createCaller(cluster.getServerAddresses()).client())
          .map(client -> client.withTimeout(ofSeconds(10)))
          .limit(CLIENT_COUNT)
          .toList();

  private long successCount;

  ManyClientsScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 80, SERVER_SETTINGS, Settings.DEFAULTS);
    for (ClusterNode server : cluster.getServers()) {
      server.getMachine().setMessageCost(ofNanos(100_000));
      server.getMachine().setMaxClientMessages(4);
    }
    offerLoad(NORMAL_RATE / 4, ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void overloadIsRejectedAtOnceAndEndsWithTheLoad(int factor) {
    var removals =
        messages
            .select(Propose.class)
            .where(sent -> sent.proposals().stream().anyMatch(ManyClientsScenarioTest::isRemoval));
    double peakRate = measureRate(() -> offerLoad(2 * CAPACITY, ofSeconds(1)));
    runFor(ofSeconds(4));

    var onset = offerLoad(factor * CAPACITY, ofSeconds(18));
    List<CompletableFuture<Outcome>> overload = new ArrayList<>();
    double rate = measureRate(() -> overload.addAll(offerLoad(factor * CAPACITY, ofSeconds(2))));
    offerLoad(NORMAL_RATE / 2, ofSeconds(1));
    var recovered = offerLoad(NORMAL_RATE / 2, ofSeconds(1));

    assertThat(awaitOutcomes(onset).stream().filter(Outcome::isUnknown).count()).isZero();
    assertThat(awaitOutcomes(overload))
        .allMatch(outcome -> outcome.failure() == null || outcome.latency().isZero());
    assertThat(rate).isGreaterThan(0.9 * peakRate).isGreaterThan(0.8 * CAPACITY);
    assertThat(awaitOutcomes(recovered))
        .allMatch(outcome -> outcome.failure() == null && outcome.latency().toMillis() < 100);
    assertThat(removals.wasSent()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "the excess waits for its whole timeout, and its outcomes are unknown",
      withExceptions = OpenBugError.class)
  void overloadIsRejectedAtOnceAndEndsWithTheLoad() {
    var onset = offerLoad(2 * CAPACITY, ofSeconds(7));
    var overload = offerLoad(2 * CAPACITY, ofSeconds(2));
    offerLoad(NORMAL_RATE / 2, ofSeconds(1));
    var recovered = offerLoad(NORMAL_RATE / 2, ofSeconds(1));

    List<Outcome> failures =
        Stream.of(onset, overload)
            .flatMap(appends -> awaitOutcomes(appends).stream())
            .filter(outcome -> outcome.failure() != null)
            .toList();
    assertThat(awaitOutcomes(overload))
        .filteredOn(outcome -> outcome.failure() == null)
        .hasSizeGreaterThan(2 * CAPACITY * 8 / 10);
    List<Outcome> laterOutcomes = awaitOutcomes(recovered);
    assertThat(failures)
        .isNotEmpty()
        .map(outcome -> unwrapFailure(outcome.failure()))
        .hasOnlyElementsOfTypes(RejectedException.class, OutcomeUnknownException.class);
    checkOpenBug(
        () ->
            assertThat(failures)
                .allMatch(outcome -> outcome.failure() instanceof RejectedException)
                .allMatch(outcome -> outcome.latency().toSeconds() < 5)
                .filteredOn(outcome -> !outcome.latency().isZero())
                .as("rejections of writes that had waited in the client")
                .hasSizeLessThan(failures.size() / 100));
    checkOpenBug(() -> assertThat(laterOutcomes).allMatch(outcome -> outcome.failure() == null));
  }

  @Test
  void overloadOfTwoSecondsIsNotRejected() {
    var overload = offerLoad(2 * CAPACITY, ofSeconds(2));
    var following = offerLoad(NORMAL_RATE / 2, ofSeconds(5));

    assertThat(awaitOutcomes(overload)).allMatch(outcome -> outcome.failure() == null);
    assertThat(awaitOutcomes(following)).allMatch(outcome -> outcome.failure() == null);
  }

  @Test
  void backlogOfAStallOfAllServersIsNotRejected() {
    cluster.getServers().forEach(server -> server.getMachine().stallCpu(ofSeconds(5)));

    assertThat(awaitOutcomes(offerLoad(NORMAL_RATE, ofSeconds(10))))
        .filteredOn(outcome -> outcome.failure() != null)
        .isEmpty();
  }

  @Test
  void backlogOfAFailoverIsNotRejected() {
    simulation.schedule(ofMillis(500), () -> powerOff(cluster.getServer(1)));

    assertThat(awaitOutcomes(offerLoad(NORMAL_RATE, ofSeconds(4))))
        .allMatch(outcome -> outcome.failure() == null);
  }

  private static boolean isRemoval(Proposal proposal) {
    return !proposal.witnesses().isEmpty() && !proposal.reason().contains("drill");
  }

  /** Returns the successful appends per second while {@code load} runs. */
  private double measureRate(Runnable load) {
    long startNanos = simulation.getNowNanos();
    long startCount = successCount;
    load.run();
    return (successCount - startCount) * 1e9 / (simulation.getNowNanos() - startNanos);
  }

  private List<CompletableFuture<Outcome>> offerLoad(int rate, Duration duration) {
    List<CompletableFuture<Outcome>> appends = new ArrayList<>();
    for (long millis = 1; millis <= duration.toMillis(); millis++) {
      while (appends.size() < millis * rate / 1_000) {
        appends.add(startAppend());
      }
      runFor(ofMillis(1));
    }
    return appends;
  }

  private CompletableFuture<Outcome> startAppend() {
    long startNanos = simulation.getNowNanos();
    return clients
        .get(simulation.getRandom().nextInt(CLIENT_COUNT))
        .append("log/" + simulation.getRandom().nextInt(1_000), new byte[8])
        .handle(
            (_, failure) -> {
              if (failure == null) {
                successCount++;
              }
              return new Outcome(ofNanos(simulation.getNowNanos() - startNanos), failure);
            });
  }

  private List<Outcome> awaitOutcomes(List<CompletableFuture<Outcome>> appends) {
    return appends.stream().map(this::awaitResult).toList();
  }
}
