package io.gemlog.cli.log;

import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.Snapshot;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    description = "Store, print, list or discard the snapshots and named versions of a log.",
    subcommands = {
      SnapshotCommand.Put.class,
      SnapshotCommand.Get.class,
      SnapshotCommand.ListAll.class,
      SnapshotCommand.Discard.class
    })
public final class SnapshotCommand {
  /** A command on one snapshot. */
  abstract static class SelectingCommand extends LogCommand {
    @Option(names = "--name", paramLabel = "NAME", description = "A named version.")
    private @Nullable String name;

    @Option(names = "--at", paramLabel = "N", description = "The last entry that it stands for.")
    private @Nullable Long entryNumber;

    final SnapshotId getId() {
      if ("".equals(name)) {
        throw createUsageError("--name is empty");
      }
      if (entryNumber != null) {
        checkMinimum("--at", entryNumber, 0);
      }
      return new SnapshotId(
          Objects.toString(name, ""),
          Objects.requireNonNullElse(entryNumber, SnapshotId.ANY_ENTRY_NUMBER));
    }

    final GemlogClient connect() throws IOException {
      return clientOptions.createClientBuilder().storesEntryNumbers(entryNumber != null).build();
    }
  }

  @Command(name = "put", description = "Store standard input for the entries through --at.")
  static final class Put extends SelectingCommand {
    @Option(names = "--confirm", description = "Let the log's retention trim those entries.")
    private boolean confirms;

    @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

    @Override
    protected void run(StandardStreams streams) throws IOException {
      SnapshotId id = getId();
      if (id.entryNumber() == SnapshotId.ANY_ENTRY_NUMBER) {
        throw createUsageError("a snapshot needs --at");
      }
      if (confirms && id.isNamed()) {
        throw createUsageError("--name and --confirm exclude each other");
      }
      byte[] data = streams.input().readNBytes(Limits.MAX_SNAPSHOT_BYTES + 1);
      if (data.length > Limits.MAX_SNAPSHOT_BYTES) {
        throw new IOException(
            "snapshot bytes=%d or more exceeds the limit of %d"
                .formatted(data.length, Limits.MAX_SNAPSHOT_BYTES));
      }
      LogCursor at = LogCursor.ofEntryNumber(id.entryNumber());
      try (GemlogClient client = connect()) {
        GemlogClient writer = writerEpoch.applyTo(client);
        if (confirms) {
          writer.putConfirmedSnapshot(log, at, data).join();
        } else if (id.isNamed()) {
          writer.putNamedSnapshot(log, id.name(), at, data).join();
        } else {
          writer.putSnapshot(log, at, data).join();
        }
      }
    }
  }

  @Command(
      name = "get",
      description = "Print the latest snapshot, and its entry number on standard error.")
  static final class Get extends SelectingCommand {
    @Override
    protected void run(StandardStreams streams) throws IOException {
      SnapshotId id = getId();
      try (GemlogClient client = connect()) {
        CompletableFuture<LogSlice> read = client.readSnapshot(log, id);
        Optional<Snapshot> snapshot = Snapshot.fromSlice(awaitSurviving(read));
        if (snapshot.isPresent()) {
          streams.output().write(snapshot.get().data());
          streams.printDiagnostic("entryNumber=" + snapshot.get().info().entryNumber());
        }
        read.join();
        if (snapshot.isEmpty()) {
          throw new IOException("log=" + log + " has no " + id);
        }
      }
    }
  }

  @Command(name = "list", description = "Print the snapshots of a log, by entry number.")
  static final class ListAll extends LogCommand {
    @Option(names = "--json", description = "Print one JSON object per snapshot.")
    private boolean json;

    /** The JSON of a snapshot. */
    record Row(
        @Nullable String name,
        long entryNumber,
        int sizeBytes,
        long timestampMillis,
        boolean confirmed) {}

    @Override
    protected void run(StandardStreams streams) throws IOException {
      try (GemlogClient client =
          clientOptions.createClientBuilder().storesEntryNumbers(false).build()) {
        CompletableFuture<LogSlice> read = client.readWithProperties(log, 1, 0, 1);
        printSnapshots(
            new SnapshotCatalog(awaitSurviving(read).state().properties()).listSnapshots(),
            streams);
        read.join();
      }
    }

    private void printSnapshots(List<SnapshotInfo> snapshots, StandardStreams streams)
        throws IOException {
      Table table = new Table("ENTRY", "BYTES", "STORED", "CONFIRMED", "NAME");
      for (SnapshotInfo info : snapshots) {
        if (json) {
          streams.printLine(
              Json.formatValue(
                  new Row(
                      info.name().isEmpty() ? null : info.name(),
                      info.entryNumber(),
                      info.sizeBytes(),
                      info.timestampMillis(),
                      info.confirmed())));
        } else {
          table.addRow(
              info.entryNumber(),
              info.sizeBytes(),
              Instant.ofEpochMilli(info.timestampMillis()),
              info.confirmed() ? "yes" : "no",
              info.name());
        }
      }
      if (!table.isEmpty()) {
        table.printTo(streams);
      }
    }
  }

  @Command(name = "discard", description = "Remove a snapshot; by default, the latest unnamed one.")
  static final class Discard extends SelectingCommand {
    @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

    @Override
    protected void run(StandardStreams streams) throws IOException {
      SnapshotId id = getId();
      try (GemlogClient client = connect()) {
        writerEpoch.applyTo(client).discardSnapshot(log, id).join();
      }
    }
  }

  /** The command prints what has survived of a sealed log, and then fails with {@code read}. */
  private static LogSlice awaitSurviving(CompletableFuture<LogSlice> read) {
    return IncompleteLogException.acceptSurviving(read, _ -> {}).join();
  }
}
