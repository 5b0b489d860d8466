package io.gemlog.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.backup.BackupDirectory;
import io.gemlog.backup.BackupExport;
import io.gemlog.backup.BackupVerification;
import io.gemlog.backup.Progress;
import io.gemlog.backup.Snapshot;
import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.BackupClient;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Each read ends after one entry, as that of a sealed log may on a busy server. */
final class ShortPageComparisonTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(1, 1);

  @TempDir private Path backup;

  @Test
  void comparisonContinuesAfterAShortPage() throws IOException, InterruptedException {
    try (BackupClient client =
        CLUSTER
            .getCluster()
            .createClientBuilder()
            .timeout(ClusterExtension.TIMEOUT)
            .buildBackupClient()) {
      client.appendBatch("log", List.of(new byte[1], new byte[2], new byte[3])).join();
      BackupDirectory directory = new BackupDirectory(backup);
      Snapshot snapshot =
          new BackupExport(
                  client,
                  () -> CLUSTER.getCluster().connectAdmin(ClusterExtension.TIMEOUT),
                  directory,
                  new Progress())
              .exportCluster();
      Progress progress = new Progress();

      new BackupVerification(directory, snapshot, progress)
          .verifyCluster(
              shortenPages(client),
              () -> CLUSTER.getCluster().connectAdmin(ClusterExtension.TIMEOUT));

      assertThat(progress.toString()).contains("entries=3");
    }
  }

  private static BackupClient shortenPages(BackupClient client) {
    return (BackupClient)
        Proxy.newProxyInstance(
            BackupClient.class.getClassLoader(),
            new Class<?>[] {BackupClient.class},
            (_, method, arguments) ->
                method.getName().equals("peekEntries")
                    ? client.peekEntries(
                        (String) arguments[0],
                        (long) arguments[1],
                        /* maxEntries= */ 1,
                        (int) arguments[3],
                        (boolean) arguments[4])
                    : method.invoke(client, arguments));
  }
}
