package io.gemlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Change.CopyCount.Request;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.storage.ClientSessions.Outcome;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ClientSessionsTest {
  private static final long CLIENT_ID = 7;
  private static final int CLIENT_COUNT = 50;

  @Test
  void retainsExactlyTheUnreleasedOutcomesWhetherOrNotItIsReadInBetween() {
    Random random = new Random(1);
    ClientSessions unread = new ClientSessions();
    ClientSessions reloaded = new ClientSessions();
    long oldestRetainedId = 1;
    long lastId = 5_000;

    for (long id = 1; id <= lastId; id++) {
      // Long pipelines alternate with single writes, so that the ring grows and shrinks.
      int pipelineLength = id / 1_000 % 2 == 0 ? 200 + random.nextInt(100) : 1;
      oldestRetainedId = Math.max(oldestRetainedId, id - pipelineLength + 1);
      Receipt receipt = new Receipt(CLIENT_ID, id, oldestRetainedId, 0, id % 3 > 0, 10 * id);
      ShardRecord record = new ShardRecord(1, id, receipt, Change.NONE);
      unread.applyRecord(record);
      reloaded.applyRecord(record);
      reloaded = ClientSessions.decode(reloaded.encode());

      assertThat(reloaded.findOutcome(CLIENT_ID, oldestRetainedId))
          .isEqualTo(new Outcome(oldestRetainedId % 3 > 0, 10 * oldestRetainedId, false));
      assertThat(reloaded.findOutcome(CLIENT_ID, oldestRetainedId - 1)).isNull();
      if (id % 1_900 == 0 || id == lastId - 1) {
        assertThat(unread.encode()).isEqualTo(reloaded.encode());
      }
    }

    assertThat(unread.getLastRequestId(CLIENT_ID)).isEqualTo(lastId);
  }

  @Test
  void receiptOfAHeldRequestFollowsThoseOfLaterOnes() {
    ClientSessions sessions = new ClientSessions();
    long sequence = 0;
    for (long id : new long[] {2, 4, 5, 6, 3, 7, 1}) {
      Receipt receipt = new Receipt(CLIENT_ID, id, 1, 0, true, 10 * id);
      sessions.applyRecord(new ShardRecord(1, ++sequence, receipt, Change.NONE));
    }

    for (ClientSessions copy : List.of(ClientSessions.decode(sessions.encode()), sessions)) {
      assertThat(copy.getLastRequestId(CLIENT_ID)).isEqualTo(7);
      for (long id = 1; id <= 7; id++) {
        assertThat(copy.findOutcome(CLIENT_ID, id)).isEqualTo(new Outcome(true, 10 * id, false));
      }
    }
  }

  @Test
  void lastCommitsOfTheLatestEpochsSurviveEncodingAndExpiry() {
    ClientSessions sessions = new ClientSessions();
    for (long epoch = 1; epoch <= 100; epoch++) {
      sessions.applyRecord(
          new ShardRecord(epoch, 2 * epoch - 1, null, new Change.SessionExpiry(epoch)));
      // The fields of the encoded history do not make a client's session part of it.
      Receipt receipt = new Receipt(0, epoch, epoch, /* createdMillis= */ -1, true, 7);
      sessions.applyRecord(new ShardRecord(epoch, 2 * epoch, receipt, Change.NONE));
      sessions = ClientSessions.decode(sessions.encode());
    }

    assertThat(sessions.getEpochCommits()).hasSize(100);
    sessions.dropOldEpochs();
    assertThat(sessions.getEpochCommits())
        .hasSize(EpochHistory.RETAINED_EPOCH_COUNT)
        .allMatch(commit -> commit.sequence() == 2 * commit.epoch())
        .endsWith(new Position(99, 198), new Position(100, 200));
    assertThat(sessions.findOutcome(0, 100)).isEqualTo(new Outcome(true, 7, false));
  }

  @Test
  void outcomesKeepTheCopyCountOfTheirCommit() {
    ClientSessions sessions = new ClientSessions();
    long sequence = 0;
    for (long id = 1; id <= 5; id++) {
      Receipt receipt = new Receipt(CLIENT_ID, id, 1, 0, id % 2 == 0, 10 * id, true, null);
      sessions.applyRecord(new ShardRecord(1, ++sequence, receipt, Change.NONE));
      if (id == 1 || id == 4) {
        // Request 2 stands for a held one, which follows a later request.
        var pending = List.of(new Request(CLIENT_ID, 2), new Request(CLIENT_ID + 1, 3));
        var change = new Change.CopyCount(id == 1 ? 3 : 2, pending);
        sessions.applyRecord(new ShardRecord(1, ++sequence, null, change));
      }
      sessions = ClientSessions.decode(sessions.encode());
    }

    int[] expectedCounts = {0, 2, 3, 3, 2};
    for (int id = 1; id <= 5; id++) {
      assertThat(sessions.getCopyCount(CLIENT_ID, id)).isEqualTo(expectedCounts[id - 1]);
      assertThat(sessions.findOutcome(CLIENT_ID, id))
          .isEqualTo(new Outcome(id % 2 == 0, 10L * id, true));
    }
  }

  @Test
  void snapshotIgnoresWhatFollowsItsStart() {
    Random random = new Random(1);
    ClientSessions sessions = new ClientSessions();
    long id = 0;
    for (int round = 0; round < 300; round++) {
      ClientSessions expected = ClientSessions.decode(sessions.encode());
      ClientSessions.Snapshot snapshot = sessions.beginSnapshot();
      for (int step = random.nextInt(40); step > 0; step--) {
        Receipt receipt = new Receipt(random.nextInt(CLIENT_COUNT), ++id, id, id, true, id);
        switch (random.nextInt(50)) {
          case 0 ->
              sessions.applyRecord(new ShardRecord(1, id, null, new Change.SessionExpiry(id - 30)));
          case 1 -> sessions.beginSnapshot();
          default -> sessions.applyRecord(new ShardRecord(1, id, receipt, Change.NONE));
        }
        snapshot.encodeSlice(random.nextInt(40));
      }

      ClientSessions actual = ClientSessions.decode(snapshot.finishEncoding());
      assertThat(actual.getHorizonMillis()).isEqualTo(expected.getHorizonMillis());
      for (int client = 0; client < CLIENT_COUNT; client++) {
        long lastId = expected.getLastRequestId(client);
        assertThat(actual.getLastRequestId(client)).isEqualTo(lastId);
        assertThat(actual.findOutcome(client, lastId))
            .isEqualTo(expected.findOutcome(client, lastId));
      }
    }
  }
}
