package io.gemlog.storage.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.runtime.Disk;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.io.DataDirectory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class BlockFormatTest {
  private static final int CHANGE_COUNT = 10_000;
  private static final LogName NAME = LogName.of("documents/" + new UUID(1, 2));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<StoredChange> changes = new ArrayList<>();

  @Test
  void extremeNumbersAndEveryKindOfChangeSurvive() throws Exception {
    long[] timestamps = {Long.MIN_VALUE, -1, 0, 1, 1L << 62, Long.MAX_VALUE};
    for (int index = 1; index <= CHANGE_COUNT; index++) {
      LogName name = LogName.of("n".repeat(1 + index / 20));
      long number = random.nextInt(5) == 0 ? Long.MAX_VALUE - 9 : index;
      LogProperties properties =
          random.nextBoolean() ? LogProperties.EMPTY : LogProperties.of(Map.of("key", "value"));
      EntryBatch entries =
          EntryBatch.of(Collections.nCopies(random.nextInt(9), new byte[random.nextInt(3)]));
      LogChange change =
          switch (random.nextInt(5)) {
            case 0 -> new LogChange.Trim(name, 1, number);
            case 1 -> new LogChange.Reset(name, new LogState(true, 1, number, properties));
            default ->
                new LogChange.Append(
                    name,
                    number,
                    timestamps[random.nextInt(timestamps.length)],
                    entries,
                    properties);
          };
      changes.add(new StoredChange(index + (index % 20 < 15 ? 0 : 1L << 62), change));
    }
    changes.sort(Comparator.comparing(StoredChange::getKey));

    writeAndVerifyRun();
  }

  @Test
  void incompressibleEntriesTakeFewExtraBytesAndDoNotEndCompression() throws Exception {
    byte[] payload = new byte[100];
    for (int index = 0; index < CHANGE_COUNT; index++) {
      random.nextBytes(payload);
      addAppend(payload);
    }
    long incompressibleBytes = writeAndVerifyRun();
    assertThat(incompressibleBytes).isLessThan(CHANGE_COUNT * (payload.length + 10L));

    for (int index = 0; index < CHANGE_COUNT; index++) {
      addAppend(
          "{\"insert\":\"%c\",\"at\":%08d}"
              .formatted('a' + random.nextInt(26), index)
              .getBytes(UTF_8));
    }
    assertThat(writeAndVerifyRun() - incompressibleBytes).isLessThan(CHANGE_COUNT * 28L);
  }

  private void addAppend(byte[] payload) {
    long number = changes.size() + 1L;
    EntryBatch entries = EntryBatch.of(List.of(payload));
    changes.add(
        new StoredChange(
            number,
            new LogChange.Append(NAME, number, 100 * number, entries, LogProperties.EMPTY)));
  }

  /** Returns the size of the run. */
  private long writeAndVerifyRun() throws IOException, DamagedChunkException {
    Disk disk = new Simulation(1).addMachine("server").startProcess().getDisk();
    RunWriter writer = new RunWriter(new DataDirectory(disk, 0), new RunWriter.Options(4 << 10));
    for (StoredChange stored : changes) {
      writer.addChange(EncodedChange.of(stored.sequence(), stored.change()));
    }
    writer.finishSection(1);
    ChangeCursor cursor =
        RunCursor.openCursors(List.of(writer.finishRun(0)), 1, RunCursor.Options.forSeeks(Set.of()))
            .getFirst();
    EncodedChange actual = cursor.seekFirst();
    for (StoredChange stored : changes) {
      assertThat(actual.key().sequence()).isEqualTo(stored.sequence());
      assertThat(ByteWriter.encode(stored.change()::writeTo))
          .isEqualTo(ByteWriter.encode(actual::writeTo))
          .isEqualTo(ByteWriter.encode(actual.decodeChange()::writeTo));
      actual = cursor.next();
    }
    assertThat(actual).isNull();
    return disk.openFile(writer.getName()).getSize();
  }
}
