package io.gemlog.verification;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.witness.Segment;
import io.gemlog.replication.witness.SegmentCallback;
import io.gemlog.replication.witness.Segments;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.storage.DiskStorage;
import io.gemlog.storage.Storage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SegmentsTest {
  private static final int SHARD = 0;
  private static final Settings SETTINGS =
      Settings.DEFAULTS.with(NodeSettings.CLUSTER_ID, "test").with(NodeSettings.ID, 1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final List<ShardRecord> RECORDS =
      LongStream.rangeClosed(1, 3)
          .mapToObj(sequence -> new ShardRecord(/* epoch= */ sequence, sequence, null, Change.NONE))
          .toList();

  private final Simulation simulation = new Simulation(1);
  private final SimulatedMachine machine = simulation.addMachine("witness");

  @Test
  void closedSegmentKeepsItsRangeAndRecordsAcrossAPowerLoss() throws IOException {
    Segments segments = loadSegments();
    Segment segment = createSegment(segments, Position.ZERO, RECORDS);
    segment.commitThrough(1);
    SegmentRange range = segment.getRange();

    segments.closeFormerSegments(SHARD, /* witnessVersion= */ 0);
    assertThat(readRecords(segments, range)).isEqualTo(RECORDS);

    simulation.runFor(TIMEOUT);
    machine.losePower();
    Segments reloaded = loadSegments();
    assertThat(reloaded.getRanges(SHARD)).containsExactly(range);
    assertThat(readRecords(reloaded, range)).isEqualTo(RECORDS);
  }

  @Test
  void delayedFetchGetsNothingFromTheNextSegmentInItsSlot() throws IOException {
    Segments segments = loadSegments();
    SegmentRange dropped = createSegment(segments, Position.ZERO, RECORDS.subList(0, 2)).getRange();
    segments.dropSegments(SHARD);
    Segment next = createSegment(segments, dropped.tail(), RECORDS.subList(2, 3));
    next.commitThrough(3);

    assertThat(next.getRange().slot()).isEqualTo(dropped.slot());
    assertThat(readRecords(segments, dropped)).isEmpty();
  }

  @Test
  void nextAppointmentReplacesOnlyAnEmptySegment() throws IOException {
    Segments segments = loadSegments();
    Position tail = createSegment(segments, Position.ZERO, RECORDS).getRange().tail();

    for (int witnessVersion = 2; witnessVersion < 6; witnessVersion++) {
      segments.openSegment(
          new StartStream(SHARD, /* epoch= */ 3, /* streamId= */ 1, tail, witnessVersion));
    }

    assertThat(segments.getRanges(SHARD))
        .extracting(SegmentRange::start)
        .containsExactly(Position.ZERO, tail);
  }

  @Test
  void storageThatRefusesQueriesIsNotDamaged() throws IOException {
    Storage storage = DiskStorage.open(machine.startProcess().createContext(SETTINGS));
    Segments segments = new Segments(storage, /* pageBytes= */ 1 << 20);
    Segment segment = createSegment(segments, Position.ZERO, RECORDS);
    segment.commitThrough(3);
    storage.close(() -> {});
    simulation.runFor(TIMEOUT);

    assertThatThrownBy(() -> readRecords(segments, segment.getRange()))
        .hasRootCauseMessage("the storage is closed");
  }

  private Segments loadSegments() throws IOException {
    return new Segments(
        DiskStorage.open(machine.startProcess().createContext(SETTINGS)), /* pageBytes= */ 1 << 20);
  }

  private static Segment createSegment(
      Segments segments, Position start, List<ShardRecord> records) {
    Segment segment =
        requireNonNull(
            segments.openSegment(
                new StartStream(
                    SHARD, /* epoch= */ 3, /* streamId= */ 1, start, /* witnessVersion= */ 1)));
    records.forEach(segment::appendRecord);
    return segment;
  }

  private List<ShardRecord> readRecords(Segments segments, SegmentRange range) {
    CompletableFuture<List<ShardRecord>> records = new CompletableFuture<>();
    segments.readRecords(
        SHARD,
        range,
        range.start().sequence(),
        new SegmentCallback() {
          @Override
          public void onResult(List<ShardRecord> page) {
            records.complete(page);
          }

          @Override
          public void onUnreadable() {
            records.complete(List.of());
          }

          @Override
          public void onUnavailable(String reason) {
            records.completeExceptionally(new IOException(reason));
          }
        });
    return simulation.awaitResult(records, TIMEOUT);
  }
}
