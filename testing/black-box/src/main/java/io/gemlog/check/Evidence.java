package io.gemlog.check;

import static java.util.stream.Collectors.toSet;

import io.gemlog.check.checker.Violation;
import io.gemlog.check.history.History;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Saves what is necessary to debug a failed run. */
final class Evidence {
  private Evidence() {}

  /** Copies the output of the nodes to {@code directory}. */
  static void saveNodeLogs(Path directory, List<LocalNode> nodes) throws IOException {
    for (LocalNode node : nodes) {
      Files.copy(node.getLogFile(), directory.resolve(node + ".log"));
    }
  }

  /** Writes the violations, the faults and the operations of the logs concerned. */
  static void saveHistory(Path directory, Report report) throws IOException {
    History history = report.history();
    Set<String> logs = report.violations().stream().map(Violation::subject).collect(toSet());
    writeLines(directory.resolve("violations.txt"), report.violations().stream());
    writeLines(
        directory.resolve("faults.txt"),
        Stream.concat(Stream.of("startTime=" + report.startTime()), history.faults().stream()));
    writeLines(
        directory.resolve("operations.txt"),
        history.operations().stream().filter(operation -> logs.contains(operation.log())));
  }

  private static void writeLines(Path file, Stream<?> values) throws IOException {
    Files.write(file, values.map(Object::toString).toList());
  }
}
