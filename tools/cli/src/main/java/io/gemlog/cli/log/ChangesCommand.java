package io.gemlog.cli.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.fasterxml.jackson.core.JsonGenerator;
import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.SubscriberQueue;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.runtime.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description =
        "Print the logs that have changed: each name, a tab, and its last entry number or"
            + " \"deleted\".")
public final class ChangesCommand extends Subcommand {
  private static final int CHANGE_BYTES = 128;

  @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start so.")
  private String prefix = "";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description = "Continue from the cursor in FILE if it exists, and update it after each page.")
  private @Nullable Path cursorFile;

  @Option(names = "--now", description = "Without a cursor, skip the existing logs.")
  private boolean skipsExisting;

  @Option(
      names = "--partition",
      paramLabel = "I/N",
      description = "Only part I, counted from 0, of N parts of the logs.")
  private String partition = "0/1";

  @Option(
      names = {"-f", "--follow"},
      description = "Then print new changes as they commit, until interrupted.")
  private boolean follow;

  @Option(names = "--json", description = "Print each change as JSON.")
  private boolean json;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  protected void run(StandardStreams streams) throws IOException, InterruptedException {
    FeedRequest request = createRequest();
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(false).build()) {
      for (boolean upToDate = false; !upToDate; ) {
        FeedPage page = client.readChanges(request).join();
        printPage(streams, page);
        request = request.withCursor(page.cursor());
        upToDate = page.upToDate();
      }
      if (follow) {
        followFeed(streams, client, request);
      }
    }
  }

  private FeedRequest createRequest() throws IOException {
    String start = skipsExisting ? FeedRequest.NOW : FeedRequest.START;
    String cursor =
        cursorFile != null && Files.exists(cursorFile)
            ? TextFiles.readStrippedText(cursorFile)
            : "";
    try {
      FeedRequest request = FeedRequest.ofPrefix(prefix).withPartition(partition);
      request.validate();
      return request.withCursor(cursor.isEmpty() ? start : cursor);
    } catch (IllegalArgumentException invalid) {
      throw createUsageError(String.valueOf(invalid.getMessage()));
    }
  }

  private void followFeed(StandardStreams streams, GemlogClient client, FeedRequest request)
      throws IOException, InterruptedException {
    var queue = new SubscriberQueue<FeedPage>(page -> CHANGE_BYTES * page.changes().size());
    client.subscribeToChanges(request).subscribe(queue);
    while (true) {
      for (FeedPage page : queue.takeItems()) {
        printPage(streams, page);
      }
    }
  }

  /** The cursor is stored after its changes have left the process, so none is skipped. */
  private void printPage(StandardStreams streams, FeedPage page) throws IOException {
    JsonGenerator generator = Json.createGenerator(streams.output());
    for (ChangedLog change : page.changes()) {
      if (json) {
        generator.writeStartObject();
        generator.writeStringField("log", change.log());
        generator.writeNumberField("firstEntryNumber", change.firstEntryNumber());
        generator.writeNumberField("lastEntryNumber", change.lastEntryNumber());
        generator.writeNumberField("createdAfter", change.createdAfter());
        generator.writeBooleanField("deleted", change.deleted());
        generator.writeEndObject();
        generator.writeRaw('\n');
      } else {
        streams.printLine(
            change.log() + "\t" + (change.deleted() ? "deleted" : change.lastEntryNumber()));
      }
    }
    generator.flush();
    if (cursorFile != null) {
      Path next = cursorFile.resolveSibling(cursorFile.getFileName() + ".next");
      Files.writeString(next, page.cursor() + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
      Files.move(next, cursorFile, ATOMIC_MOVE);
    }
  }
}
