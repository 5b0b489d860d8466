package io.gemlog.verification.scenario.salvage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.TrimmedException;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.message.AdminMessage.DeclareLost;
import io.gemlog.protocol.message.AdminMessage.Salvage;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Operator commands at random times, also delayed ones, that race with disk losses and cold
 * recoveries under a writer and a subscriber. {@code -Dscenario.runs=N} runs more schedules.
 */
final class RandomOperatorScenarioTest extends ShardScenario {
  private static final int STEP_COUNT = 60;

  private static final List<Class<? extends Message>> DROPPED_TYPES =
      List.of(Salvage.class, DeclareLost.class, Propose.class, ChangesResult.class);

  /** The data of every entry that was acknowledged, read or delivered, by entry number. */
  private final NavigableMap<Long, String> observedEntries = new TreeMap<>();

  private final List<String> violations = new ArrayList<>();
  private final AdminClient admin = cluster.getAdmin();
  private SplittableRandom random;

  private int appendCount;

  /** The copy count of each acknowledged entry, and the servers wiped since its append began. */
  private record Copies(int count, Set<ClusterNode> wipedServers) {}

  private final Map<Long, Copies> copiesByEntryNumber = new HashMap<>();
  private final List<Set<ClusterNode>> wipedServerSets = new ArrayList<>();
  private final Set<ClusterNode> declaredServers = new HashSet<>();

  RandomOperatorScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(ReplicationSettings.HANDOFF_DELAY, "1s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB"));
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("scenario.runs", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void onlyASealLosesEntriesAndNoNumberIsReused(long seed) {
    random = new SplittableRandom(seed);
    RecordingSubscriber subscriber = RecordingSubscriber.subscribe(client, LOG, 1);
    for (int step = 0; step < STEP_COUNT; step++) {
      if (random.nextInt(3) == 0) {
        startAppends(1 + random.nextInt(6));
        runFor(ofMillis(random.nextInt(5)));
      }
      injectFault(cluster.getServers().get(random.nextInt(cluster.getServers().size())));
      runFor(ofMillis(random.nextInt(random.nextBoolean() ? 50 : 1_500)));
    }
    restoreFullStrength();
    boolean salvaged = !getConfiguration().recoveries().getSalvages().isEmpty();
    if (!salvaged) {
      startAppends(1);
    }
    // Longer than the timeout of the appends.
    runFor(ofSeconds(35));

    forEachSoleMember(
        () -> {
          if (salvaged) {
            checkSealedLog(subscriber);
          } else {
            checkWholeLog(subscriber);
          }
        });
  }

  private void checkWholeLog(RecordingSubscriber subscriber) {
    List<Entry> entries = awaitResult(client.read(LOG, 1, Integer.MAX_VALUE)).entries();
    checkAgreement(entries, subscriber);
    assertThat(decode(entries)).containsExactlyElementsOf(observedEntries.values());
    assertThat(subscriber.entries).hasSameSizeAs(entries);
    assertThat(subscriber.completion).isNotDone();
  }

  private void checkSealedLog(RecordingSubscriber subscriber) {
    var read = client.read(LOG, 1, 1);
    waitUntil(read::isDone);
    if (read.isCompletedExceptionally()) {
      List<Entry> entries = readSurvivingEntries(LOG);
      checkAgreement(entries, subscriber);
      checkLossesAreJustified(entries);
    } else {
      // Nothing has survived, and the loss was accepted.
      assertThat(read.join().state().firstEntryNumber()).isGreaterThan(appendCount + 1L);
      checkAgreement(List.of(), subscriber);
      checkLossesAreJustified(List.of());
    }
    if (!(subscriber.completion.exceptionNow() instanceof TrimmedException)) {
      assertSealed(subscriber.completion);
    }
  }

  /** An entry may be missing only if at least as many disks were lost as it had copies. */
  private void checkLossesAreJustified(List<Entry> survivors) {
    Set<Long> missingNumbers = new HashSet<>(copiesByEntryNumber.keySet());
    survivors.forEach(entry -> missingNumbers.remove(entry.number()));
    for (long entryNumber : missingNumbers) {
      Copies copies = copiesByEntryNumber.get(entryNumber);
      Set<ClusterNode> lostServers = new HashSet<>(declaredServers);
      lostServers.addAll(copies.wipedServers());
      assertThat(lostServers)
          .as("entryNumber=%d", entryNumber)
          .hasSizeGreaterThanOrEqualTo(copies.count());
    }
  }

  private void wipeServer(ClusterNode server) {
    wipe(server);
    wipedServerSets.forEach(wipedServers -> wipedServers.add(server));
  }

  private void checkAgreement(List<Entry> entries, RecordingSubscriber subscriber) {
    entries.forEach(this::recordEntry);
    subscriber.entries.forEach(this::recordEntry);
    assertThat(violations).isEmpty();
    assertThat(subscriber.entries)
        .map(Entry::number)
        .isEqualTo(LongStream.rangeClosed(1, subscriber.entries.size()).boxed().toList());
  }

  private void startAppends(int count) {
    for (int index = 0; index < count; index++) {
      String data = appendCount++ + ".".repeat(300);
      Set<ClusterNode> wipedServers = new HashSet<>();
      wipedServerSets.add(wipedServers);
      client
          .append(LOG, encode(data))
          .thenAccept(
              acknowledgment -> {
                recordEntry(acknowledgment.lastEntryNumber(), data);
                copiesByEntryNumber.put(
                    acknowledgment.lastEntryNumber(),
                    new Copies(acknowledgment.copyCount(), wipedServers));
              });
    }
  }

  private void injectFault(ClusterNode server) {
    switch (random.nextInt(30)) {
      case 0, 1, 2, 3, 4, 5, 6 -> restart(server);
      case 7, 8 -> powerOff(server);
      case 9, 10, 11, 12, 13, 14 -> admin.salvage(0);
      case 15 -> {
        server.markDeclaredLost();
        declaredServers.add(server);
        admin.declareLost(server.getId());
      }
      case 16 -> admin.drain(server.getId());
      case 17 -> admin.undrain(server.getId());
      case 18, 20 ->
          messages.select(DROPPED_TYPES.get(random.nextInt(DROPPED_TYPES.size()))).drop();
      case 19 -> messages.select(ViewUpdate.class).to(server).drop();
      case 21, 22, 23, 24 -> {
        messages.stopDropping();
        network.healAllLinks();
        cluster.getServers().forEach(this::resetControllerConnections);
      }
      case 25 ->
          cutLinks(
              server,
              cluster.getServers().stream().filter(other -> !other.equals(server)).toList());
      case 26 -> {
        ClusterNode[] members = getMembers().toArray(ClusterNode[]::new);
        powerOff(members);
        restart(members);
      }
      case 27 -> {
        wipeServer(server);
        restart(server);
      }
      default -> loseSoleMember();
    }
  }

  /** Sends a salvage to a shard that reopens by itself, unless a write commits meanwhile. */
  private void loseSoleMember() {
    ClusterNode[] members = getMembers().toArray(ClusterNode[]::new);
    getMembers().stream().skip(1).forEach(this::powerOff);
    runFor(ofMillis(random.nextInt(1_500)));
    wipeServer(members[0]);
    restart(members);
    runFor(ofMillis(random.nextInt(500)));
    admin.salvage(0);
  }

  private void restoreFullStrength() {
    messages.stopDropping();
    network.healAllLinks();
    cluster.getServers().forEach(this::resetControllerConnections);
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    // Until the delayed commands have taken effect or expired.
    runFor(ofSeconds(40));
    cluster.getServers().forEach(server -> awaitResult(admin.undrain(server.getId())));
    recoverAsAdvised();
  }

  private void recordEntry(Entry entry) {
    recordEntry(entry.number(), new String(entry.data(), UTF_8));
  }

  private void recordEntry(long entryNumber, String data) {
    String previous = observedEntries.put(entryNumber, data);
    if (previous != null && !previous.equals(data)) {
      violations.add("entryNumber=" + entryNumber + " was reused");
    }
  }
}
