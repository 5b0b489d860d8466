package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.Presence;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PresenceMessage;
import io.gemlog.protocol.message.PresenceMessage.PresenceUpdate;
import io.gemlog.protocol.presence.PresenceState;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingPresence;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Presence through the Java client, which is also how a gateway uses it. */
final class PresenceScenarioTest extends ClusterScenario {
  private static final String LOG = "doc/7";
  private static final long SECRET = 42;

  private final Caller first = createCaller(cluster.getServerAddresses());
  private final Caller second = createCaller(cluster.getServerAddresses());
  private final Caller third = createCaller(cluster.getServerAddresses());
  private final RecordingPresence watcher = new RecordingPresence(third.client(), LOG);

  PresenceScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 4, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  @Test
  void everyoneSeesTheOthersAndNothingIsReplicated() {
    var records = messages.select(Replicate.class);
    RecordingPresence ada = join(first).setValue("ada");
    RecordingPresence otherLog = new RecordingPresence(first.client(), "doc/8").setValue("other");
    runFor(ofSeconds(1));
    RecordingPresence bob = join(second).setValue("bob");
    runFor(ofSeconds(1));
    ada.presence.close();
    runFor(ofMillis(100));

    assertThat(ada.events).containsExactly("bob");
    assertThat(bob.events).containsExactly("ada", "-ada");
    assertThat(watcher.events).containsExactly("ada", "bob", "-ada");
    assertThat(otherLog.events).isEmpty();
    assertThat(records.wasSent()).isFalse();
  }

  @Test
  void idleStatesStayWithoutMessages() {
    join(first).setValue("ada");
    runFor(ofSeconds(1));
    var sent = messages.select(PresenceMessage.class);
    runFor(ofSeconds(90));

    assertThat(watcher.events).containsExactly("ada");
    assertThat(sent.getSent()).isEmpty();
  }

  @Test
  void quickChangesMergeIntoOneFramePerRound() {
    RecordingPresence gateway = join(first);
    List<Presence.Delegate> tabs =
        IntStream.range(0, 50).mapToObj(index -> gateway.addDelegate("", index, 1, "")).toList();
    runFor(ofSeconds(1));
    var frames = messages.select(PresenceUpdate.class);
    for (int step = 1; step <= 1000; step++) {
      tabs.get(step % tabs.size()).setValue(encode("step " + step));
      runFor(ofMillis(1));
    }
    runFor(ofMillis(100));

    assertThat(frames.getSent()).hasSizeLessThan(2 * 205);
    assertThat(watcher.getValues())
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(951, 1000).mapToObj(step -> "step " + step).toList());
  }

  @Test
  void roomWithLargeValuesStaysWithinItsBandwidth() {
    RecordingPresence gateway = join(first);
    List<Presence.Delegate> tabs =
        IntStream.range(0, 50).mapToObj(index -> gateway.addDelegate("", index, 1, "")).toList();
    IntStream.range(0, 10).forEach(_ -> second.client().presence(LOG, _ -> {}));
    runFor(ofSeconds(1));
    var frames = messages.select(PresenceUpdate.class);
    for (int step = 0; step < 40; step++) {
      tabs.forEach(tab -> tab.setValue(new byte[PresenceState.MAX_VALUE_BYTES]));
      runFor(ofMillis(5));
    }

    assertThat(frames.getSent().stream().mapToInt(update -> update.frame().getCostBytes()).sum())
        .isBetween(2_000_000, 13_000_000);
  }

  @Test
  void clientThatOnlyReceivesStaysPresent() {
    RecordingPresence ada = join(first).setValue("ada");
    for (int step = 0; step < 60; step++) {
      watcher.setValue("step " + step);
      runFor(ofMillis(500));
    }

    assertThat(watcher.events).containsExactly("ada");
    assertThat(ada.getValues()).containsExactly("step 59");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void statesOfAFailedClientAreRemoved(boolean silent) {
    join(first).setValue("ada").addDelegate("", SECRET, 1, "tab");
    runFor(ofSeconds(1));
    if (silent) {
      first.machine().losePower();
    } else {
      first.machine().crash();
    }
    runFor(ofSeconds(silent ? 14 : 4));

    assertThat(watcher.events).containsExactlyInAnyOrder("ada", "tab", "-ada", "-tab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failoverRemovesOnlyThoseWhoLeftDuringIt(boolean silent) {
    join(first).setValue("ada");
    RecordingPresence bob = join(second).setValue("bob");
    runFor(ofSeconds(1));
    watcher.events.clear();
    cluster
        .getServers()
        .forEach(
            server -> network.setExtraDelay(first.machine(), server.getMachine(), ofMillis(100)));
    if (silent) {
      powerOff(findPrimary());
    } else {
      crash(findPrimary());
    }
    bob.presence.close();
    runFor(ofSeconds(10));
    RecordingPresence newcomer = join(second);
    runFor(ofSeconds(1));

    assertThat(watcher.events).containsExactly("-bob");
    assertThat(newcomer.events).containsExactly("ada");
  }

  @Test
  void stateMovesToAnotherGatewayWithoutARemoval() {
    Presence.Delegate old = join(first).addDelegate("ada", SECRET, 1, "before");
    RecordingPresence next = join(second);
    runFor(ofSeconds(1));
    old.detach();
    runFor(ofMillis(500));
    Presence.Delegate moved = next.addDelegate("ada", SECRET, 2, "after");
    runFor(ofSeconds(5));
    assertThat(watcher.events).containsExactly("before", "after");

    moved.detach();
    runFor(ofMillis(1100));
    assertThat(watcher.getValues()).isEmpty();
  }

  @Test
  void gatewayThatMissedTheMoveRevivesNothing() {
    RecordingPresence stale = join(first);
    Presence.Delegate old = stale.addDelegate("ada", SECRET, 1, "before");
    runFor(ofSeconds(1));
    network.setExtraDelay(first.machine(), findPrimary().getMachine(), ofMillis(200));
    old.setValue(encode("delayed"));
    Presence.Delegate moved = join(second).addDelegate("ada", SECRET, 2, "after");
    runFor(ofSeconds(1));
    moved.setValue(null);
    runFor(ofSeconds(1));
    crash(findPrimary());
    runFor(ofSeconds(10));

    assertThat(watcher.events).containsExactly("before", "after", "-after");
    assertThat(stale.supersededCount).isOne();
  }

  @Test
  void gatewayThatWasCutOffDuringTheMoveRevivesNothing() {
    join(first).addDelegate("ada", SECRET, 1, "before");
    runFor(ofSeconds(1));
    network.partition(List.of(first.machine()));
    cluster
        .getServers()
        .forEach(server -> network.resetConnections(first.machine(), server.getMachine()));
    Presence.Delegate moved = join(second).addDelegate("ada", SECRET, 2, "after");
    runFor(ofSeconds(1));
    moved.setValue(null);
    runFor(ofSeconds(3));
    network.healAllLinks();
    runFor(ofSeconds(20));

    assertThat(watcher.events).containsExactly("before", "after", "-after");
  }

  @Test
  void staleGatewayThatReachesTheNextPrimaryFirstShowsNoEarlierValue() {
    join(first).addDelegate("ada", SECRET, 1, "before");
    runFor(ofSeconds(1));
    ClusterNode primary = findPrimary();
    network.cutLink(primary.getMachine(), first.machine());
    join(second).addDelegate("ada", SECRET, 2, "after");
    runFor(ofMillis(100));
    cluster
        .getServers()
        .forEach(
            server -> network.setExtraDelay(second.machine(), server.getMachine(), ofMillis(300)));
    network.resetConnections(primary.getMachine(), first.machine());
    crash(primary);
    runFor(ofSeconds(10));

    assertThat(watcher.events).containsExactly("before", "after");
  }

  @Test
  void gatewayLearnsTheSequenceOfAnEqualValueButNothingFromAFailover() {
    List<Long> sequences = new ArrayList<>();
    second
        .client()
        .presence(
            LOG,
            new Presence.Listener() {
              @Override
              public void onChanges(List<PresenceState> changes) {
                changes.forEach(state -> sequences.add(state.sequence()));
              }

              @Override
              public boolean receivesOrderChanges() {
                return true;
              }
            });
    Presence.Delegate tab = join(first).addDelegate("ada", SECRET, 1, "equal");
    runFor(ofSeconds(1));
    tab.setValue(encode("skipped"));
    tab.setValue(encode("equal"));
    runFor(ofSeconds(1));
    tab.setValue(encode("equal"));
    crash(findPrimary());
    runFor(ofSeconds(10));

    assertThat(sequences).containsExactly(1L, 3L);
    assertThat(watcher.events).containsExactly("equal");
  }

  @Test
  void refusedValueArrivesOnceTheLogHasCapacity() {
    RecordingPresence gateway = join(first);
    List<Presence.Delegate> tabs =
        IntStream.range(0, 10_000)
            .mapToObj(index -> gateway.addDelegate("", index, 1, ""))
            .toList();
    runFor(ofSeconds(2));
    RecordingPresence ada = join(second).setValue("ada");
    runFor(ofSeconds(10));
    tabs.getFirst().setValue(null);
    runFor(ofSeconds(5));

    assertThat(watcher.getValues()).contains("ada");
    assertThat(ada.refusals).hasSize(1);
  }

  @Test
  void anotherSubjectCannotChangeAState() {
    join(first).addDelegate("ada", SECRET, 1, "ada");
    runFor(ofSeconds(1));
    Presence.Delegate impostor = join(second).addDelegate("eve", SECRET, 2, "eve");
    runFor(ofSeconds(1));
    impostor.setValue(null);
    runFor(ofSeconds(5));

    assertThat(watcher.events).containsExactly("ada");
  }

  @Test
  void slowClientGetsTheLatestValueInsteadOfABacklog() {
    RecordingPresence ada = join(first);
    runFor(ofSeconds(1));
    network.stallStreams(findPrimary().getMachine(), third.machine(), ofSeconds(5));
    String padding = " ".repeat(4000);
    for (int step = 0; step < 200; step++) {
      ada.setValue(step + padding);
      runFor(ofMillis(25));
    }
    runFor(ofMillis(500));

    assertThat(watcher.events).hasSizeLessThan(70).endsWith(199 + padding);
  }

  @Test
  void refusesValuesBeyondTheLimits() {
    RecordingPresence gateway = join(first);
    assertThatThrownBy(() -> gateway.presence.setValue(new byte[PresenceState.MAX_VALUE_BYTES + 1]))
        .hasMessage("presence value bytes=4097 exceeds the limit of 4096");
    IntStream.rangeClosed(0, 10_000).forEach(index -> gateway.addDelegate("", index, 1, ""));
    runFor(ofSeconds(2));

    assertThat(watcher.getValues()).hasSize(10_000);
    assertThat(gateway.refusals)
        .containsExactly("presence states=10001 exceeds the limit of 10000 for one log");
  }

  @Test
  void closingTheClientEndsItsPresence() {
    RecordingPresence ada = join(first).setValue("ada");
    runFor(ofSeconds(1));
    first.client().close();
    runFor(ofMillis(100));

    assertThat(ada.failures).singleElement().isInstanceOf(RejectedException.class);
    assertThat(watcher.events).containsExactly("ada", "-ada");
  }

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("scenario.seed", 1);
    return LongStream.range(firstSeed, firstSeed + Integer.getInteger("presence.seeds", 4));
  }

  /** Tabs change values, move between gateways and leave, while servers and connections fail. */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void convergesAfterRandomFaultsAndReleasesItsMemory(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Caller> callers = List.of(first, second, third);
    List<RecordingPresence> gateways = List.of(join(first), join(second), watcher);
    Presence.Delegate[] tabs = new Presence.Delegate[12];
    String[] values = new String[tabs.length];
    for (int step = 1; step <= 300; step++) {
      int index = random.nextInt(tabs.length);
      int action = random.nextInt(100);
      ClusterNode primary = findPrimary();
      var machine = callers.get(random.nextInt(callers.size())).machine();
      if (action < 2 && cluster.getUnconvergedShards().isEmpty()) {
        primary.setDowntime(ofMillis(random.nextInt(3000)));
        primary.getMachine().crash();
      } else if (action < 5) {
        network.resetConnections(machine, primary.getMachine());
      } else if (action < 8) {
        network.stallStreams(machine, primary.getMachine(), ofMillis(random.nextInt(2000)));
      } else if (action < 40 || tabs[index] == null) {
        if (tabs[index] != null) {
          tabs[index].detach();
        }
        values[index] = random.nextInt(4) == 0 ? null : "step " + step;
        tabs[index] =
            values[index] == null
                ? null
                : gateways.get(random.nextInt(3)).addDelegate("", index, step, values[index]);
      } else {
        values[index] = "step " + step;
        tabs[index].setValue(encode(values[index]));
      }
      runFor(ofMillis(random.nextInt(100)));
    }
    runFor(ofSeconds(20));

    List<String> expectedValues = new ArrayList<>();
    IntStream.range(0, tabs.length)
        .filter(index -> values[index] != null)
        .forEach(index -> expectedValues.add(values[index]));
    for (RecordingPresence gateway : gateways) {
      assertThat(gateway.getValues()).containsExactlyInAnyOrderElementsOf(expectedValues);
      assertThat(gateway.failures).isEmpty();
    }
    gateways.forEach(gateway -> gateway.presence.close());
    runFor(ofSeconds(5));
    assertThat(cluster.getServers())
        .flatMap(server -> ((DataServer) server.getMachine().findNode()).getMemoryAccounts())
        .filteredOn(account -> account.toString().contains("subscriptions"))
        .extracting(MemoryAccount::getUsedBytes)
        .containsOnly(0L);
  }

  private static RecordingPresence join(Caller caller) {
    return new RecordingPresence(caller.client(), LOG);
  }

  private ClusterNode findPrimary() {
    return cluster.getServer(cluster.getMonitor().getShardOf(LOG).getPrimary().serverId());
  }
}
