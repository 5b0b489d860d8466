package io.gemlog.cli.node;

import static io.gemlog.cli.DirectoryFiles.listFiles;
import static io.gemlog.cli.DirectoryFiles.readContents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.DirectoryFiles;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every version must open the data directories in {@code src/test/resources/formats}. Never replace
 * a released archive: raise the format version, and add one with {@code -DformatArchive=NAME.zip}.
 */
class DiskFormatTest {
  private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/formats");
  private static final List<String> PREFIXES = List.of("in-run/", "in-wal/");
  private static final LogProperties PROPERTIES = LogProperties.of(Map.of("owner", "Zoë"));
  private static final int FUTURE_VERSION = 1000;
  private static final int FRAME_HEADER_BYTES = 12;

  @TempDir private Path directory;

  static List<Path> listArchives() throws IOException {
    return listFiles(ARCHIVE_DIRECTORY);
  }

  @AfterEach
  void killNodes() throws IOException {
    LocalCluster.open(directory).kill();
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void opensArchivedDataDirectories(Path archive) throws IOException {
    LocalCluster cluster = extractCluster(archive);
    cluster.start();
    try (GemlogClient client = connect(cluster)) {
      PREFIXES.forEach(prefix -> checkLogs(client, prefix));
    }
  }

  @Test
  void serverRefusesNewerFormat() throws IOException {
    LocalNode server = extractCluster(listArchives().getLast()).getServer(1);
    Path file = server.getDataDirectory().resolve("server-identity");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.limit() - Integer.BYTES;
    bytes.putInt(0, FUTURE_VERSION).putInt(length, computeChecksum(bytes.slice(0, length)));
    Files.write(file, bytes.array());

    assertRefusesWithoutChange(server);
  }

  @Test
  void controllerRefusesNewerFormat() throws IOException {
    LocalNode controller =
        extractCluster(listArchives().getLast()).getNodes(NodeId.Role.CONTROLLER).getFirst();
    Path file = controller.getDataDirectory().resolve("raft.log");
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    int length = bytes.getInt(0);
    bytes.putInt(FRAME_HEADER_BYTES, Integer.reverseBytes(FUTURE_VERSION));
    int checksum = computeChecksum(bytes.slice(FRAME_HEADER_BYTES, length));
    ByteBuffer header = ByteBuffer.allocate(16).putLong(0).putInt(length).putInt(checksum).flip();
    Files.write(file, bytes.putInt(4, checksum).putInt(8, computeChecksum(header)).array());

    assertRefusesWithoutChange(controller);
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void dumpPrintsEntriesWithoutChange(Path archive) throws IOException {
    LocalCluster cluster = extractCluster(archive);

    assertThat(dumpWithoutChange(cluster, "in-run/doc").assertSuccess()).contains("in-run/doc");
    assertThat(dumpWithoutChange(cluster, "in-wal/doc").assertSuccess()).contains("in-wal/doc");
  }

  @Test
  void dumpReportsDamageWithoutChange() throws IOException {
    LocalCluster cluster = extractCluster(listArchives().getLast());
    Path file = cluster.getServer(1).getDataDirectory().resolve("checkpoint");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);

    dumpWithoutChange(cluster, "in-run/doc").assertFailure(1, "is damaged");
  }

  private static CommandResult dumpWithoutChange(LocalCluster cluster, String log)
      throws IOException {
    LocalNode server = cluster.getServer(1);
    Map<Path, String> expectedContents = readContents(server.getDataDirectory());
    CommandResult result =
        CommandResult.runCommand(
            "dump",
            String.valueOf(LogName.of(log).getRangeIndex(cluster.getLayout().shardCount())),
            "--data-directory=" + server.getDataDirectory(),
            "--cluster-id=" + cluster.getClusterId(),
            "--id=1",
            "--address=" + server.getAddress(),
            "--controllers=" + server.getAddress());
    assertThat(readContents(server.getDataDirectory()).equals(expectedContents))
        .as("the directory is unchanged")
        .isTrue();
    return result;
  }

  /** A restart moves the first logs to a run, and a crash leaves the others in the WAL. */
  @Test
  @EnabledIfSystemProperty(named = "formatArchive", matches = ".+")
  void createArchive() throws IOException {
    ClusterLayout layout = ClusterLayout.onFreePorts(1, 1).withShardCount(4);
    LocalCluster cluster = LocalCluster.create(directory, layout, new LaunchOptions());
    for (String prefix : PREFIXES) {
      cluster.start();
      try (GemlogClient client = connect(cluster)) {
        writeLogs(client, prefix);
      }
      cluster.kill();
    }
    for (LocalNode node : cluster.getNodes()) {
      Files.delete(node.getLogFile());
      Files.delete(node.getLogFile().resolveSibling("pid"));
    }
    Path archive = ARCHIVE_DIRECTORY.resolve(System.getProperty("formatArchive"));
    DirectoryFiles.createArchive(directory, archive);
  }

  private static void writeLogs(GemlogClient client, String prefix) {
    List<byte[]> batch = Stream.of("one", "", "three").map(text -> text.getBytes(UTF_8)).toList();
    client.append(prefix + "doc", "first".getBytes(UTF_8)).join();
    client.appendBatchIf(prefix + "doc", WriteCondition.NONE, batch, PROPERTIES).join();
    client.appendBatch(prefix + "trimmed", batch).join();
    client.trim(prefix + "trimmed", 3).join();
    client.appendBatch(prefix + "deleted", batch).join();
    client.delete(prefix + "deleted").join();
  }

  private static void checkLogs(GemlogClient client, String prefix) {
    assertThat(client.list(prefix).join()).containsExactly(prefix + "doc", prefix + "trimmed");
    assertThat(readEntries(client, prefix + "doc"))
        .containsExactly("1=first", "2=one", "3=", "4=three");
    assertThat(client.getState(prefix + "doc").join())
        .isEqualTo(new LogState(true, 1, 4, PROPERTIES));
    assertThat(readEntries(client, prefix + "trimmed")).containsExactly("3=three");
    assertThat(client.append(prefix + "deleted", new byte[0]).join().lastEntryNumber())
        .isEqualTo(4);
  }

  private static List<String> readEntries(GemlogClient client, String log) {
    return client.read(log, 1, 100).join().entries().stream()
        .map(entry -> entry.number() + "=" + new String(entry.data(), UTF_8))
        .toList();
  }

  private void assertRefusesWithoutChange(LocalNode node) throws IOException {
    Map<Path, String> expectedContents = readContents(node.getDataDirectory());
    assertThatThrownBy(() -> LocalCluster.open(directory).startNode(node.getId()))
        .hasMessageMatching("(?is).*data directory has format-?version=" + FUTURE_VERSION + ".*");
    assertThat(readContents(node.getDataDirectory())).isEqualTo(expectedContents);
  }

  private LocalCluster extractCluster(Path archive) throws IOException {
    DirectoryFiles.extractArchive(archive, directory);
    // The last value of a repeated key applies.
    Files.writeString(
        directory.resolve("cluster.properties"),
        "base-port=" + ClusterLayout.onFreePorts(1, 1).basePort() + "\n",
        StandardOpenOption.APPEND);
    return LocalCluster.open(directory);
  }

  private static GemlogClient connect(LocalCluster cluster) throws IOException {
    return cluster.createClientBuilder().timeout(ClusterExtension.TIMEOUT).build();
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
