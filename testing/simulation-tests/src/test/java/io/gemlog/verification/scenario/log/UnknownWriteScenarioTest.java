package io.gemlog.verification.scenario.log;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofHours;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.Network;
import io.gemlog.verification.scenario.OpenBugError;
import io.gemlog.verification.scenario.ShardScenario;
import io.gemlog.verification.scenario.WallClocks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write that is in doubt, and whose creation time is below that of an earlier unknown write. */
final class UnknownWriteScenarioTest extends ShardScenario {
  @Test
  void unknownWriteStaysSupersededAfterASecondUnknownWrite() {
    var hellos = messages.select(Hello.class).to(primary);
    Caller writer = WallClocks.connectWithSkew(this, ofSeconds(100));
    Hello hello = hellos.getSent().getLast();
    var writes = messages.select(Write.class).drop();
    var first = writer.client().withTimeout(ofSeconds(5)).append(LOG, encode("first"));
    runFor(ofMillis(10));
    Write delayed = writes.getSent().getFirst();
    failOver(backup1);
    runFor(ofSeconds(1));
    var second = writer.client().append(LOG, encode("second"));
    runFor(ofMillis(100));
    assertThat(writes.getSent().getLast().createdMillis()).isLessThan(delayed.createdMillis());
    WallClocks.jumpAllClocks(this, ofSeconds(100));
    network.resetConnections(writer.machine(), backup1.getMachine());
    runFor(ofMillis(500));
    var third = writer.client().withTimeout(ofSeconds(1)).append(LOG, encode("third"));
    assertFails(third, OutcomeUnknownException.class);
    assertFails(first, OutcomeUnknownException.class);
    writes.stopDropping();
    network.resetConnections(writer.machine(), backup1.getMachine());
    runFor(ofSeconds(70));
    assertThat(second).isDone();

    // The first attempt arrives 75 s late.
    var connection =
        simulation
            .addMachine("delayed")
            .startProcess()
            .getNetwork()
            .connect(backup1.getAddress(), null, new IgnoringHandler());
    connection.send(hello);
    connection.send(delayed);
    runFor(ofSeconds(1));

    assertThat(decode(awaitResult(client.read(LOG, 1, 10)).entries()))
        .isNotEqualTo(List.of("a", "second", "first"));
  }

  @Test
  void healthyShardAcceptsWritesAfterAnUnknownWrite() {
    Caller writer = WallClocks.connectWithSkew(this, ofSeconds(2));
    var writes = messages.select(Write.class).drop();
    var first = writer.client().withTimeout(ofSeconds(3)).append(LOG, encode("first"));
    runFor(ofMillis(10));
    failOver(backup1);
    runFor(ofMillis(500));
    writer.client().append(LOG, encode("second"));
    assertFails(first, OutcomeUnknownException.class);
    writes.stopDropping();
    network.resetConnections(writer.machine(), backup1.getMachine());
    long startNanos = simulation.getNowNanos();
    runFor(ofMillis(1));
    var third = writer.client().append(LOG, encode("third"));
    awaitResult(third);
    assertThat((simulation.getNowNanos() - startNanos) / 1_000_000).isLessThan(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 100})
  void retryLearnsItsOutcomeOnceTheUnknownWriteIsSuperseded(int skewSeconds) {
    Caller writer = WallClocks.connectWithSkew(this, ofSeconds(skewSeconds));
    var writes = messages.select(Write.class).drop();
    var first = writer.client().withTimeout(ofSeconds(5)).append(LOG, encode("first"));
    runFor(ofMillis(10));
    long firstId = writes.getSent().getFirst().requestId();
    failOver(backup1);
    runFor(ofSeconds(1));
    writes.stopDropping();
    messages.select(Write.class).where(write -> write.requestId() == firstId).drop();
    var second = writer.client().append(LOG, encode("second"));
    runFor(ofMillis(100));
    assertFails(first, OutcomeUnknownException.class);
    var thirdWrites =
        messages.select(Write.class).where(write -> write.previousId() > firstId).drop();
    var third = writer.client().append(LOG, encode("third"));
    awaitResult(second);
    thirdWrites.stopDropping();
    network.resetConnections(writer.machine(), backup1.getMachine());

    awaitResult(third);
    assertEntries("a", "second", "third");
  }

  @Test
  void oneWrongClockDatesNoWriteAhead() {
    primary.getMachine().getClock().jumpWallClock(ofHours(1));
    runFor(ofSeconds(2));
    var writes = messages.select(Write.class);

    awaitResult(connectToPrimary().client().append(LOG, encode("b")));

    assertThat(writes.getSent().getFirst().createdMillis())
        .isCloseTo(backup1.getMachine().getProcess().getClockMillis(), within(2_000L));
  }

  @Test
  void shardAcceptsWritesDatedFarAheadFrom1024Clients() {
    var refusals = messages.select(Refusal.class);

    sendWritesDatedFarAhead(/* clientCount= */ 1025);

    assertThat(refusals.getSent()).extracting(Refusal::code).containsExactly(RefusalCode.EXPIRED);
    assertThat(append("c").lastEntryNumber()).isEqualTo(2 + 1024 + 1);
  }

  @Test
  @ExpectedToFail(
      value = "the shard has no room for another session that is dated far ahead",
      withExceptions = OpenBugError.class)
  void furtherClientThatLostAWriteWhileAllClocksWereAheadCanWrite() {
    sendWritesDatedFarAhead(/* clientCount= */ 1024);
    Caller writer = WallClocks.connectWithSkew(this, ofHours(1));
    var writes = messages.select(Write.class).drop();
    var lost = writer.client().append(LOG, encode("lost"));
    waitUntil(lost::isDone);
    writes.stopDropping();
    var next = writer.client().append(LOG, encode("next"));
    waitUntil(next::isDone);

    if (next.isCompletedExceptionally()) {
      assertThat(next.exceptionNow())
          .isInstanceOf(RejectedException.class)
          .hasMessageContaining("refused with EXPIRED");
    }
    checkOpenBug(() -> assertThat(next).isCompleted());
  }

  private void sendWritesDatedFarAhead(int clientCount) {
    var hellos = messages.select(Hello.class).to(primary);
    Caller writer = connectToPrimary();
    Hello hello = hellos.getSent().getLast();
    var writes = messages.select(Write.class);
    awaitResult(writer.client().append(LOG, encode("b")));
    Write write = writes.getSent().getLast();
    Write futureWrite =
        new Write(
            write.requestId(),
            0,
            0,
            write.oldestRetainedId(),
            write.createdMillis() + ofHours(1).toMillis(),
            write.name(),
            write.condition(),
            write.operation());
    Network senderNetwork = simulation.addMachine("senders").startProcess().getNetwork();

    for (long clientId = 1; clientId <= clientCount; clientId++) {
      var connection = senderNetwork.connect(primary.getAddress(), null, new IgnoringHandler());
      connection.send(
          new Hello(
              hello.protocolVersion(),
              hello.clusterId(),
              hello.role(),
              clientId,
              0,
              hello.clockMillis(),
              ""));
      connection.send(futureWrite);
    }
    runFor(ofSeconds(1));
  }

  private static final class IgnoringHandler implements ConnectionHandler {
    @Override
    public void onMessage(Message message) {}

    @Override
    public void onClose(boolean refused, String reason) {}
  }
}
