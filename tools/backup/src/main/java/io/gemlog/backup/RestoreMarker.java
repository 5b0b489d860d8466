package io.gemlog.backup;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.protocol.tenant.QuotaLimits;
import java.io.IOException;
import java.util.stream.Stream;

/**
 * Records in a cluster how far the restore of one snapshot has come. It is the quota of an unused
 * prefix, since a log would leave its name behind. See journal/continuing-a-restore.md.
 */
record RestoreMarker(AdminConnector adminConnector, Snapshot snapshot) {
  /** What a restore is writing. */
  enum Stage {
    NONE,
    LOGS,
    RULES
  }

  Stage readStage() throws IOException {
    try (AdminClient admin = adminConnector.connectAdmin()) {
      QuotaLimits limits = admin.getTenants().getStatus(formatPrefix()).join().limits();
      return Stream.of(Stage.values())
          .filter(stage -> toLimits(stage).equals(limits))
          .findAny()
          .orElse(Stage.NONE);
    }
  }

  void writeStage(Stage stage) throws IOException {
    try (AdminClient admin = adminConnector.connectAdmin()) {
      admin.getTenants().setQuota(formatPrefix(), toLimits(stage)).join();
    }
  }

  private static QuotaLimits toLimits(Stage stage) {
    return switch (stage) {
      case NONE -> QuotaLimits.NONE;
      case LOGS -> new QuotaLimits(1L, null, null);
      case RULES -> new QuotaLimits(2L, null, null);
    };
  }

  private String formatPrefix() {
    byte[] manifest = ByteWriter.encode(snapshot::writeTo);
    return "gemlog-unfinished-restore/%s/%d/%08x/"
        .formatted(
            snapshot.clusterId(),
            snapshot.number(),
            Checksums.computeCrc32c(manifest, 0, manifest.length));
  }
}
