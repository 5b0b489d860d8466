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
import java.util.concurrent.TimeUnit;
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
  /** After a signal, the outcome of the sent batch is awaited for this long. */
  private static final long SHUTDOWN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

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

  /** Guards {@link #lastEntryNumber} and the following fields against the shutdown hook. */
  private final Object lock = new Object();

  /** The size of the sent batch whose outcome is not known, or 0. */
  private int unknownLineCount;

  private boolean stopped;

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
    Thread shutdownHook = new Thread(() -> stopAppends(streams));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (var _ =
        progress.startPrinter(
            streams,
            ProgressOption.INPUT_DESCRIPTOR,
            () -> "appended " + appendedLineCount + " lines")) {
      for (var batch = batcher.takeBatch(); !batch.isEmpty(); batch = batcher.takeBatch()) {
        appendBatch(client, batch);
      }
    } catch (IOException | CompletionException e) {
      reportPrefix(streams);
      throw e;
    } finally {
      try {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      } catch (IllegalStateException _) {
        shutdownHook.join();
      }
    }
  }

  /** Runs after a signal: prevents further batches, and reports the prefix. */
  private void stopAppends(StandardStreams streams) {
    synchronized (lock) {
      stopped = true;
      long deadlineNanos = System.nanoTime() + SHUTDOWN_TIMEOUT_NANOS;
      try {
        while (unknownLineCount > 0 && deadlineNanos - System.nanoTime() > 0) {
          TimeUnit.NANOSECONDS.timedWait(lock, deadlineNanos - System.nanoTime());
        }
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      }
      if (appendedLineCount.get() + unknownLineCount == 0) {
        streams.printDiagnostic("appended no input line");
      }
      reportPrefix(streams);
    }
  }

  private void reportPrefix(StandardStreams streams) {
    synchronized (lock) {
      long count = appendedLineCount.get();
      if (count > 0) {
        streams.printDiagnostic(
            "appended input lines 1 to %d; lastEntryNumber=%d".formatted(count, lastEntryNumber));
      }
      if (unknownLineCount > 0) {
        streams.printDiagnostic(
            "input lines %d to %d are either all appended or all absent; no later line was sent"
                .formatted(count + 1, count + unknownLineCount));
      }
    }
  }

  private void appendBatch(GemlogClient client, List<byte[]> batch) throws InterruptedException {
    WriteCondition condition =
        ifLast.isPresent() && appendedLineCount.get() > 0
            ? WriteCondition.ofLastEntryNumber(lastEntryNumber)
            : ifLast.getCondition();
    synchronized (lock) {
      while (stopped) {
        lock.wait(); // The JVM halts after the shutdown hook.
      }
      unknownLineCount = batch.size();
    }
    try {
      long last =
          client.appendBatchIf(log, condition, batch, LogProperties.EMPTY).join().lastEntryNumber();
      recordOutcome(batch.size(), last);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof OutcomeUnknownException)) {
        recordOutcome(0, lastEntryNumber);
      }
      throw e;
    }
  }

  private void recordOutcome(int lineCount, long last) {
    synchronized (lock) {
      lastEntryNumber = last;
      appendedLineCount.addAndGet(lineCount);
      unknownLineCount = 0;
      lock.notifyAll();
    }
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
