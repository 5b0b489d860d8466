package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sole member loses its disk just after a second member has joined. */
final class JoinFloorScenarioTest extends ShardScenario {
  @Test
  void newMemberRecoversWithoutARecordThatWasNeverCommitted() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    var replies = messages.select(FloorsRaised.class).drop();
    for (String data : List.of("b", "c")) {
      assertPending(client.append(LOG, encode(data)));
    }
    restart(backup1);
    waitForMembers(primary, backup1);
    runFor(ofMillis(100));
    messages.select(Replicate.class).to(backup1).drop();
    var uncommitted = beginAppend(caller, "d").future();
    replies.stopDropping();
    runFor(ofMillis(700));
    assertThat(uncommitted).isNotDone();
    wipe(primary, backup2);
    powerOff(backup1);

    recoverFromLastDisk();

    assertEntryNumber(uncommitted, 4);
    assertEntries("a", "b", "c", "d");
  }
}
