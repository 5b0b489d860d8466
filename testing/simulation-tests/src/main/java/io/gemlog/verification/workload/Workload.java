package io.gemlog.verification.workload;

import static io.gemlog.protocol.WriteCondition.ANY_ENTRY_NUMBER;

import io.gemlog.check.history.ModelCheck;
import io.gemlog.check.workload.FeedUser;
import io.gemlog.check.workload.ForkUser;
import io.gemlog.check.workload.SnapshotUser;
import io.gemlog.check.workload.TenantUser;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.Choices;
import io.gemlog.verification.durability.CopyLedger;
import io.gemlog.verification.history.Invariant;
import io.gemlog.verification.history.LogHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Clients that call a random mix of operations on a few logs, some far busier than the rest. */
public final class Workload {
  private static final int MAX_PENDING_REQUESTS_PER_CLIENT = 64;
  private static final int MAX_SUBSCRIPTIONS = 12;
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final List<String> PREFIXES =
      List.of(
          "doc/",
          "chat/",
          CheckedClient.PROPERTY_LOG_PREFIX,
          CheckedClient.EXPIRING_LOG_PREFIX,
          CheckedClient.PRODUCER_LOG_PREFIX);

  private final Simulation simulation;
  private final Choices choices;
  private final CopyLedger ledger;
  private final List<Address> bootstrapAddresses;
  private final List<LogHistory> logs;
  private final List<SimulatedMachine> machines = new ArrayList<>();
  private final List<CheckedClient> clients = new ArrayList<>();
  private final List<CheckedSubscriber> subscribers = new ArrayList<>();
  private final List<BiConsumer<CheckedClient, LogHistory>> operations = new ArrayList<>();
  private final List<CheckedProducer> producers = new ArrayList<>();
  private final List<FeedUser> feedUsers = new ArrayList<>();
  private final int maxFillerBytes;
  private final int maxIntervalMillis;
  private @Nullable TenantUser tenantUser;
  private int createdClientCount;
  private boolean stopped;
  private boolean anyShardSalvaged;

  public Workload(
      Simulation simulation, Choices choices, CopyLedger ledger, List<Address> bootstrapAddresses) {
    this.simulation = simulation;
    this.choices = choices;
    this.ledger = ledger;
    this.bootstrapAddresses = bootstrapAddresses;
    this.logs =
        IntStream.range(0, choices.drawLogUniform(1, 40))
            .mapToObj(index -> new LogHistory(choices.drawElement(PREFIXES) + index))
            .toList();
    this.maxFillerBytes = choices.drawLogUniform(8, 2_000);
    this.maxIntervalMillis = choices.drawLogUniform(50, 1_000);
    addOperation(20, (client, log) -> append(client, log, ANY_ENTRY_NUMBER));
    addOperation(20, this::appendConditionalPipeline);
    addOperation(5, this::appendPipeline);
    addOperation(10, this::readRange);
    addOperation(10, this::readBounded);
    addOperation(10, (client, log) -> client.readLast(log, choices.drawInt(0, 5)));
    addOperation(10, CheckedClient::readState);
    addOperation(2, (client, _) -> client.list(logs, choices.drawElement(PREFIXES)));
    addOperation(3, this::subscribe);
    addOperation(2, (client, log) -> client.remove(log, drawEntryNumber(log)));
    addOperation(1, this::deleteUnlessProducerLog);
    logs.stream().filter(Workload::hasProducers).forEach(this::addProducers);
    if (!producers.isEmpty()) {
      addOperation(
          20,
          (_, _) ->
              choices
                  .drawSkewedElement(producers)
                  .sendPipeline(choices.drawLogUniform(1, maxFillerBytes)));
    }
    addOperation(1, (client, _) -> replaceOccasionally(client));
    operations.add((client, log) -> append(client, log, ANY_ENTRY_NUMBER));
  }

  public List<LogHistory> getLogs() {
    return logs;
  }

  public List<SimulatedMachine> getMachines() {
    return machines;
  }

  public void start() {
    for (int remaining = choices.drawInt(2, 4); remaining > 0; remaining--) {
      int index = machines.size();
      SimulatedMachine machine = simulation.addMachine("client-" + (index + 1));
      machines.add(machine);
      clients.add(createClient(machine.startProcess(), choices.drawMillis(300, 15_000)));
      runOperations(index);
    }
    startSnapshotUser(choices.drawElement(machines).getProcess());
    if (choices.drawBoolean(0.3)) {
      startForkUser(choices.drawElement(machines).getProcess());
    }
    for (int remaining = choices.drawInt(0, 2); remaining > 0; remaining--) {
      startFeedUser(choices.drawElement(machines).getProcess());
    }
    if (choices.drawBoolean(0.5)) {
      startTenantUser(choices.drawElement(machines).getProcess());
    }
  }

  private ClientBuilder createPlainBuilder() {
    return GemlogClient.builder(bootstrapAddresses).timeout(choices.drawMillis(300, 15_000));
  }

  private void startFeedUser(SimulatedProcess process) {
    int partitionCount = choices.drawBoolean(0.7) ? 1 : choices.drawInt(2, 3);
    FeedRequest request =
        FeedRequest.ofPrefix(choices.drawBoolean(0.6) ? "" : choices.drawElement(PREFIXES))
            .withPartition(choices.drawInt(0, partitionCount - 1), partitionCount);
    FeedUser user =
        new FeedUser(
            createPlainBuilder().build(process, process.getNetwork()),
            request,
            () -> choices.drawSkewedElement(logs).getName(),
            _ -> anyShardSalvaged,
            choices.random(),
            this::checkModel);
    feedUsers.add(user);
    runSteps(process, user::performStep);
  }

  private void startTenantUser(SimulatedProcess process) {
    Duration timeout = choices.drawMillis(5_000, 15_000);
    TenantUser user =
        new TenantUser(
            createPlainBuilder().build(process, process.getNetwork()),
            new AdminClient(process, process.getNetwork(), bootstrapAddresses, timeout)
                .getTenants(),
            "tenant",
            () -> anyShardSalvaged,
            choices.random(),
            this::checkModel);
    tenantUser = user;
    runTenantSteps(process, user);
  }

  /** Once the workload has stopped, the steps compare the usage until that has settled. */
  private void runTenantSteps(SimulatedProcess process, TenantUser user) {
    Runnable nextStep =
        () ->
            simulation.schedule(
                choices.drawMillis(1, maxIntervalMillis / 2), () -> runTenantSteps(process, user));
    if (!stopped || user.findUnsettledReason() != null) {
      process.runNow(
          () -> {
            var _ = (stopped ? user.compareUsage() : user.performStep()).thenRun(nextStep);
          });
    }
  }

  /** Each promise that a user checks by itself has an invariant of its name. */
  private void checkModel(ModelCheck check) {
    Invariant invariant = Invariant.valueOf(check.promise().name());
    Callbacks.runChecks(simulation, () -> invariant.check(check.violation() == null, "%s", check));
  }

  /** With small pages, most forks are staged. */
  private void startForkUser(SimulatedProcess process) {
    GemlogClient client =
        createPlainBuilder()
            .maxResultBytes(choices.drawLogUniform(1, 20 * maxFillerBytes))
            .build(process, process.getNetwork());
    var user = new ForkUser(client, "forks", maxFillerBytes, choices.random(), this::checkModel);
    runSteps(process, user::performStep);
  }

  /** Permits the change feed to be sealed, and to refuse its cursors. */
  public void recordSalvage() {
    anyShardSalvaged = true;
  }

  private void startSnapshotUser(SimulatedProcess process) {
    GemlogClient client = createPlainBuilder().build(process, process.getNetwork());
    var user =
        new SnapshotUser(client, "snapshots", maxFillerBytes, choices.random(), this::checkModel);
    runSteps(process, user::performStep);
  }

  private void runSteps(SimulatedProcess process, Supplier<CompletableFuture<?>> step) {
    Runnable nextStep =
        () ->
            simulation.schedule(
                choices.drawMillis(1, maxIntervalMillis), () -> runSteps(process, step));
    if (!stopped) {
      process.runNow(
          () -> {
            var _ = step.get().thenRun(nextStep);
          });
    }
  }

  /** Has one client poll the state of {@code log}, and the next one append to it. */
  public void startReaderAndWriter(LogHistory log, int readerIndex, Duration duration) {
    int writerIndex = (readerIndex + 1) % clients.size();
    for (long delayNanos = 0; delayNanos < duration.toNanos(); delayNanos += POLL_INTERVAL_NANOS) {
      simulation.schedule(
          delayNanos,
          () -> {
            runOperation(readerIndex, client -> client.readState(log));
            runOperation(writerIndex, client -> append(client, log, ANY_ENTRY_NUMBER));
          });
    }
  }

  /** Has a client append to {@code log}, and runs {@code onAcknowledged} if that succeeds. */
  public void appendOnce(LogHistory log, Runnable onAcknowledged) {
    runOperation(0, client -> client.append(log, 1, 1, ANY_ENTRY_NUMBER).thenRun(onAcknowledged));
  }

  /** Starts no further operation. Pending requests and subscriptions continue. */
  public void stop() {
    stopped = true;
  }

  /** Returns the requests and subscriptions that have work left. */
  public List<String> describeUnfinishedWork() {
    List<String> descriptions = new ArrayList<>();
    for (CheckedClient client : clients) {
      if (client.getPendingCount() > 0) {
        descriptions.add("a client has pendingCount=" + client.getPendingCount());
      }
    }
    for (CheckedSubscriber subscriber : subscribers) {
      if (subscriber.isLagging()) {
        descriptions.add("a subscription lags: " + subscriber);
      }
    }
    for (FeedUser user : feedUsers) {
      user.listAwaitedStates().forEach(state -> descriptions.add("a change feed lacks " + state));
    }
    if (tenantUser != null && tenantUser.findUnsettledReason() != null) {
      descriptions.add("a tenant's usage is wrong: " + tenantUser.findUnsettledReason());
    }
    return descriptions;
  }

  public CheckedClient createClient(SimulatedProcess process, Duration timeout) {
    GemlogClient client =
        GemlogClient.builder(bootstrapAddresses)
            .chainConditionalWrites(false) // Independent editors share each client.
            .timeout(timeout)
            .subscriptionBufferBytes(choices.drawLogUniform(64, 256 << 10))
            .build(process, process.getNetwork());
    return new CheckedClient(simulation, ledger, ++createdClientCount, client, timeout);
  }

  /** Gives the operation a random weight, which is zero in a quarter of all seeds. */
  private void addOperation(int maxWeight, BiConsumer<CheckedClient, LogHistory> operation) {
    if (choices.drawBoolean(0.75)) {
      operations.addAll(Collections.nCopies(choices.drawInt(1, maxWeight), operation));
    }
  }

  private static boolean hasProducers(LogHistory log) {
    return log.getName().startsWith(CheckedClient.PRODUCER_LOG_PREFIX);
  }

  private void addProducers(LogHistory log) {
    for (int remaining = 2; remaining > 0; remaining--) {
      producers.add(
          new CheckedProducer(
              simulation,
              choices,
              log,
              /* writerId= */ -producers.size() - 1,
              operation -> runOperation(choices.drawInt(0, clients.size() - 1), operation)));
    }
  }

  private void deleteUnlessProducerLog(CheckedClient client, LogHistory log) {
    if (!hasProducers(log)) {
      client.remove(log, LogHistory.DELETE);
    }
  }

  private void runOperations(int index) {
    if (!stopped) {
      runOperation(
          index,
          client ->
              choices.drawElement(operations).accept(client, choices.drawSkewedElement(logs)));
      simulation.schedule(choices.drawMillis(1, maxIntervalMillis), () -> runOperations(index));
    }
  }

  private void runOperation(int index, Consumer<CheckedClient> operation) {
    CheckedClient client = clients.get(index);
    if (!stopped && client.getPendingCount() < MAX_PENDING_REQUESTS_PER_CLIENT) {
      machines.get(index).getProcess().runNow(() -> operation.accept(client));
    }
  }

  private int append(CheckedClient client, LogHistory log, long expectedLastEntryNumber) {
    int entryCount = drawEntryCount();
    client.append(
        log, entryCount, choices.drawLogUniform(1, maxFillerBytes), expectedLastEntryNumber);
    return entryCount;
  }

  private int drawEntryCount() {
    return choices.drawBoolean(0.8) ? 1 : choices.drawLogUniform(2, 12);
  }

  private void appendPipeline(CheckedClient client, LogHistory log) {
    for (int remaining = choices.drawInt(2, 8); remaining > 0; remaining--) {
      append(client, log, ANY_ENTRY_NUMBER);
    }
  }

  /** Every client starts from the latest known number, so concurrent pipelines contend. */
  private void appendConditionalPipeline(CheckedClient client, LogHistory log) {
    long expectedLastEntryNumber = log.getBounds().lastEntryNumber();
    int depth = choices.drawLogUniform(1, 5);
    if (choices.drawBoolean(0.5)) {
      int[] entryCounts = IntStream.generate(this::drawEntryCount).limit(depth).toArray();
      client.appendThroughPipeline(
          log, entryCounts, choices.drawLogUniform(1, maxFillerBytes), expectedLastEntryNumber);
    } else {
      for (int remaining = depth; remaining > 0; remaining--) {
        expectedLastEntryNumber += append(client, log, expectedLastEntryNumber);
      }
    }
  }

  private void readRange(CheckedClient client, LogHistory log) {
    client.read(log, drawEntryNumber(log), choices.drawLogUniform(1, 100));
  }

  private void readBounded(CheckedClient client, LogHistory log) {
    ReadRange all = ReadRange.ALL;
    var range =
        new ReadRange(
            choices.drawBoolean(0.3) ? drawEntryNumber(log) : all.fromEntryNumber(),
            choices.drawBoolean(0.3) ? drawEntryNumber(log) : all.beforeEntryNumber(),
            choices.drawBoolean(0.5) ? drawTime(log) : all.sinceMillis(),
            choices.drawBoolean(0.5) ? drawTime(log) : all.untilMillis(),
            choices.drawBoolean(0.3) ? choices.drawInt(0, 5) : all.lastCount());
    client.readBounded(log, range, choices.drawInt(0, 20));
  }

  private long drawTime(LogHistory log) {
    return log.estimateTimestampMillis(drawEntryNumber(log)) + choices.drawInt(0, 1);
  }

  private void subscribe(CheckedClient client, LogHistory log) {
    subscribers.removeIf(CheckedSubscriber::hasEnded);
    if (subscribers.size() == MAX_SUBSCRIPTIONS) {
      choices.drawElement(subscribers).cancel();
      return;
    }
    int batchEntries = choices.drawLogUniform(1, 10_000);
    CheckedSubscriber subscriber =
        new CheckedSubscriber(
            simulation,
            log,
            drawEntryNumber(log),
            batchEntries,
            choices.drawMillis(1, Math.min(2_000, 5 * batchEntries)));
    subscribers.add(subscriber);
    client.subscribe(subscriber);
  }

  private void replaceOccasionally(CheckedClient client) {
    if (choices.drawBoolean(0.2)) {
      int index = clients.indexOf(client);
      client.close();
      clients.set(
          index, createClient(machines.get(index).getProcess(), choices.drawMillis(300, 15_000)));
    }
  }

  private long drawEntryNumber(LogHistory log) {
    return choices.random().nextLong(1, log.getBounds().lastEntryNumber() + 3);
  }
}
