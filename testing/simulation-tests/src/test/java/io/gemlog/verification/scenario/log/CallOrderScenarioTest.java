package io.gemlog.verification.scenario.log;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.message.ClientMessage.Read;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One client issues calls with several steps and further writes, and awaits none of them. */
final class CallOrderScenarioTest extends ShardScenario {
  private List<String> readEntries(String log) {
    return decode(awaitResult(client.readLast(log, 100)).entries());
  }

  @Test
  void appendsAfterFork() {
    var fork = client.fork(LOG, "copy");
    var append = client.append("copy", encode("edit"));
    awaitResult(fork);
    awaitResult(append);
    assertThat(readEntries("copy")).containsExactly("a", "edit");
  }

  @Test
  void deletesAfterFork() {
    var fork = client.fork(LOG, "copy");
    awaitResult(client.delete("copy"));
    awaitResult(fork);
    assertThat(awaitResult(client.getState("copy")).exists()).isFalse();
  }

  @Test
  void deletesSourceAfterItsForks() {
    var first = client.fork(LOG, "first");
    var second = client.fork(LOG, "second");
    var _ = client.delete(LOG);
    awaitResult(client.append(LOG, encode("new")));
    awaitResult(first);
    awaitResult(second);
    assertThat(readEntries("first")).containsExactly("a");
    assertThat(readEntries("second")).containsExactly("a");
    assertThat(readEntries(LOG)).containsExactly("new");
  }

  @Test
  void trimsSourceAfterItsFork() {
    var fork = client.fork(LOG, "copy");
    awaitResult(client.trim(LOG, 2));
    awaitResult(fork);
    assertThat(readEntries("copy")).containsExactly("a");
  }

  @Test
  void forksAfterEarlierWritesToSource() {
    var writes = messages.select(Write.class).drop();
    var _ = client.append(LOG, encode("b"));
    var _ = client.fork(LOG, "child");
    var _ = client.append("child", encode("c"));
    var fork = client.fork("child", "grandchild");
    runFor(ofMillis(100));
    writes.stopDropping();
    failOver(backup1);
    awaitResult(fork);
    assertThat(readEntries("grandchild")).containsExactly("a", "b", "c");
  }

  @Test
  void completesForksInOppositeDirections() {
    var forward = client.fork(LOG, "copy");
    var backward = client.fork("copy", LOG);
    awaitResult(forward);
    waitUntil(backward::isDone);
    assertThat(append("b").lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void refusesOldEpochAfterFence() {
    GemlogClient oldOwner = client.withWriterEpoch(awaitResult(client.fence(LOG)));
    var earlier = oldOwner.append(LOG, encode("b"));
    var fence = client.fence(LOG);
    assertFails(oldOwner.append(LOG, encode("stale")), FencedException.class);
    awaitResult(earlier);
    awaitResult(fence);
    assertEntries("a", "b");
  }

  @Test
  void discardsAfterPutWithCursorOfEarlierBranch() {
    LogCursor cursor = append("b").cursor();
    powerOff(primary, backup1, backup2);
    restart(primary, backup1, backup2);
    runFor(ofSeconds(5));
    assertThat(awaitResult(client.readLast(LOG, 1)).getCursor()).isNotEqualTo(cursor);

    var put = client.putNamedSnapshot(LOG, "draft", cursor, encode("secret"));
    awaitResult(client.discardSnapshot(LOG, SnapshotId.ofName("draft")));
    awaitResult(put);
    assertThat(awaitResult(client.listSnapshots(LOG))).isEmpty();
  }

  @Test
  void rejectsHeldWriteAtItsTimeout() {
    messages.select(Read.class).drop();
    var fork = client.fork(LOG, "copy");
    var held = client.withTimeout(ofMillis(200)).append("copy", encode("held"));
    append("b");
    assertFails(held, RejectedException.class);
    assertThat(held.exceptionNow()).hasMessageContaining("an earlier fork");

    assertFails(fork, RejectedException.class);
    assertThat(awaitResult(client.append("copy", encode("x"))).lastEntryNumber()).isEqualTo(1);
  }

  @Test
  void rejectsHeldCallsAtClose() {
    messages.select(Read.class).drop();
    var calls =
        List.of(client.fork(LOG, "copy"), client.fence("copy"), client.append("copy", encode("x")));
    runFor(ofMillis(100));
    client.close();
    calls.forEach(call -> assertFails(call, RejectedException.class));
  }
}
