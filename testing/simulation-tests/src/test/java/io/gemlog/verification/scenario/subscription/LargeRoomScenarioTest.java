package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.message.ClientMessage.SharedDelivery;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One log has so many subscribers that its backups serve some of them. */
final class LargeRoomScenarioTest extends ShardScenario {
  private final List<Caller> readers =
      Stream.generate(() -> createCaller(cluster.getServerAddresses())).limit(24).toList();
  private final List<RecordingSubscriber> subscribers = new ArrayList<>();
  private final List<String> expected = new ArrayList<>();

  @BeforeEach
  void subscribeReaders() {
    expected.addAll(decode(awaitResult(client.read(LOG, 1, 10)).entries()));
    for (Caller reader : readers) {
      for (int count = 0; count < 50; count++) {
        subscribers.add(RecordingSubscriber.subscribe(reader.client(), LOG, 1));
      }
    }
    runFor(ofSeconds(1));
  }

  @Test
  void everyMemberDeliversWithoutWaitingForATick() {
    var deliveries =
        Stream.of(primary, backup1, backup2)
            .map(member -> messages.select(SharedDelivery.class).from(member))
            .toList();

    for (int count = 0; count < 5; count++) {
      appendEntry();
      runFor(ofMillis(10));
      assertDelivered();
    }

    assertThat(deliveries).allMatch(selection -> selection.wasSent());
  }

  @Test
  void backupsDeliverNoUncommittedEntry() {
    messages.select(Acknowledge.class).drop();

    var append = client.append(LOG, encode("uncommitted"));
    runFor(ofMillis(300));

    assertThat(append).isNotDone();
    assertDelivered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subscribersSurviveThePowerLossOfAMember(boolean losesPrimary) {
    powerOff(losesPrimary ? primary : backup1);
    appendEntry();
    runFor(ofMillis(100));
    assertDelivered();

    recoverCluster();
    appendEntry();
    runFor(ofMillis(100));
    assertDelivered();
  }

  @Test
  void subscribersThatCannotReachTheBackupsReturnToThePrimary() {
    for (Caller reader : readers) {
      network.cutLink(backup1.getMachine(), reader.machine());
      network.cutLink(backup2.getMachine(), reader.machine());
    }

    appendEntry();
    runFor(ofSeconds(8));

    assertDelivered();
  }

  @Test
  void backupThatHasNotSeenATrimServesNoTrimmedEntry() {
    appendEntry();
    messages.select(Commit.class).drop();
    awaitResult(client.trim(LOG, 2));

    for (Caller reader : readers) {
      assertFails(
          RecordingSubscriber.subscribe(reader.client(), LOG, 1).completion,
          TrimmedException.class);
    }
  }

  private void appendEntry() {
    expected.add("entry " + expected.size());
    awaitResult(client.append(LOG, encode(expected.getLast())));
  }

  private void assertDelivered() {
    assertThat(subscribers)
        .allSatisfy(
            subscriber -> {
              assertThat(decode(subscriber.entries)).isEqualTo(expected);
              assertThat(subscriber.completion).isNotDone();
            });
  }
}
