package io.gemlog.bench.http;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The parameters of the HTTP benchmark.
 *
 * @param rate appends per second, or 0 to keep every connection busy
 * @param streamCount concurrent HTTP/2 appends per connection, or 0 for HTTP/1.1
 * @param subscriberCount SSE subscribers, spread evenly over the logs
 * @param subscriberServerCount the servers over which they are spread
 */
public record HttpWorkload(
    int rate,
    int warmupSeconds,
    int durationSeconds,
    int connectionCount,
    int streamCount,
    int logCount,
    int subscriberCount,
    int subscriberServerCount,
    int threadCount,
    int coresPerServer) {
  private static final int MAX_VALUE = 1_000_000;

  /** What a server permits on one connection. */
  private static final int MAX_STREAM_COUNT = 1000;

  /** Returns the defaults with {@code overrides}, or throws {@link IllegalArgumentException}. */
  public static HttpWorkload of(Map<String, String> overrides) {
    Map<String, String> values = new TreeMap<>(overrides);
    HttpWorkload workload =
        new HttpWorkload(
            takeValue(values, "rate", 100_000, 0),
            takeValue(values, "warmupSeconds", 20, 0),
            takeValue(values, "durationSeconds", 20, 1),
            takeValue(values, "connections", 1500, 1),
            takeValue(values, "http2Streams", 0, 0),
            takeValue(values, "logs", 10_000, 1),
            takeValue(values, "subscribers", 0, 0),
            takeValue(values, "subscriberServers", 1, 1),
            takeValue(values, "threads", 2, 1),
            takeValue(values, "coresPerServer", 2, 1));
    checkArgument(values.isEmpty(), "the workload http has no keys %s", values.keySet());
    checkArgument(
        workload.connectionCount >= workload.threadCount,
        "connections=%d is below threads=%d",
        workload.connectionCount,
        workload.threadCount);
    checkArgument(
        workload.streamCount <= MAX_STREAM_COUNT,
        "http2Streams=%d exceeds the limit of %d",
        workload.streamCount,
        MAX_STREAM_COUNT);
    return workload;
  }

  private static int takeValue(
      Map<String, String> values, String key, int defaultValue, int minimum) {
    String text = Objects.requireNonNullElse(values.remove(key), Integer.toString(defaultValue));
    int value = text.matches("[0-9]{1,7}") ? Integer.parseInt(text) : -1;
    checkArgument(
        value >= minimum && value <= MAX_VALUE,
        "%s=%s is not an integer from %d to %d",
        key,
        text,
        minimum,
        MAX_VALUE);
    return value;
  }
}
