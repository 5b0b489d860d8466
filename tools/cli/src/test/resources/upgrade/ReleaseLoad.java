import io.gemlog.check.checker.HistoryChecker;
import io.gemlog.check.history.History;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Address;
import java.time.Duration;
import java.util.List;

/**
 * Runs the checked workload of the previous release, on its class path, until standard input ends.
 * The argument lists the servers.
 */
public final class ReleaseLoad {
  public static void main(String[] arguments) throws Exception {
    List<Address> servers = Address.parseList(arguments[0]);
    try (Workload workload = new Workload(GemlogClient.builder(servers), servers, 1)) {
      workload.startUsers(8);
      workload.probeLogs(workload.getLogs(), Duration.ofMinutes(1));
      System.out.println("started");
      System.in.readAllBytes();

      long endNanos = workload.getRecorder().getTimeNanos();
      workload.probeLogs(workload.getLogs(), Duration.ofMinutes(1));
      History history = workload.finishHistory(List.of());
      List<String> writableLogs =
          history.operations().stream()
              .filter(operation -> operation.startNanos() > endNanos)
              .filter(operation -> operation.outcome() instanceof Outcome.Acknowledged)
              .map(operation -> operation.log())
              .toList();
      System.out.printf(
          "operationCount=%d allLogsWritable=%b violations=%s%n",
          history.operations().size(),
          writableLogs.containsAll(workload.getLogs()),
          HistoryChecker.findViolations(history));
    }
  }
}
