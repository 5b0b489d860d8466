package io.gemlog.cli;

import io.gemlog.cli.admin.AdminCommand;
import io.gemlog.cli.admin.StatusPoller;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.ConflictException;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.admin.AdminException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns an exception into one message on standard error and an exit status. */
public final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
  public static final int EXIT_FAILURE = 1;
  static final int EXIT_CONFLICT = 3;
  static final int EXIT_OUTCOME_UNKNOWN = 4;

  private final StandardStreams streams;

  ErrorReporter(StandardStreams streams) {
    this.streams = streams;
  }

  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    streams.printDiagnostic(describeFailure(exception));
    if (!command.getSubcommands().isEmpty()) {
      command.usage(streams.error());
    } else {
      UnmatchedArgumentException.printSuggestions(exception, streams.error());
      streams.error().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    }
    return ExitCode.USAGE;
  }

  @Override
  public int handleExecutionException(Exception exception, CommandLine command, ParseResult input) {
    Throwable cause = unwrapFailure(exception);
    if (cause instanceof IOException && "Broken pipe".equals(cause.getMessage())) {
      return ExitCode.OK; // The reader of standard output, such as head, has all that it needs.
    }
    streams.printDiagnostic(describeFailure(cause));
    LoggerFactory.getLogger(ErrorReporter.class).debug("the command failed", cause);
    return switch (cause) {
      case ConflictException _ -> EXIT_CONFLICT;
      case OutcomeUnknownException _ -> EXIT_OUTCOME_UNKNOWN;
      case AdminException failure when failure.isOutcomeUnknown() -> EXIT_OUTCOME_UNKNOWN;
      case StatusPoller.LimitException _ when isChange(command) -> EXIT_OUTCOME_UNKNOWN;
      default -> EXIT_FAILURE;
    };
  }

  private static boolean isChange(CommandLine command) {
    return command.getCommand() instanceof AdminCommand.ChangeCommand;
  }

  private static Throwable unwrapFailure(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    Throwable cause = failure.getCause();
    return wrapper && cause != null ? unwrapFailure(cause) : failure;
  }

  private static String describeFailure(Throwable failure) {
    // Without a reason, the message of a FileSystemException is only the path.
    if (failure instanceof FileSystemException fileFailure && fileFailure.getReason() == null) {
      return failure.getMessage()
          + ": "
          + switch (failure) {
            case NoSuchFileException _ -> "no such file or directory";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "a file of that name exists";
            case NotDirectoryException _ -> "not a directory";
            default -> failure.getClass().getSimpleName();
          };
    }
    return failure.getMessage() == null ? failure.toString() : failure.getMessage();
  }
}
