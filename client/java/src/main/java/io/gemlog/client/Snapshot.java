package io.gemlog.client;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.Optional;

/**
 * Opaque bytes that stand for the entries of a log up to a position.
 *
 * @param cursor that position, from which {@link GemlogClient#subscribeAfter} continues
 */
public record Snapshot(SnapshotInfo info, LogCursor cursor, byte[] data) {
  /** Returns the snapshot in a result of {@link SnapshotClient#readSnapshot}. */
  public static Optional<Snapshot> fromSlice(LogSlice slice) {
    return new SnapshotCatalog(slice.state().properties())
        .listSnapshots().stream()
            .findFirst()
            .map(
                info ->
                    new Snapshot(
                        info,
                        LogCursor.of(info.entryNumber(), slice.getIdentity()),
                        slice.entries().get(0).data()));
  }
}
