package io.gemlog.verification.scenario.subscription;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Subscriptions to, and listings of, logs that are created or expire. */
final class LifecycleScenarioTest extends ShardScenario {
  @Test
  void subscriptionToAnAbsentLogEndsWhenAnAppendCreatesIt() {
    RecordingSubscriber recorder = subscribeWhile("new", Existence.ABSENT);
    awaitResult(client.append("new", encode("b")));
    runFor(ofSeconds(1));
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
    assertThat(recorder.entries).isEmpty();
  }

  @Test
  void subscriptionThatExpectsALastEntryNumberEndsAtTheNextAppend() {
    RecordingSubscriber recorder = new RecordingSubscriber();
    client.subscribeWhile(LOG, 1, WriteCondition.ofLastEntryNumber(1)).subscribe(recorder);
    runFor(ofSeconds(1));
    append("b");
    runFor(ofSeconds(1));
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
    assertThat(decode(recorder.entries)).containsExactly("a");
  }

  @Test
  void subscriptionEndsWhenItsLogExpiresAfterAFailover() {
    setProperty(TTL_SECONDS, 5);
    RecordingSubscriber recorder = subscribeWhile(LOG, Existence.PRESENT);
    failOver(backup1);
    runFor(ofSeconds(10));
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void subscriptionReceivesNoEntryOfALogThatExpiredAfterAFailover() {
    setExpiryInFiveSeconds();
    failOver(backup1);
    runFor(ofSeconds(10));
    RecordingSubscriber recorder = subscribeWhile(LOG, Existence.ANY);
    assertThat(decode(recorder.entries)).isEmpty();
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(TrimmedException.class);
  }

  @Test
  void subscriptionEndsWhenItsRecreatedLogExpires() {
    setProperty(TTL_SECONDS, 3_600);
    awaitResult(client.delete(LOG));
    setProperty(TTL_SECONDS, 5);
    RecordingSubscriber recorder = new RecordingSubscriber();
    client.subscribeWhile(LOG, 2, createCondition(Existence.PRESENT)).subscribe(recorder);
    runFor(ofSeconds(10));
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void subscriptionEndsWhenAShortenedTtlExpires() {
    setProperty(TTL_SECONDS, 3_600);
    RecordingSubscriber recorder = subscribeWhile(LOG, Existence.PRESENT);
    setProperty(TTL_SECONDS, 5);
    runFor(ofSeconds(10));
    assertThat(recorder.completion.exceptionNow()).isInstanceOf(ConflictException.class);
  }

  @Test
  void listingOmitsLogsThatExpiredAfterAFailover() {
    awaitResult(client.append("lasting", encode("b")));
    setExpiryInFiveSeconds();
    failOver(backup1);
    runFor(ofSeconds(10));

    assertThat(awaitResult(client.list(""))).containsExactly("lasting");
  }

  @Test
  void ttlStopsWhileTheNetworkIsDown() {
    assertTtlOutlastsOutage(
        () -> cluster.getNodes().forEach(node -> network.partition(List.of(node.getMachine()))),
        network::healAllLinks);
  }

  @Test
  void ttlStopsWhileAFailedBackupCannotBeRemoved() {
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

    assertTtlOutlastsOutage(
        () -> {
          crash(controllers);
          powerOff(backup2);
        },
        () -> restart(controllers));
  }

  @Test
  void ttlStopsWhileRebootedControllersAwaitAFailedBackup() {
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

    assertTtlOutlastsOutage(
        () -> {
          powerOff(controllers);
          powerOff(backup2);
          restart(controllers);
        },
        () -> restart(backup2));
  }

  @Test
  void ttlStopsWhileAllServersArePaused() {
    assertTtlOutlastsOutage(
        () -> cluster.getServers().forEach(node -> node.getMachine().getProcess().pause()),
        () -> cluster.getServers().forEach(node -> node.getMachine().getProcess().resume()));
  }

  @Test
  void ttlStopsWhileAllDisksStall() {
    assertTtlOutlastsOutage(
        () -> cluster.getServers().forEach(node -> node.getDisk().stall(ofSeconds(13))), () -> {});
  }

  private void assertTtlOutlastsOutage(Runnable startOutage, Runnable endOutage) {
    setProperty(TTL_SECONDS, 2);
    startOutage.run();
    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(13));
    endOutage.run();

    assertEntryNumber(append, 2);
    assertEntries("a", "b");
    // The length of the outage again, the TTL, and a second for the deletion.
    runFor(ofSeconds(13 + 2 + 1));
    assertThat(awaitResult(client.getState(LOG)).exists()).isFalse();
  }

  private void setExpiryInFiveSeconds() {
    setProperty(EXPIRES_AT_MILLIS, primary.getMachine().getProcess().getClockMillis() + 5_000);
  }

  private void setProperty(String key, long value) {
    LogProperties updates = LogProperties.of(Map.of(key, Long.toString(value)));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), updates));
  }

  private RecordingSubscriber subscribeWhile(String log, Existence existence) {
    RecordingSubscriber recorder = new RecordingSubscriber();
    client.subscribeWhile(log, 1, createCondition(existence)).subscribe(recorder);
    runFor(ofSeconds(1));
    return recorder;
  }

  private static WriteCondition createCondition(Existence existence) {
    return new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, existence, LogProperties.EMPTY);
  }
}
