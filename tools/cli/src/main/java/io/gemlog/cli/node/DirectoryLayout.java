package io.gemlog.cli.node;

import io.gemlog.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The files of one kind of node, by which it tells its data directory from an unrelated one.
 *
 * @param identityName the file that every formatted directory has
 * @param namePattern matches each file that a formatting or a recovery may have left without it
 */
record DirectoryLayout(String identityName, Pattern namePattern) {
  /** What file systems, volume drivers and desktops create in an otherwise empty directory. */
  private static final Pattern IGNORED_NAME = Pattern.compile("lost\\+found|aquota\\.\\w+|\\..*");

  private static final int MAX_REPORTED_NAMES = 3;

  static DirectoryLayout of(NodeId.Role role) {
    return switch (role) {
      case SERVER ->
          new DirectoryLayout(
              "server-identity",
              Pattern.compile(
                  "(server-identity|arbiter|cluster|view|view-copy|checkpoint|salvages|stop-position|skip-unreadable-pages)(\\.tmp)?|(wal|expect-wal|run|index|properties|partition)-\\d+|damaged-.*"));
      case CONTROLLER -> new DirectoryLayout("raft.log", Pattern.compile("raft\\..*"));
    };
  }

  /** Throws if a start would format {@code directory} although it holds unrelated files. */
  void checkDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)
        || !Files.isReadable(directory)
        || Files.exists(directory.resolve(identityName))) {
      return;
    }
    List<String> unrelatedNames;
    try (Stream<Path> paths = Files.list(directory)) {
      unrelatedNames =
          paths
              .map(path -> path.getFileName().toString())
              .filter(namePattern.asMatchPredicate().or(IGNORED_NAME.asMatchPredicate()).negate())
              .limit(MAX_REPORTED_NAMES)
              .toList();
    }
    if (!unrelatedNames.isEmpty()) {
      throw new IOException(
          "data-directory=%s is not empty and has no %s file: move away %s and any other unrelated files, or choose an empty directory"
              .formatted(directory, identityName, String.join(", ", unrelatedNames)));
    }
  }
}
