package io.gemlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterMetadata;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.message.AdminMessage.Bootstrap;
import io.gemlog.protocol.message.ControlMessage.Register;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 1 has replaced its first disk at feature level 1. */
final class Level1DiskHistoryTest {
  private static final Register RETURNING =
      createRequest(2, /* diskId= */ 7, /* diskIncarnation= */ 1);

  private final ConfigurationLog log = new ConfigurationLog(() -> {});

  Level1DiskHistoryTest() {
    log.restoreSnapshot(
        ByteWriter.encode(
            ClusterState.createInitial(new Bootstrap(1, 1), ClusterMetadata.LEVEL_1, List.of())
                ::writeTo));
    for (Register request : List.of(createRequest(0, 7, 0), createRequest(1, 8, 0))) {
      log.applyEntry(log.prepareEntry(0, List.of(new Command.Request(request))).bytes());
    }
  }

  @Test
  void replacedDiskIsKnownAfterASnapshot() {
    log.restoreSnapshot(log.encodeSnapshot());

    assertThat(log.isForeignDisk(RETURNING)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a controller of version 1 writes only the state",
      withExceptions = AssertionError.class)
  void replacedDiskIsKnownAfterASnapshotOfVersion1() {
    log.restoreSnapshot(ByteWriter.encode(log.getState()::writeTo));

    assertThat(log.isForeignDisk(RETURNING)).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a leader of version 1 submits every registration",
      withExceptions = AssertionError.class)
  void rulesOfVersion1RefuseADiskOfAnotherBootstrap() {
    Register foreign = createRequest(2, /* diskId= */ 9, /* diskIncarnation= */ 1);

    log.applyEntry(log.prepareEntry(0, List.of(new Command.Request(foreign))).bytes());

    assertThat(log.getState().getView().getServer(1).incarnation()).isEqualTo(2);
  }

  private static Register createRequest(
      long expectedIncarnation, long diskId, long diskIncarnation) {
    return new Register(
        1,
        expectedIncarnation,
        /* processId= */ expectedIncarnation,
        new ServerLocation(new Address("host", 1), "", ""),
        new DiskState(diskId, diskIncarnation, 0, false, false));
  }
}
