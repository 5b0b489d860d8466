package io.gemlog.check.workload;

import static io.gemlog.check.history.Request.Write.UNCONDITIONAL;
import static io.gemlog.check.workload.Profile.CONTENDER;
import static io.gemlog.check.workload.Profile.DELETER;
import static io.gemlog.check.workload.Profile.EDITOR;
import static io.gemlog.check.workload.Profile.HISTORY_READER;
import static io.gemlog.check.workload.Profile.READER;
import static io.gemlog.check.workload.Profile.SOLE_WRITER;
import static io.gemlog.check.workload.Profile.TRIMMER;

import io.gemlog.check.checker.Promise;
import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.check.workload.LogUser.Action;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.admin.TenantAdmin;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedRequest;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Independent clients that use new logs under a unique prefix, each user on a virtual thread. One
 * thread controls the workload.
 */
public final class Workload implements AutoCloseable {
  /**
   * The users of a log, one for each client. The logs cycle through these combinations. HTTP users
   * join the first.
   */
  private static final List<List<Profile>> LOG_TYPES =
      List.of(
          List.of(CONTENDER, CONTENDER, CONTENDER, READER),
          List.of(SOLE_WRITER, READER),
          List.of(CONTENDER, TRIMMER, READER),
          List.of(CONTENDER, DELETER, READER));

  private static final int CLIENT_COUNT = 4;

  /** The users of log {@code i} pause for {@code i + 1} times this on average, for uneven load. */
  private static final Duration BASE_PAUSE = Duration.ofMillis(3);

  private static final Duration SHORT_LOG_PAUSE = Duration.ofMillis(30);
  private static final Duration HTTP_PAUSE = Duration.ofMillis(20);
  private static final Duration LARGE_ENTRY_PAUSE = Duration.ofMillis(250);
  private static final Duration LISTING_PAUSE = Duration.ofMillis(300);
  private static final Duration HISTORY_PAUSE = Duration.ofSeconds(2);
  private static final int HISTORY_LOG_COUNT = 4;
  private static final int SNAPSHOT_LOG_COUNT = 2;
  private static final int MAX_SNAPSHOT_BYTES = 64 << 10;

  /** Most forks then exceed one page. */
  private static final int MAX_FORKED_ENTRY_BYTES = 192 << 10;

  private static final Duration FLOOD_PAUSE = Duration.ofSeconds(10);
  private static final Duration OVERSIZED_BATCH_PAUSE = Duration.ofSeconds(2);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  private final String prefix = "verify/" + UUID.randomUUID().toString().substring(0, 8) + "/";
  private final Recorder recorder = new Recorder();
  private final ClientBuilder clientBuilder;
  private final SplittableRandom seeds;
  private final List<RecordingClient> clients = new ArrayList<>();
  private final List<String> logs = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private final List<CompletableFuture<?>> loops = new ArrayList<>();
  private final RecordingClient probeClient;
  private final HttpTransport http;
  private final boolean usesHttp;
  private volatile boolean stopped;
  private volatile boolean atPeak;

  /** HTTP users connect to {@code httpServers}, at their ports plus 1, unless there are none. */
  public Workload(ClientBuilder clientBuilder, List<Address> httpServers, long seed) {
    this.http = new HttpTransport(httpServers);
    this.usesHttp = !httpServers.isEmpty();
    // A flooded log exceeds the default, at which a read may legally end early.
    this.clientBuilder = clientBuilder.maxResultBytes(Integer.MAX_VALUE);
    this.seeds = new SplittableRandom(seed);
    while (clients.size() < CLIENT_COUNT) {
      addClient();
    }
    probeClient = addClient().withTimeout(PROBE_TIMEOUT);
  }

  /** Starts the users of {@code logCount} long-lived logs, and of streams of short-lived ones. */
  public void startUsers(int logCount) {
    for (int logIndex = 0; logIndex < logCount; logIndex++) {
      String log = prefix + logIndex;
      logs.add(log);
      if (usesHttp && logIndex % LOG_TYPES.size() == 0) {
        startHttpUsers(log);
      }
      if (logIndex < HISTORY_LOG_COUNT) {
        startHistoryReader(log);
      }
      int clientIndex = logIndex / LOG_TYPES.size();
      for (Profile profile : LOG_TYPES.get(logIndex % LOG_TYPES.size())) {
        LogUser user = new LogUser(clients.get(clientIndex++ % CLIENT_COUNT), log, seeds.split());
        if (profile == READER) {
          user.performAction(Action.SUBSCRIBE);
        }
        startLoop(
            BASE_PAUSE.multipliedBy(logIndex + 1L),
            random -> user.performAction(profile.pickAction(random)));
      }
    }
    AtomicInteger shortLogCount = new AtomicInteger();
    startLoop(
        SHORT_LOG_PAUSE,
        random -> {
          int shortLogNumber = shortLogCount.incrementAndGet();
          useShortLog(prefix + "short/" + shortLogNumber, random);
          revisitShortLog(prefix + "short/" + (1 + random.nextInt(shortLogNumber)), random);
        });
    startLoop(
        LISTING_PAUSE,
        random ->
            clients
                .get(1)
                .sendRequest(prefix + pickListingPrefix(random), new Request.ListLogs())
                .join());
    LogUser oversizedUser = new LogUser(clients.get(2), prefix + "oversized", seeds.split());
    startLoop(
        OVERSIZED_BATCH_PAUSE, _ -> oversizedUser.performAction(Action.APPEND_OVERSIZED_BATCH));
    LargeEntryUser largeEntryUser =
        new LargeEntryUser(
            clients.get(1), usesHttp ? http : null, prefix + "large/", seeds.split());
    startLoop(LARGE_ENTRY_PAUSE, _ -> largeEntryUser.performAction());
    for (int index = 0; index < SNAPSHOT_LOG_COUNT; index++) {
      // The listings of the prefix must not find these logs, whose writes the history lacks.
      var snapshotUser =
          new SnapshotUser(
              clients.get(index).client(),
              prefix.replaceFirst("/$", "-snapshots/") + index,
              MAX_SNAPSHOT_BYTES,
              seeds.split(),
              recorder::recordModelCheck);
      startLoop(SHORT_LOG_PAUSE, _ -> snapshotUser.performStep().join());
    }
    var forkUser =
        new ForkUser(
            clients.get(2).client(),
            prefix.replaceFirst("/$", "-forks"),
            MAX_FORKED_ENTRY_BYTES,
            seeds.split(),
            recorder::recordModelCheck);
    startLoop(LISTING_PAUSE, _ -> forkUser.performStep().join());
    startFeedUser(FeedRequest.ofPrefix(prefix), shortLogCount);
    startFeedUser(FeedRequest.ofPrefix(prefix + "short/").withPartition(1, 2), shortLogCount);
  }

  private void startFeedUser(FeedRequest request, AtomicInteger shortLogCount) {
    RandomGenerator random = seeds.split();
    List<String> longLogs = getLogs();
    Supplier<String> logSampler =
        () ->
            random.nextBoolean()
                ? longLogs.get(random.nextInt(longLogs.size()))
                : prefix + "short/" + random.nextInt(shortLogCount.get() + 1);
    var user =
        new FeedUser(
            clients.get(CLIENT_COUNT - 1).client(),
            request,
            logSampler,
            _ -> false,
            random,
            recorder::recordModelCheck);
    startLoop(SHORT_LOG_PAUSE, _ -> awaitFeedStep(user));
  }

  private void awaitFeedStep(FeedUser user) {
    user.performStep()
        .thenRun(() -> {})
        .completeOnTimeout(null, Recorder.OUTCOME_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
        .join();
    for (ChangedLog state : user.listAwaitedStates()) {
      recorder.recordModelCheck(
          new ModelCheck(Promise.CHANGE_FEED, state.log(), "a subscription lacks " + state));
    }
  }

  /** Starts a tenant with a quota of its own, which it removes at the end. */
  public void startTenantUser(TenantAdmin tenants) {
    String stem = prefix.replaceFirst("/$", "-tenant");
    var user =
        new TenantUser(
            clients.get(2).client(),
            tenants,
            stem,
            () -> false,
            seeds.split(),
            recorder::recordModelCheck);
    startLoop(SHORT_LOG_PAUSE, _ -> user.performStep().join());
    loops.add(loops.removeLast().thenRun(() -> awaitSettledUsage(user, stem)));
  }

  private void awaitSettledUsage(TenantUser user, String stem) {
    Instant deadline = Instant.now().plus(Recorder.OUTCOME_TIMEOUT);
    while (user.findUnsettledReason() != null && Instant.now().isBefore(deadline)) {
      user.compareUsage().join();
      LockSupport.parkNanos(SHORT_LOG_PAUSE.toNanos());
    }
    if (user.findUnsettledReason() != null) {
      recorder.recordModelCheck(new ModelCheck(Promise.TENANTS, stem, user.findUnsettledReason()));
    }
  }

  /** Starts clients of their own that repeatedly overload the shards of new logs. */
  public void startFloods() {
    startFloodLoop("flood/", List.of(Flood.MEDIUM_ENTRIES));
    startFloodLoop("burst/", List.of(Flood.LARGE_ENTRIES, Flood.SMALL_ENTRIES));
  }

  public Recorder getRecorder() {
    return recorder;
  }

  /** Returns the number of responses in each version of HTTP that the workload uses. */
  public Map<HttpClient.Version, Long> getHttpAnswerCounts() {
    return usesHttp ? http.getAnswerCounts() : Map.of();
  }

  /** Returns the long-lived logs. */
  public List<String> getLogs() {
    return List.copyOf(logs);
  }

  /** At peak, the users of long-lived logs do not pause, so that a fault finds writes in flight. */
  public void setAtPeak(boolean atPeak) {
    this.atPeak = atPeak;
    if (atPeak) {
      threads.forEach(LockSupport::unpark);
    }
  }

  /** Appends to each log until it has acknowledged once, or {@code timeout} has passed. */
  public void probeLogs(Collection<String> probedLogs, Duration timeout) {
    Instant deadline = Instant.now().plus(timeout);
    List<String> remaining = List.copyOf(probedLogs);
    do {
      var calls =
          remaining.stream()
              .map(
                  log ->
                      probeClient.sendRequest(
                          log, recorder.createAppend(EntrySizes.USUAL, 1, UNCONDITIONAL, false)))
              .toList();
      remaining =
          calls.stream()
              .map(CompletableFuture::join)
              .filter(probe -> !(probe.outcome() instanceof Outcome.Acknowledged))
              .map(probe -> probe.log())
              .toList();
    } while (!remaining.isEmpty() && Instant.now().isBefore(deadline));
  }

  /** Stops the users, reads every log in full through a new client, and returns the history. */
  public History finishHistory(List<FaultWindow> faults) throws InterruptedException {
    stopUsers();
    loops.forEach(CompletableFuture::join);
    long finalReadNanos = recorder.getTimeNanos();
    new FinalReader(addClient()).readAllLogs();
    return recorder.createHistory(faults, finalReadNanos);
  }

  @Override
  public void close() {
    stopUsers();
    http.close();
    clients.forEach(client -> client.client().close());
  }

  private RecordingClient addClient() {
    clients.add(new RecordingClient(clients.size(), clientBuilder.build(), recorder));
    return clients.getLast();
  }

  private void startFloodLoop(String name, List<Flood> floods) {
    RecordingClient client = addClient();
    AtomicInteger floodCount = new AtomicInteger();
    startLoop(
        FLOOD_PAUSE,
        random -> {
          int index = floodCount.getAndIncrement();
          floods.get(index % floods.size()).floodLogs(client, prefix + name + index + "/", random);
        });
  }

  private void startHttpUsers(String log) {
    HttpUser user = new HttpUser(http, recorder, log, EntrySizes.USUAL, seeds.split());
    startLoop(HTTP_PAUSE, _ -> user.readAndAppend());
    EventStreamReader.followLog(http, recorder, log, seeds.split());
  }

  private void startHistoryReader(String log) {
    LogUser user = new LogUser(clients.get(CLIENT_COUNT - 1), log, seeds.split());
    startLoop(
        HISTORY_PAUSE,
        random -> {
          user.performAction(Action.READ_LAST);
          user.performAction(HISTORY_READER.pickAction(random));
        });
  }

  /** Changes an idle log, whose entries are on disk, between reads that a server may cache. */
  private void revisitShortLog(String log, RandomGenerator random) {
    LogUser user = new LogUser(clients.getFirst(), log, random);
    user.performAction(Action.READ_TWICE);
    user.performAction(EDITOR.pickAction(random));
    user.performAction(Action.READ_TWICE);
    user.performAction(Action.READ_PROPERTY);
  }

  private void useShortLog(String log, RandomGenerator random) {
    LogUser user = new LogUser(clients.getFirst(), log, random);
    user.performAction(Action.APPEND_PIPELINE);
    user.performAction(random.nextBoolean() ? Action.DELETE : Action.TRIM);
    user.performAction(Action.READ_LAST);
  }

  private static String pickListingPrefix(RandomGenerator random) {
    return random.nextInt(8) == 0 ? "" : "short/" + random.nextInt(1, 10);
  }

  private void startLoop(Duration meanPause, Consumer<RandomGenerator> step) {
    RandomGenerator random = seeds.split();
    boolean followsPeak = meanPause.compareTo(LISTING_PAUSE) < 0;
    Runnable loop =
        () -> {
          while (!stopped) {
            step.accept(random);
            if (!(atPeak && followsPeak)) {
              LockSupport.parkNanos(random.nextLong(2 * meanPause.toNanos()));
            }
          }
        };
    loops.add(
        CompletableFuture.runAsync(loop, task -> threads.add(Thread.startVirtualThread(task))));
  }

  private void stopUsers() {
    stopped = true;
    threads.forEach(LockSupport::unpark);
  }
}
