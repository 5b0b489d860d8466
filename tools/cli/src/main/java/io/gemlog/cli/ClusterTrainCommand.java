package io.gemlog.cli;

import io.gemlog.bench.training.TrainingRun;
import io.gemlog.cli.console.StandardStreams;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "train",
    description = {
      "Create the JVM's ahead-of-time caches, which shorten warm-up and failover.",
      "It records a temporary cluster for about a minute. Repeat it after upgrading Gemlog or Java."
    })
final class ClusterTrainCommand extends Subcommand {
  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description = "Where the temporary cluster keeps its data. Default: java.io.tmpdir.")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    TrainingRun.createCaches(temporaryDirectory, streams::printDiagnostic);
  }
}
