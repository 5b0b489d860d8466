package io.gemlog.client;

import static io.gemlog.client.ScriptedCluster.createTexts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubscriptionTest {
  private final ScriptedCluster cluster = new ScriptedCluster(1);
  private final ScriptedServer primary = cluster.servers.getFirst();
  private final GemlogClient client =
      cluster.createClient(builder -> builder.subscriptionBufferBytes(1000).maxSubscriptions(2));

  @Test
  void aStalledSubscriberGetsNoCreditAndDelaysNoOther() {
    List<String> texts = createTexts(2000);
    cluster.appendEntries("log", texts);
    var stalled = RecordingSubscriber.subscribe(client, "log", 3);
    var active = RecordingSubscriber.subscribe(client, "log", Long.MAX_VALUE);
    cluster.runForMillis(500);
    assertThat(active.texts).isEqualTo(texts);
    assertThat(stalled.texts).isEqualTo(texts.subList(0, 3));
    assertThat(primary.getReceived(GrantCredit.class).stream().map(GrantCredit::requestId))
        .doesNotContain(primary.getReceived(Subscribe.class).getFirst().requestId());

    cluster.changePrimary(1);
    cluster.runForMillis(10);
    stalled.subscription.request(Long.MAX_VALUE);
    cluster.runForMillis(500);
    assertThat(stalled.texts).isEqualTo(texts);
    assertThat(primary.getSubscriptionCount()).isZero();
  }

  @Test
  void cancellingFreesTheServerAndTheLimit() {
    var first = RecordingSubscriber.subscribe(client, "log", 1);
    RecordingSubscriber.subscribe(client, "log", 1);
    assertThat(RecordingSubscriber.subscribe(client, "log", 1).termination.exceptionNow())
        .hasMessageContaining("maxSubscriptions=2");
    cluster.runForMillis(10);
    first.subscription.cancel();
    cluster.runForMillis(10);
    assertThat(primary.getSubscriptionCount()).isEqualTo(1);
    assertThat(RecordingSubscriber.subscribe(client, "log", 1).termination).isNotDone();
  }

  @Test
  void reportsATrim() {
    cluster.appendEntries("log", createTexts(10));
    cluster.awaitResult(client.trim("log", 4));
    var subscriber = RecordingSubscriber.subscribe(client, "log", 1);
    var failure = cluster.awaitFailure(subscriber.termination, TrimmedException.class);
    assertThat(failure.getFirstEntryNumber()).isEqualTo(4);
  }

  @Test
  void reportsTheLimitOfTheServer() {
    primary.script =
        (message, normal) ->
            message instanceof Subscribe request
                ? new Refusal(request.requestId(), RefusalCode.OVERLOADED, 0, "max-subscriptions")
                : normal.get();
    var subscriber = RecordingSubscriber.subscribe(client, "log", 1);
    var failure = cluster.awaitFailure(subscriber.termination, RejectedException.class);
    assertThat(failure.getReason()).isEqualTo(RejectedException.Reason.BUFFER_FULL);
    assertThat(failure).hasMessageContaining("max-subscriptions");
  }

  @Test
  void reportsAGap() {
    primary.script =
        (message, normal) ->
            message instanceof Subscribe request
                ? new Delivery(
                    request.requestId(), List.of(new Entry(2, 0, new byte[0])), 2, HistoryMark.NONE)
                : normal.get();
    var subscriber = RecordingSubscriber.subscribe(client, "log", 1);
    assertThat(cluster.awaitFailure(subscriber.termination, RejectedException.class))
        .hasMessageContaining("entryNumber=2 of log=log instead of entryNumber=1");
  }

  @Test
  void endsOnlyTheSubscriberThatMisbehaves() {
    cluster.appendEntries("log", createTexts(2));
    var throwing =
        new RecordingSubscriber(2) {
          @Override
          public void onNext(Entry entry) {
            throw new ArithmeticException("scripted");
          }
        };
    client.subscribe("log", 1).subscribe(throwing);
    cluster.awaitFailure(throwing.termination, ArithmeticException.class);
    cluster.awaitFailure(
        RecordingSubscriber.subscribe(client, "log", 0).termination,
        IllegalArgumentException.class);
    assertThat(cluster.awaitResult(client.getLastEntryNumber("log"))).isEqualTo(2);
  }

  @Test
  void invalidConditionAffectsNoOtherRequest() {
    var other = RecordingSubscriber.subscribe(client, "log", 1);
    var invalid = new RecordingSubscriber(1);
    client.subscribeWhile("log", 1, WriteCondition.ofLastEntryNumber(-2)).subscribe(invalid);

    assertThat(invalid.termination).isCompletedExceptionally();
    assertThat(invalid.termination.exceptionNow())
        .isInstanceOf(RejectedException.class)
        .hasMessage("expectedLastEntryNumber=-2 is out of range");
    assertThatNullPointerException().isThrownBy(() -> client.subscribeWhile("log", 1, null));
    assertThatNullPointerException()
        .isThrownBy(() -> new WriteCondition(0, null, LogProperties.EMPTY));
    cluster.appendEntries("log", List.of("a"));
    cluster.runForMillis(100);
    assertThat(other.texts).containsExactly("a");
  }

  @Test
  void resumesAfterTheServerHasReceivedACorruptFrame() {
    var subscriber = RecordingSubscriber.subscribe(client, "log", Long.MAX_VALUE);
    cluster.runForMillis(100);
    Goodbye goodbye = new Goodbye("malformed input: wrong checksum");
    cluster.machines.getFirst().getProcess().execute(() -> primary.sendToAll(goodbye));
    cluster.runForMillis(100);
    cluster.appendEntries("log", List.of("a"));
    cluster.runForMillis(100);

    assertThat(subscriber.termination).isNotDone();
    assertThat(subscriber.texts).containsExactly("a");
  }
}
