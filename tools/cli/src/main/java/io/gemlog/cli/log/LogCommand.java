package io.gemlog.cli.log;

import io.gemlog.cli.Subcommand;
import io.gemlog.cluster.ClientOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A command on one log. */
public abstract class LogCommand extends Subcommand {
  @Parameters(index = "0", paramLabel = "LOG", description = "Name of the log.")
  public String log = "";

  @Mixin public final ClientOptions clientOptions = new ClientOptions();
}
