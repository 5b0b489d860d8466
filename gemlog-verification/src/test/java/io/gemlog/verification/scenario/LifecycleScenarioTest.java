package io.gemlog.verification.scenario;

import static io.gemlog.protocol.LifecycleProperties.EXPIRES_AT_MILLIS;
import static io.gemlog.protocol.LifecycleProperties.TTL_SECONDS;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.ConflictException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Subscriptions to logs that are created or expire. */
final class LifecycleScenarioTest extends ShardScenario {
  @Test
  void subscriptionToAnAbsentLogEndsWhenAnAppendCreatesIt() {
    Recorder recorder = subscribeWhile("new", Existence.ABSENT);
    awaitResult(client.append("new", encode("b")));
    runFor(ofSeconds(1));
    assertThat(recorder.failure).isInstanceOf(ConflictException.class);
    assertThat(recorder.entries).isEmpty();
  }

  @Test
  void subscriptionThatExpectsALastEntryNumberEndsAtTheNextAppend() {
    Recorder recorder = new Recorder();
    client.subscribeWhile(LOG, 1, WriteCondition.ofLastEntryNumber(1)).subscribe(recorder);
    runFor(ofSeconds(1));
    append("b");
    runFor(ofSeconds(1));
    assertThat(recorder.failure).isInstanceOf(ConflictException.class);
    assertThat(decode(recorder.entries)).containsExactly("a");
  }

  @Test
  void subscriptionEndsWhenItsLogExpiresAfterAFailover() {
    setProperty(TTL_SECONDS, 5);
    Recorder recorder = subscribeWhile(LOG, Existence.PRESENT);
    failOver(backup1);
    runFor(ofSeconds(10));
    assertThat(recorder.failure).isInstanceOf(ConflictException.class);
  }

  @Test
  void subscriptionReceivesNoEntryOfALogThatExpiredAfterAFailover() {
    setExpiryInFiveSeconds();
    failOver(backup1);
    runFor(ofSeconds(10));
    Recorder recorder = subscribeWhile(LOG, Existence.ANY);
    assertThat(decode(recorder.entries)).isEmpty();
    assertThat(recorder.failure).isInstanceOf(TrimmedException.class);
  }

  @Test
  void subscriptionEndsWhenItsRecreatedLogExpires() {
    setProperty(TTL_SECONDS, 3_600);
    awaitResult(client.delete(LOG));
    setProperty(TTL_SECONDS, 5);
    Recorder recorder = new Recorder();
    client.subscribeWhile(LOG, 2, createCondition(Existence.PRESENT)).subscribe(recorder);
    runFor(ofSeconds(10));
    assertThat(recorder.failure).isInstanceOf(ConflictException.class);
  }

  @Test
  void subscriptionEndsWhenAShortenedTtlExpires() {
    setProperty(TTL_SECONDS, 3_600);
    Recorder recorder = subscribeWhile(LOG, Existence.PRESENT);
    setProperty(TTL_SECONDS, 5);
    runFor(ofSeconds(10));
    assertThat(recorder.failure).isInstanceOf(ConflictException.class);
  }

  private void setExpiryInFiveSeconds() {
    setProperty(EXPIRES_AT_MILLIS, primary.getMachine().getProcess().getClockMillis() + 5_000);
  }

  private void setProperty(String key, long value) {
    LogProperties updates = LogProperties.of(Map.of(key, Long.toString(value)));
    awaitResult(client.appendBatchIf(LOG, WriteCondition.NONE, List.of(), updates));
  }

  private Recorder subscribeWhile(String log, Existence existence) {
    Recorder recorder = new Recorder();
    client.subscribeWhile(log, 1, createCondition(existence)).subscribe(recorder);
    runFor(ofSeconds(1));
    return recorder;
  }

  private static WriteCondition createCondition(Existence existence) {
    return new WriteCondition(WriteCondition.ANY_ENTRY_NUMBER, existence, LogProperties.EMPTY);
  }

  private static final class Recorder implements Flow.Subscriber<Entry> {
    final List<Entry> entries = new ArrayList<>();
    @Nullable Throwable failure;

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(Entry entry) {
      entries.add(entry);
    }

    @Override
    public void onError(Throwable thrown) {
      failure = thrown;
    }

    @Override
    public void onComplete() {
      failure = new AssertionError("onComplete was called");
    }
  }
}
