package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.DirectoryCache;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.run.RunWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A corrupt block must fail only the keys that it may hold. */
class CorruptBlockScanTest {
  /** One change for each log, in key order, whose sequence is its index plus 1. */
  private static final List<LogName> NAMES =
      IntStream.range(0, 9).mapToObj(index -> LogName.of("log/" + index)).sorted().toList();

  private static final ChangeRange WHOLE_RANGE = new ChangeRange(0, NAMES.size(), null, null);
  private static final int ENTRY_BYTES = 100;

  private final DataDirectory directory;

  CorruptBlockScanTest() throws IOException {
    directory =
        new DataDirectory(new Simulation(1).addMachine("server").startProcess().getDisk(), 0);
  }

  @Test
  void replicasWithCorruptFirstBlocksSupplyEveryChange() throws Exception {
    assertThat(
            collectIndexes(
                WHOLE_RANGE,
                createView(corruptBlock(writeRun(0, 1, 2, 3, 4, 5, 6, 7, 8), 0)),
                createView(writeRun(0, 1, 2), corruptBlock(writeRun(3, 4, 5, 6, 7, 8), 0)),
                createView(writeRun(0, 1, 2, 3, 4, 5), corruptBlock(writeRun(6, 7, 8), 0))))
        .containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void scanStopsBeforeTheFirstKeyThatACorruptBlockMayHold(int blockIndex) throws Exception {
    ShardView view =
        createView(writeRun(0, 2, 4, 6, 8), corruptBlock(writeRun(1, 3, 5, 7), blockIndex));

    assertThat(collectIndexes(WHOLE_RANGE, view))
        .isEqualTo(blockIndex == 0 ? List.of(0) : List.of(0, 1, 2, 3));
  }

  @Test
  void rangeIsCompleteOnlyIfItEndsBeforeTheCorruptBlock() throws Exception {
    ShardView view = createView(corruptBlock(writeRun(0, 1, 2, 3), 1), writeRun(4));

    assertThat(readPage(view, new ChangeRange(0, 9, null, getKey(1))).last()).isTrue();
    assertThat(readPage(view, new ChangeRange(0, 9, null, getKey(2))).last()).isFalse();
  }

  @Test
  void corruptDirectoryFailsOnlyTheLogsFromItsFirstHash() throws Exception {
    Run run = writeRun(2, 3);
    corruptExtent(run, run.getChunks().getFirst().getSummary().extent());
    ShardView view = createView(writeRun(0, 1, 4), run);

    ChangeCursor cursor = view.openLogCursor(NAMES.get(1), 9, new BlockBuffers());
    assertThat(cursor.seek(key -> key.name().compareTo(NAMES.get(1)) < 0).key().toChangeKey())
        .isEqualTo(getKey(1));
    assertThatThrownBy(() -> readPage(view, WHOLE_RANGE.resumeAfter(getKey(1))))
        .isInstanceOf(DamagedChunkException.class);
  }

  /** Reads {@code range} as a repair does, until it is complete or no replica can continue. */
  private static List<Integer> collectIndexes(ChangeRange range, ShardView... replicas) {
    List<Integer> indexes = new ArrayList<>();
    int failureCount = 0;
    while (failureCount < replicas.length) {
      try {
        ChangePage page =
            readPage(
                replicas[failureCount],
                indexes.isEmpty() ? range : range.resumeAfter(getKey(indexes.getLast())));
        page.changes().forEach(stored -> indexes.add(NAMES.indexOf(stored.change().name())));
        if (page.last()) {
          break;
        }
        failureCount = 0;
      } catch (DamagedChunkException _) {
        failureCount++;
      }
    }
    return indexes;
  }

  private static ChangePage readPage(ShardView view, ChangeRange range)
      throws DamagedChunkException {
    return view.openScan(range, new ChangeScan.Buffers()).readPage(1 << 20);
  }

  private static ChangeKey getKey(int index) {
    return new ChangeKey(NAMES.get(index), index + 1L);
  }

  private static ShardView createView(Run... runs) {
    return new ShardView(
        1, HashRange.ALL, List.of(), List.of(runs), Set.of(), new DirectoryCache());
  }

  /** Writes two changes to each block. */
  private Run writeRun(int... indexes) throws IOException {
    RunWriter writer = new RunWriter(directory, new RunWriter.Options(2 * ENTRY_BYTES));
    EntryBatch entries = EntryBatch.of(List.of(new byte[ENTRY_BYTES]));
    for (int index : indexes) {
      writer.addChange(
          EncodedChange.of(
              index + 1L,
              new LogChange.Append(NAMES.get(index), 1, 0, entries, LogProperties.EMPTY)));
    }
    writer.finishSection(1);
    return writer.finishRun(0);
  }

  private static Run corruptBlock(Run run, int blockIndex) throws IOException {
    corruptExtent(
        run, run.getChunks().getFirst().readDirectory(/* cached= */ true).get(blockIndex).extent());
    return run;
  }

  private static void corruptExtent(Run run, Extent extent) throws IOException {
    run.file().write(extent.offset(), ByteBuffer.allocate(extent.length()));
  }
}
