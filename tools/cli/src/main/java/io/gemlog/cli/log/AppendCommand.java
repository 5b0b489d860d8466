package io.gemlog.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.cli.console.LineReader;
import io.gemlog.cli.console.ProgressOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Appends standard input as a sequence of atomic batches. The next batch fills while the previous
 * one commits, and is sent only after that one has succeeded. So whatever fails, the log holds a
 * prefix of the input.
 */
@Command(
    description = "Append DATA, or each line of standard input, and print the last entry number.")
public final class AppendCommand extends LogCommand {
  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "DATA",
      description = "One entry, stored as UTF-8. Put -- in front if it starts with a hyphen.")
  private @Nullable String data;

  @Mixin private final ConditionOption ifLast = new ConditionOption();

  @Option(names = "--keep-cr", description = "Keep the carriage return of a CRLF line ending.")
  private boolean keepCarriageReturn;

  @Mixin private final ProgressOption progress = new ProgressOption();

  private final AtomicLong appendedLineCount = new AtomicLong();
  private long lastEntryNumber;

  @Mixin private final WriterEpochOption writerEpoch = new WriterEpochOption();

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    var _ = LogName.of(log); // Refuses a bad name before any wait for input.
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(ifLast.isPresent()).build()) {
      if (data == null) {
        appendLines(writerEpoch.applyTo(client), streams);
      } else {
        appendBatch(writerEpoch.applyTo(client), List.of(data.getBytes(UTF_8)));
      }
      streams.printLine(appendedLineCount.get() > 0 ? lastEntryNumber : checkCondition(client));
    }
  }

  private void appendLines(GemlogClient client, StandardStreams streams)
      throws IOException, InterruptedException {
    LineBatcher batcher = LineBatcher.start(new LineReader(streams.input(), keepCarriageReturn));
    List<byte[]> batch = List.of();
    try (var _ =
        progress.startPrinter(
            streams,
            ProgressOption.INPUT_DESCRIPTOR,
            () -> "appended " + appendedLineCount + " lines")) {
      for (batch = batcher.takeBatch(); !batch.isEmpty(); batch = batcher.takeBatch()) {
        appendBatch(client, batch);
      }
    } catch (IOException | CompletionException e) {
      if (appendedLineCount.get() > 0) {
        streams.printDiagnostic(
            "appended input lines 1 to %d; lastEntryNumber=%d"
                .formatted(appendedLineCount.get(), lastEntryNumber));
      }
      if (e.getCause() instanceof OutcomeUnknownException) {
        streams.printDiagnostic(
            "input lines %d to %d are either all appended or all absent; no later line was sent"
                .formatted(appendedLineCount.get() + 1, appendedLineCount.get() + batch.size()));
      }
      throw e;
    }
  }

  private void appendBatch(GemlogClient client, List<byte[]> batch) {
    WriteCondition condition =
        ifLast.isPresent() && appendedLineCount.get() > 0
            ? WriteCondition.ofLastEntryNumber(lastEntryNumber)
            : ifLast.getCondition();
    lastEntryNumber =
        client.appendBatchIf(log, condition, batch, LogProperties.EMPTY).join().lastEntryNumber();
    appendedLineCount.addAndGet(batch.size());
  }

  /** Returns the last entry number for an empty input, which must not create the log. */
  private long checkCondition(GemlogClient client) {
    LogState state = client.getState(log).join();
    if (!ifLast.getCondition().isSatisfiedBy(state)) {
      throw new ConflictException(
          "expectedLastEntryNumber=%d does not match lastEntryNumber=%d for log=%s"
              .formatted(
                  ifLast.getCondition().expectedLastEntryNumber(), state.lastEntryNumber(), log),
          state.lastEntryNumber());
    }
    return state.lastEntryNumber();
  }
}
