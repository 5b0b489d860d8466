package io.gemlog.controller.level1;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.controller.state.Command;
import io.gemlog.controller.state.ConfigurationLog;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.ControlMessage.Register;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 1 has replaced its first disk under release 0.1.0. */
final class ReplacedDiskTest {
  private static final long FIRST_DISK_ID = 7;

  private final byte[] initialSnapshot = FrozenEntries.createInitialSnapshot(1, 1);
  private final List<byte[]> entries =
      List.of(encodeRegistration(0, FIRST_DISK_ID), encodeRegistration(1, 8));
  private final ConfigurationLog log = new ConfigurationLog(() -> {});

  ReplacedDiskTest() {
    log.restoreSnapshot(initialSnapshot);
    entries.forEach(log::applyEntry);
  }

  @Test
  void diskIsKnownAfterASnapshotAndTheMigration() {
    log.restoreSnapshot(log.encodeSnapshot());
    assertThat(isForeignDisk(FIRST_DISK_ID)).isFalse();

    Command migration = new Command.Migrate(ClusterMetadata.ofMigratedCluster(new Random(1)));
    log.applyEntry(log.prepareEntry(0, List.of(migration)).bytes());
    log.restoreSnapshot(log.encodeSnapshot());

    assertThat(isForeignDisk(FIRST_DISK_ID)).isFalse();
    assertThat(isForeignDisk(9)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a controller of release 0.1.0 writes only the state",
      withExceptions = AssertionError.class)
  void diskIsKnownAfterASnapshotOfThatRelease() {
    FrozenStateMachine release = new FrozenStateMachine(initialSnapshot);
    entries.forEach(release::applyEntry);

    log.restoreSnapshot(release.encodeSnapshot());

    assertThat(isForeignDisk(FIRST_DISK_ID)).isFalse();
  }

  private boolean isForeignDisk(long diskId) {
    ServerLocation location = new ServerLocation(new Address("server", 1), "", "");
    return log.isForeignDisk(
        new Register(1, 2, 2, location, new DiskState(diskId, 1, 0, false, false), 0));
  }

  private static byte[] encodeRegistration(long previousIncarnation, long diskId) {
    var disk = new FrozenRequests.DiskState(diskId, 0, 0, false, false);
    return ByteWriter.encode(
        entry ->
            FrozenEntries.writeRegistration(
                new Member(1, previousIncarnation), previousIncarnation, disk, entry.writeLong(0)));
  }
}
