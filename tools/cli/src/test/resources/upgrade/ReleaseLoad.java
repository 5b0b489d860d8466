import io.gemlog.check.checker.HistoryChecker;
import io.gemlog.check.history.History;
import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Runs the checked workload of release 0.2.0, on its class path, until standard input ends. The
 * argument lists the servers. The probes have a timeout of 1 s, so some of them end in an outage.
 * It has no HTTP users, since those of that release cannot parse the suffix of an offset.
 */
public final class ReleaseLoad {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int WARM_UP_ROUNDS = 50;

  public static void main(String[] arguments) throws Exception {
    List<Address> servers = Address.parseList(arguments[0]);
    try (Workload workload = new Workload(GemlogClient.builder(servers), List.of(), 1)) {
      workload.startUsers(8);
      for (int round = 0; round < WARM_UP_ROUNDS; round++) {
        probeLogs(workload);
      }
      System.out.println("started");
      CompletableFuture<String> input = CompletableFuture.supplyAsync(IO::readln);
      while (!input.isDone()) {
        probeLogs(workload);
      }

      long endNanos = workload.getRecorder().getTimeNanos();
      probeLogs(workload);
      History history = workload.finishHistory(List.of());
      List<Object> violations = new ArrayList<>(HistoryChecker.findViolations(history, /* minReplicas= */ 1));
      long outageNanos = 0;
      for (String log : workload.getLogs()) {
        long[] times = getAcknowledgmentNanos(history, log);
        for (int index = 1; index < times.length; index++) {
          outageNanos = Math.max(outageNanos, times[index] - times[index - 1]);
        }
        if (times[times.length - 1] < endNanos) {
          violations.add("log=" + log + " is not writable");
        }
      }
      System.out.printf(
          "client=java operationCount=%d unknownCount=%d outageMillis=%d violations=%s%n",
          history.operations().size(),
          history.operations().stream()
              .filter(operation -> operation.outcome() instanceof Outcome.Unknown)
              .count(),
          TimeUnit.NANOSECONDS.toMillis(outageNanos),
          violations);
    }
  }

  private static void probeLogs(Workload workload) throws InterruptedException {
    workload.probeLogs(workload.getLogs(), TIMEOUT);
    Thread.sleep(20);
  }

  private static long[] getAcknowledgmentNanos(History history, String log) {
    return history.operations().stream()
        .filter(operation -> operation.log().equals(log))
        .filter(operation -> operation.outcome() instanceof Outcome.Acknowledged)
        .mapToLong(Operation::endNanos)
        .sorted()
        .toArray();
  }
}
