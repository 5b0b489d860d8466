package io.gemlog.cli;

import io.gemlog.cli.admin.StatusPoller;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that either succeeds or throws; {@link ErrorReporter} chooses the exit status. */
public abstract class Subcommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  protected abstract void run(StandardStreams streams) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    StandardStreams streams = ((GemlogCommand) spec.root().userObject()).getStreams();
    try {
      run(streams);
    } finally {
      streams.output().flush();
    }
    return ExitCode.OK;
  }

  public final CommandSpec getSpec() {
    return spec;
  }

  public final ParameterException createUsageError(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  /** Throws a usage error if {@code value} is below {@code minimum}. */
  public final void checkMinimum(String parameter, long value, long minimum) {
    if (value < minimum) {
      throw createUsageError("%s=%d is less than %d".formatted(parameter, value, minimum));
    }
  }

  /** Returns the limit of a long wait: {@code --timeout} if it is given, or else an hour. */
  public final Duration getWaitLimit(ClientOptions clientOptions) {
    return getSpec().commandLine().getParseResult().hasMatchedOption("--timeout")
        ? clientOptions.getTimeout()
        : Duration.ofSeconds(StatusPoller.DEFAULT_LIMIT_SECONDS);
  }
}
