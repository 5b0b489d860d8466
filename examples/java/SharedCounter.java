import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Several writers increment one counter. Conditional appends make sure that no update is lost. */
public final class SharedCounter {
  private static final String LOG = "examples/counter";
  private static final int WRITER_COUNT = 4;
  private static final int INCREMENT_COUNT = 100;

  public static void main(String[] arguments) throws Exception {
    String bootstrap = arguments.length > 0 ? arguments[0] : "127.0.0.1:7400";
    ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT);
    try (GemlogClient client = GemlogClient.builder(bootstrap).build()) {
      var increments =
          IntStream.range(0, INCREMENT_COUNT)
              .mapToObj(index -> Executors.callable(() -> incrementCounter(client)))
              .toList();
      for (var increment : writers.invokeAll(increments)) {
        increment.get();
      }
      System.out.println("counter=" + parseValue(client.readLast(LOG, 1).join()));
    } finally {
      writers.shutdownNow();
    }
  }

  /** A conflict means that another writer succeeded, so the writers together always progress. */
  private static void incrementCounter(GemlogClient client) {
    while (true) {
      LogSlice last = client.readLast(LOG, 1).join();
      byte[] next = Long.toString(parseValue(last) + 1).getBytes(UTF_8);
      try {
        client.appendIf(LOG, last.state().lastEntryNumber(), next).join();
        return;
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof ConflictException)) {
          throw failure;
        }
      }
    }
  }

  private static long parseValue(LogSlice last) {
    return last.entries().isEmpty()
        ? 0
        : Long.parseLong(new String(last.entries().get(0).data(), UTF_8));
  }
}
