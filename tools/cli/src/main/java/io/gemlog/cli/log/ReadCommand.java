package io.gemlog.cli.log;

import io.gemlog.cli.console.EntryPrinter;
import io.gemlog.cli.console.ProgressOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.SubscriberQueue;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints a log page by page, fetching the next page while it prints the current one. */
@Command(description = "Print a log, one entry per line.")
public final class ReadCommand extends LogCommand {
  private static final int PAGE_ENTRIES = 50_000;
  private static final int PAGE_BYTES = 8 << 20;

  @Option(
      names = "--from",
      paramLabel = "N",
      description = "Start at entry number N. Default: the first entry that is not trimmed.")
  private @Nullable Long fromEntryNumber;

  @Option(names = "--last", paramLabel = "N", description = "Skip all but the last N entries.")
  private long lastCount = Long.MAX_VALUE;

  @Option(names = "--before", paramLabel = "N", description = "End before entry number N.")
  private long beforeEntryNumber = Long.MAX_VALUE;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description =
          "Start at the first entry stamped at or after TIME: Unix milliseconds, or as in 2027-01-05T09:00Z.")
  private long sinceMillis = Long.MIN_VALUE;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "End before the first entry stamped at or after TIME.")
  private long untilMillis = Long.MAX_VALUE;

  @Option(names = "--limit", paramLabel = "N", description = "Print at most N entries.")
  private long limit = Long.MAX_VALUE;

  @Option(
      names = {"-f", "--follow"},
      description = "Then print new entries as they commit, until interrupted.")
  private boolean follow;

  @Option(names = "--json", description = "Print each entry as JSON, with number and timestamp.")
  private boolean json;

  @Mixin private final ProgressOption progress = new ProgressOption();

  private final AtomicLong printedCount = new AtomicLong();

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    ReadRange bounds = createBounds();
    try (GemlogClient client =
            clientOptions
                .createClientBuilder()
                .storesEntryNumbers(fromEntryNumber != null || beforeEntryNumber != Long.MAX_VALUE)
                .maxResultBytes(PAGE_BYTES)
                .build();
        EntryPrinter printer = EntryPrinter.create(streams.output(), json)) {
      LogSlice slice;
      try {
        // Without an entry, the read would ask for the position of --since, which may be trimmed.
        slice = client.read(log, bounds, /* maxEntries= */ bounds.hasTimeBound() ? 1 : 0).join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof IncompleteLogException incomplete) {
          printSurviving(client, printer, incomplete.getSurvivingSlice().range());
        }
        throw e;
      }
      LogState state = slice.state();
      EntryRange range = slice.range();
      long firstRequested =
          Math.max(bounds.fromEntryNumber(), range.lastEntryNumber() - lastCount + 1);
      if (fromEntryNumber != null && firstRequested < state.firstEntryNumber()) {
        streams.printDiagnostic(describeTrim(firstRequested, state.firstEntryNumber()));
      }
      long startNumber = Math.max(bounds.fromEntryNumber(), range.firstEntryNumber());
      long entryCount = Math.min(range.getEntryCount(), limit);
      try (var _ =
          progress.startPrinter(
              streams,
              ProgressOption.OUTPUT_DESCRIPTOR,
              () -> "read " + printedCount + " of " + entryCount + " entries")) {
        printRange(client, printer, startNumber, startNumber + entryCount - 1);
        if (entryCount == 0) {
          client.read(log, Long.MAX_VALUE, 1).join(); // Only a read of entries restarts the TTL.
        }
      } catch (CompletionException e) {
        // The subscription has no timeout, and continues after the printed entries.
        if (!(follow
            && e.getCause() instanceof RejectedException rejection
            && rejection.getReason() == RejectedException.Reason.TIMEOUT)) {
          throw e;
        }
      }
      if (follow) {
        var identity = LogIdentity.ofCreatedAfter(state.createdAfter());
        followLog(client, printer, new LogCursor(startNumber + printedCount.get() - 1, identity));
      }
    }
  }

  private ReadRange createBounds() {
    long requestedNumber = fromEntryNumber == null ? 1 : fromEntryNumber;
    checkMinimum("--from", requestedNumber, 1);
    checkMinimum("--before", beforeEntryNumber, 1);
    checkMinimum("--last", lastCount, 0);
    checkMinimum("--limit", limit, 0);
    if (follow && Math.min(Math.min(beforeEntryNumber, untilMillis), limit) != Long.MAX_VALUE) {
      throw createUsageError("--follow excludes --before, --until and --limit");
    }
    return new ReadRange(requestedNumber, beforeEntryNumber, sinceMillis, untilMillis, lastCount);
  }

  private void printRange(GemlogClient client, EntryPrinter printer, long first, long last)
      throws IOException {
    long nextNumber = first;
    CompletableFuture<LogSlice> page = requestPage(client, nextNumber, last);
    while (page != null) {
      LogSlice slice = page.join();
      List<Entry> entries = slice.entries();
      if (entries.isEmpty() || entries.getFirst().number() != nextNumber) {
        long firstEntryNumber = slice.state().firstEntryNumber();
        throw new TrimmedException(describeTrim(nextNumber, firstEntryNumber), firstEntryNumber);
      }
      nextNumber += entries.size();
      page = requestPage(client, nextNumber, last);
      for (Entry entry : entries) {
        printer.printEntry(entry);
      }
      printedCount.addAndGet(entries.size());
    }
  }

  private void printSurviving(GemlogClient client, EntryPrinter printer, EntryRange range)
      throws IOException {
    long nextNumber = range.firstEntryNumber();
    List<Entry> entries;
    do {
      ReadRange rest = ReadRange.ALL.withFrom(nextNumber).withBefore(range.lastEntryNumber() + 1);
      int maxEntries = (int) Math.min(PAGE_ENTRIES, limit - printedCount.get());
      entries =
          IncompleteLogException.acceptSurviving(client.read(log, rest, maxEntries), _ -> {})
              .join()
              .entries();
      for (Entry entry : entries) {
        printer.printEntry(entry);
        nextNumber = entry.number() + 1;
      }
      printedCount.addAndGet(entries.size());
    } while (!entries.isEmpty());
  }

  /** Returns null if the range is empty. */
  private @Nullable CompletableFuture<LogSlice> requestPage(
      GemlogClient client, long first, long last) {
    return first > last
        ? null
        : client.read(log, first, (int) Math.min(PAGE_ENTRIES, last - first + 1));
  }

  private void followLog(GemlogClient client, EntryPrinter printer, LogCursor start)
      throws IOException, InterruptedException {
    SubscriberQueue<Entry> queue = SubscriberQueue.ofEntries();
    client.subscribeAfter(log, start).subscribe(queue);
    while (true) {
      printer.flush();
      for (Entry entry : queue.takeItems()) {
        if (printedCount.get() > 0 || entry.timestampMillis() >= sinceMillis) {
          printer.printEntry(entry);
          printedCount.incrementAndGet();
        }
      }
    }
  }

  private String describeTrim(long entryNumber, long firstEntryNumber) {
    return "entries %d to %d of log=%s are trimmed"
        .formatted(entryNumber, firstEntryNumber - 1, log);
  }
}
