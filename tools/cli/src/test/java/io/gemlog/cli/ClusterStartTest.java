package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClusterStartTest {
  @Test
  void startReportsWhyAClusterWithEmptyDisksDoesNotServe(@TempDir Path directory)
      throws IOException {
    try (TemporaryCluster temporary =
        TemporaryCluster.start(directory, ClusterLayout.onFreePorts(1, 1), new LaunchOptions())) {
      LocalCluster cluster = temporary.getCluster();
      cluster.kill();
      for (LocalNode node : cluster.getNodes()) {
        Directories.deleteTree(node.getDataDirectory());
      }

      assertThatThrownBy(() -> cluster.start(ClusterStartTest::cancelIfNotBootstrapped))
          .isInstanceOf(CancellationException.class);
    }
  }

  private static void cancelIfNotBootstrapped(String reason) {
    if (reason.contains("gemlog admin bootstrap")) {
      throw new CancellationException(reason);
    }
  }
}
