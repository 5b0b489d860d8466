package io.gemlog.cli.log;

import io.gemlog.backup.BackupDirectory;
import io.gemlog.backup.BackupExport;
import io.gemlog.backup.BackupRestore;
import io.gemlog.backup.BackupVerification;
import io.gemlog.backup.Progress;
import io.gemlog.backup.Snapshot;
import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.ProgressPrinter;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.BackupClient;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Export a running cluster to a directory, restore it, or verify it.",
    subcommands = {
      BackupCommand.Export.class,
      BackupCommand.Restore.class,
      BackupCommand.Verify.class
    })
public final class BackupCommand {
  /** A command on a backup directory, which prints its progress on standard error. */
  abstract static class DirectoryCommand extends Subcommand {

    @Parameters(index = "0", paramLabel = "BACKUP_DIR", description = "Directory of the backup.")
    private Path root = Path.of("");

    @Mixin final ClientOptions clientOptions = new ClientOptions();

    /** Returns the snapshot that the command wrote or read. */
    abstract Snapshot runOperation(
        BackupDirectory directory, Progress progress, StandardStreams streams)
        throws IOException, InterruptedException;

    @Override
    protected final void run(StandardStreams streams) throws IOException, InterruptedException {
      Progress progress = new Progress();
      try (var _ = new ProgressPrinter(streams, progress::toString)) {
        Snapshot snapshot = runOperation(new BackupDirectory(root), progress, streams);
        streams.printLine(
            "snapshot=%d clusterId=%s %s"
                .formatted(snapshot.number(), snapshot.clusterId(), progress));
        for (String name : progress.getPartNames()) {
          streams.printDiagnostic(
              "log=" + name + " has the entries that follow a gap in a salvaged log");
        }
        if (progress.describeMissingSnapshots() != null) {
          streams.printDiagnostic(
              "omitted "
                  + progress.describeMissingSnapshots()
                  + ", whose bytes the cluster no longer has");
        }
        if (progress.getSealedLogCount() > 0) {
          streams.printDiagnostic(
              "sealedLogCount=%d: the cluster may have lost entries of these logs, and the backup does not mark them"
                  .formatted(progress.getSealedLogCount()));
        }
      }
    }

    final BackupClient connect() throws IOException {
      return clientOptions.createClientBuilder().storesEntryNumbers(false).buildBackupClient();
    }
  }

  /** A command that reads one snapshot. */
  abstract static class SnapshotCommand extends DirectoryCommand {
    @Option(
        names = "--snapshot",
        paramLabel = "N",
        description = "Use snapshot N. Default: the latest.")
    private @Nullable Integer number;

    final Snapshot readSnapshot(BackupDirectory directory) throws IOException {
      return number == null ? directory.readLatestSnapshot() : directory.readSnapshot(number);
    }
  }

  @Command(name = "export", description = "Add a snapshot, copying only the new entries.")
  static final class Export extends DirectoryCommand {
    @Override
    Snapshot runOperation(BackupDirectory directory, Progress progress, StandardStreams streams)
        throws IOException, InterruptedException {
      try (BackupClient client = connect()) {
        return new BackupExport(client, clientOptions::connectAdmin, directory, progress)
            .exportCluster();
      }
    }
  }

  @Command(
      name = "restore",
      description = "Write a snapshot to a new, empty cluster, or continue after a failure.")
  static final class Restore extends SnapshotCommand {
    @Override
    Snapshot runOperation(BackupDirectory directory, Progress progress, StandardStreams streams)
        throws IOException, InterruptedException {
      Snapshot snapshot = readSnapshot(directory);
      try (BackupClient client = connect()) {
        new BackupRestore(client, clientOptions::connectAdmin, directory, progress)
            .restoreSnapshot(snapshot);
      }
      streams.printDiagnostic(
          "reset the cursors of the applications, and then run `gemlog admin confirm-cursor-reset`");
      return snapshot;
    }
  }

  @Command(name = "verify", description = "Check that a snapshot is complete and undamaged.")
  static final class Verify extends SnapshotCommand {
    @Option(
        names = "--compare",
        description =
            "Also compare every log with the cluster. --bootstrap and --directory imply it.")
    private boolean compare;

    @Override
    Snapshot runOperation(BackupDirectory directory, Progress progress, StandardStreams streams)
        throws IOException, InterruptedException {
      Snapshot snapshot = readSnapshot(directory);
      BackupVerification verification = new BackupVerification(directory, snapshot, progress);
      if (compare
          || clientOptions.getDirectory() != null
          || getSpec().commandLine().getParseResult().hasMatchedOption("--bootstrap")) {
        try (BackupClient client = connect()) {
          verification.verifyCluster(client, clientOptions::connectAdmin);
        }
      } else {
        verification.verifyFiles();
      }
      return snapshot;
    }
  }
}
