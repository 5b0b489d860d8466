package io.gemlog.cli.log;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteListingException;
import io.gemlog.client.LogPage;
import io.gemlog.cluster.ClientOptions;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(description = "Print the names of the logs, sorted.")
public final class ListCommand extends Subcommand {
  private static final int PAGE_NAMES = 100_000;

  @Parameters(arity = "0..1", paramLabel = "PREFIX", description = "Only names that start so.")
  private String prefix = "";

  @Option(names = "--after", paramLabel = "NAME", description = "Only names that follow this one.")
  private String after = "";

  @Option(names = "--limit", paramLabel = "N", description = "Print at most this many names.")
  private @Nullable Long limit;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  protected void run(StandardStreams streams) throws IOException {
    long remainingCount = limit == null ? Long.MAX_VALUE : limit;
    checkMinimum("--limit", remainingCount, 1);
    AtomicReference<@Nullable IncompleteListingException> incomplete = new AtomicReference<>();
    try (GemlogClient client =
        clientOptions.createClientBuilder().storesEntryNumbers(false).build()) {
      for (String afterName = after; remainingCount > 0; ) {
        int maxNames = (int) Math.min(remainingCount, PAGE_NAMES);
        LogPage page =
            IncompleteListingException.acceptSurviving(
                    client.listPage(prefix, afterName, maxNames), incomplete::set)
                .join();
        for (String name : page.names()) {
          streams.printLine(name);
        }
        if (page.last()) {
          break;
        }
        afterName = page.getLastName();
        remainingCount -= page.names().size();
      }
    }
    IncompleteListingException failure = incomplete.get();
    if (failure != null) {
      throw new CompletionException(failure);
    }
  }
}
