package io.gemlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.storage.StorageFixture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Incarnation 1 has synced one entry to a new disk. */
class WalMarkerTest {
  private static final LogName NAME = LogName.of("doc/1");

  private final StorageFixture fixture = new StorageFixture();

  @BeforeEach
  void writeFirstIncarnation() {
    writeIncarnation(1);
  }

  @Test
  void crashesLeaveEveryIncarnationComplete() {
    restartAfterCrash();
    restartAfterCrash();
    writeIncarnation(2);

    assertThat(restartAfterCrash().damaged()).isFalse();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(1);
  }

  @Test
  void crashAtAnyStepOfAStartKeepsTheProof() {
    for (int operationCount = 0; operationCount < 40; operationCount++) {
      fixture.machine.crash();
      fixture.disk.injectAfterOperations(operationCount, fixture.machine::crash);
      fixture.start();
      fixture.disk.cancelFaults();
    }
    restartAfterCrash();

    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(1);
  }

  @Test
  void incarnationBeforeARebootStaysUnprovenAfterLaterRestarts() {
    fixture.restartAfterPowerLoss();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(2);

    restartAfterCrash();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(2);

    writeIncarnation(2);
    restartAfterCrash();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(2);
  }

  @Test
  void cleanShutdownProvesItsIncarnationAcrossAReboot() {
    fixture.stop();
    fixture.restartAfterPowerLoss();
    writeIncarnation(2);
    restartAfterCrash();

    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(1);
  }

  @Test
  void rollbackOfOneBatchWithoutARebootIsDamage() {
    Snapshot oldDisk = fixture.disk.takeSnapshot();
    fixture.appendEntries(0, NAME, 1);
    fixture.machine.crash();
    fixture.disk.restoreSnapshot(oldDisk);

    assertThat(restartAfterCrash().damaged()).isTrue();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(2);
  }

  @Test
  void markerOfAnotherDiskNeitherProvesNorRefutesThisOne() {
    Snapshot firstDisk = fixture.disk.takeSnapshot();
    fixture.machine.crash();
    fixture.disk.wipe();
    restartAfterCrash();
    writeIncarnation(2);
    fixture.appendEntries(0, NAME, 20);
    fixture.machine.crash();
    fixture.disk.restoreSnapshot(firstDisk);

    assertThat(restartAfterCrash().damaged()).isFalse();
    assertThat(fixture.storage.getFirstCompleteIncarnation()).isEqualTo(2);
  }

  private void writeIncarnation(long incarnation) {
    fixture.storage.writeIncarnation(incarnation);
    fixture.appendEntries(0, NAME, 1);
  }

  private DiskState restartAfterCrash() {
    fixture.machine.crash();
    fixture.start();
    return fixture.storage.getRecoveredState();
  }
}
