package io.gemlog.cli;

import io.gemlog.cluster.ClientOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command on one log. */
abstract class LogCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "LOG", description = "Name of the log.")
  String log = "";

  @Mixin final ClientOptions clientOptions = new ClientOptions();
}
