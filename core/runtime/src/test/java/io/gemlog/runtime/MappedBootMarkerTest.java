package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class MappedBootMarkerTest {
  @TempDir(factory = SharedMemoryFactory.class)
  private Path tmpfsDirectory;

  @TempDir private Path dataDirectory;

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(MappedBootMarker.SHARED_MEMORY_DIRECTORY, "gemlog-test");
    }
  }

  @Test
  void valuesReachOnlyTheNextProcessOfTheSameDirectory(@TempDir Path otherDirectory) {
    openMarker().setValue(2, -7);

    assertThat(MappedBootMarker.open(tmpfsDirectory, otherDirectory).getValue(2)).isZero();
    assertThat(openMarker().getValue(0)).isZero();
    assertThat(openMarker().getValue(2)).isEqualTo(-7);
  }

  @Test
  void earlierProcessCannotChangeTheValuesOfALaterOne() {
    BootMarker earlier = openMarker();
    openMarker().setValue(0, 2);
    earlier.setValue(0, 1);

    assertThat(openMarker().getValue(0)).isEqualTo(2);
  }

  @Test
  void markerOfADeletedDirectoryIsDeleted() throws IOException {
    Path deletedDirectory = Files.createDirectory(dataDirectory.resolve("deleted"));
    MappedBootMarker.open(tmpfsDirectory, deletedDirectory);
    openMarker();
    assertThat(listFiles(getMarkerDirectory())).hasSize(2);

    Files.delete(deletedDirectory);
    openMarker();
    assertThat(listFiles(getMarkerDirectory())).hasSize(1);
  }

  @Test
  void directoryThatOtherUsersCanWriteIsIgnored() throws IOException {
    openMarker().setValue(0, 1);
    Files.setPosixFilePermissions(
        getMarkerDirectory(), PosixFilePermissions.fromString("rwxrwxrwx"));

    assertThat(openMarker().getValue(0)).isZero();
  }

  @Test
  void symbolicLinkIsNotFollowed() throws IOException {
    openMarker().setValue(0, 1);
    Path link = getMarkerDirectory();
    Files.createSymbolicLink(link, Files.move(link, tmpfsDirectory.resolve("target")));

    assertThat(openMarker().getValue(0)).isZero();
  }

  @Test
  void missingTmpfsLeavesAMarkerThatEndsWithTheProcess() {
    Path missing = tmpfsDirectory.resolve("missing");
    BootMarker marker = MappedBootMarker.open(missing, dataDirectory);
    marker.setValue(0, 1);

    assertThat(marker.getValue(0)).isEqualTo(1);
    assertThat(MappedBootMarker.open(missing, dataDirectory).getValue(0)).isZero();
  }

  @Test
  void fileSystemThatSurvivesARebootIsNotUsed(@TempDir Path diskDirectory) throws IOException {
    assumeFalse(Files.getFileStore(diskDirectory).type().equals("tmpfs"));
    MappedBootMarker.open(diskDirectory, dataDirectory);

    assertThat(diskDirectory).isEmptyDirectory();
  }

  private BootMarker openMarker() {
    return MappedBootMarker.open(tmpfsDirectory, dataDirectory);
  }

  private Path getMarkerDirectory() throws IOException {
    return listFiles(tmpfsDirectory).get(0);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.toList();
    }
  }
}
