package io.gemlog.verification.scenario.subscription;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.protocol.message.ClientMessage.ReadFeed;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.RecordingFeedSubscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The change feed of a cluster with several shards. */
final class ChangeFeedScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 8;
  private static final FeedRequest DOCUMENTS = FeedRequest.ofPrefix("doc/");

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private String cursor = FeedRequest.START;

  ChangeFeedScenarioTest() {
    super(/* serverCount= */ 4, SHARD_COUNT, SERVER_SETTINGS, Settings.DEFAULTS);
  }

  private List<String> appendToLogs(String prefix, int count) {
    List<String> logs = IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
    logs.stream().map(log -> client.append(log, encode("a"))).toList().forEach(this::awaitResult);
    return logs;
  }

  private FeedPage readPage(FeedRequest request) {
    FeedPage page = awaitResult(client.readChanges(request.withCursor(cursor)));
    assertThat(page.changes()).hasSizeLessThanOrEqualTo(request.maxChanges());
    cursor = page.cursor();
    return page;
  }

  private List<ChangedLog> readUntilUpToDate(FeedRequest request) {
    List<ChangedLog> changes = new ArrayList<>();
    for (FeedPage page = null; page == null || !page.upToDate(); ) {
      page = readPage(request);
      changes.addAll(page.changes());
    }
    return changes;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, FeedRequest.MAX_CHANGES})
  void beginsWithTheExistingLogsAndThenReportsEachChangedOneOnce(int maxChanges) {
    FeedRequest request = DOCUMENTS.withMaxChanges(maxChanges);
    List<String> logs = appendToLogs("doc/", 100);
    appendToLogs("chat/", 100);
    awaitResult(client.delete("doc/0"));
    assertThat(readUntilUpToDate(request))
        .extracting(ChangedLog::log)
        .containsExactlyInAnyOrderElementsOf(logs.subList(1, 100));
    assertThat(readUntilUpToDate(request)).isEmpty();

    appendToLogs("chat/", 100);
    awaitResult(client.append("doc/0", encode("b")));
    awaitResult(client.append("doc/1", encode("b")));
    awaitResult(client.append("doc/1", encode("c")));
    awaitResult(client.trim("doc/2", 2));
    awaitResult(client.delete("doc/3"));
    assertThat(readUntilUpToDate(request))
        .containsExactlyInAnyOrder(
            new ChangedLog("doc/0", 2, 2, 1, false),
            new ChangedLog("doc/1", 1, 3, 0, false),
            new ChangedLog("doc/2", 2, 1, 0, false),
            new ChangedLog("doc/3", 2, 1, 1, true));
  }

  @Test
  void partitionsDivideTheLogs() {
    List<String> logs = appendToLogs("doc/", 100);
    List<ChangedLog> changes = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      cursor = FeedRequest.START;
      assertThat(changes.addAll(readUntilUpToDate(DOCUMENTS.withPartition(index, 5)))).isTrue();
    }
    assertThat(changes).extracting(ChangedLog::log).containsExactlyInAnyOrderElementsOf(logs);
  }

  @Test
  void slotsOfSnapshotsAreNotReported() {
    FeedRequest everything = FeedRequest.ofPrefix("");
    appendToLogs("doc/", 1);
    readUntilUpToDate(everything);
    awaitResult(client.putSnapshot("doc/0", LogCursor.ofEntryNumber(1), encode("snapshot")));
    assertThat(readUntilUpToDate(everything)).extracting(ChangedLog::log).containsExactly("doc/0");
    cursor = FeedRequest.START;
    assertThat(readUntilUpToDate(everything)).extracting(ChangedLog::log).containsExactly("doc/0");
  }

  @Test
  void reportsTheDeleteOfALogWhosePageHasLostItsCursor() {
    appendToLogs("doc/", 100);
    readPage(DOCUMENTS.withMaxChanges(1));
    String storedCursor = cursor;
    List<String> processed = readUntilUpToDate(DOCUMENTS).stream().map(ChangedLog::log).toList();
    processed.stream().map(client::delete).toList().forEach(this::awaitResult);
    cursor = storedCursor;
    assertThat(readUntilUpToDate(DOCUMENTS))
        .allMatch(ChangedLog::deleted)
        .extracting(ChangedLog::log)
        .hasSameElementsAs(processed);
  }

  @Test
  void cursorContinuesAfterARestartOfAllNodes() {
    cursor = FeedRequest.NOW;
    appendToLogs("doc/old", 20);
    assertThat(readUntilUpToDate(DOCUMENTS)).isEmpty();
    List<String> logs = appendToLogs("doc/new", 20);
    crash(cluster.getNodes().toArray(ClusterNode[]::new));
    recoverCluster();
    assertThat(readUntilUpToDate(DOCUMENTS))
        .extracting(ChangedLog::log)
        .containsExactlyInAnyOrderElementsOf(logs);
  }

  private void splitShards(int shardCount) {
    for (int shard = 0; shard < shardCount; shard++) {
      awaitResult(cluster.getAdmin().split(shard, /* refusesOldClients= */ true));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, FeedRequest.MAX_CHANGES})
  void cursorContinuesAcrossSplits(int maxChanges) {
    FeedRequest request = DOCUMENTS.withMaxChanges(maxChanges);
    appendToLogs("doc/old", 100);
    readUntilUpToDate(request);
    List<String> logs = new ArrayList<>(appendToLogs("doc/before", 100));
    List<ChangedLog> changes = new ArrayList<>(readPage(request).changes());
    splitShards(SHARD_COUNT);
    logs.addAll(appendToLogs("doc/between", 100));
    splitShards(2 * SHARD_COUNT);
    logs.addAll(appendToLogs("doc/after", 100));

    changes.addAll(readUntilUpToDate(request));
    assertThat(changes).extracting(ChangedLog::log).hasSameElementsAs(logs);
  }

  @Test
  void pageHasALogOnceAlthoughASplitDividesItsScan() {
    // The first scan has 40 of about 60 logs, and so ends in the shard's upper half.
    FeedRequest request = DOCUMENTS.withPartition(0, SHARD_COUNT).withMaxChanges(160);
    appendToLogs("doc/", 60 * SHARD_COUNT);
    var continuations =
        messages.select(ReadFeed.class).where(read -> read.position().scan() != null).drop();
    var poll = client.readChanges(request);
    waitUntil(continuations::wasSent);
    appendToLogs("doc/", 60 * SHARD_COUNT);
    continuations.stopDropping();
    splitShards(1);

    FeedPage page = awaitResult(poll);
    assertThat(page.changes()).extracting(ChangedLog::log).doesNotHaveDuplicates();
    assertThat(page.changes()).hasSizeGreaterThan(40);
  }

  @Test
  void waitingSubscriptionFollowsSplits() {
    var subscriber = new RecordingFeedSubscriber(client, DOCUMENTS);
    runFor(ofSeconds(1));
    splitShards(SHARD_COUNT);
    runFor(ofSeconds(1));

    // One log at a time, so that no change of a parent wakes the subscription for its child.
    for (int index = 0; index < 20; index++) {
      awaitResult(client.append("doc/" + index, encode("a")));
      runFor(ofMillis(200));
      assertThat(subscriber.listLogs()).hasSize(index + 1).endsWith("doc/" + index);
    }
  }

  @Test
  void pollOfUnchangedShardsScansNothing() {
    appendToLogs("doc/", 500);
    readUntilUpToDate(DOCUMENTS);
    appendToLogs("chat/", 50);
    var requests = messages.select(ReadFeed.class);
    assertThat(readPage(DOCUMENTS).upToDate()).isTrue();
    assertThat(requests.getSent())
        .hasSize(SHARD_COUNT)
        .allMatch(request -> request.mode() == ReadFeed.Mode.PROBE);
  }

  @Test
  void subscriptionIsSilentUntilItsPrefixChanges() {
    var subscriber = new RecordingFeedSubscriber(client, DOCUMENTS);
    runFor(ofSeconds(1));
    assertThat(subscriber.pages).singleElement().matches(FeedPage::upToDate);
    // A longer and a shorter prefix share the primaries' tables.
    var narrow = new RecordingFeedSubscriber(client, FeedRequest.ofPrefix("doc/0/"));
    var wide = new RecordingFeedSubscriber(client, FeedRequest.ofPrefix("d"));
    runFor(ofSeconds(1));
    var requests = messages.select(ReadFeed.class);
    appendToLogs("chat/", 50);
    appendToLogs("edit/", 50);
    runFor(ofSeconds(2));
    assertThat(requests.getSent()).isEmpty();

    awaitResult(client.append("doc/1", encode("a")));
    runFor(ofMillis(30));
    assertThat(subscriber.listLogs()).containsExactly("doc/1");
    assertThat(wide.listLogs()).containsExactly("doc/1");
    assertThat(requests.getSent()).noneMatch(request -> request.prefix().equals("doc/0/"));
    assertThat(narrow.listLogs()).isEmpty();
  }

  @Test
  void waitingSubscriptionAdvancesPastOtherPrefixes() {
    var subscriber = new RecordingFeedSubscriber(client, DOCUMENTS);
    runFor(ofSeconds(1));
    appendToLogs("chat/", 50);
    runFor(ofSeconds(20));
    cursor = subscriber.pages.getLast().cursor();
    assertThat(cursor).isNotEqualTo(subscriber.pages.getFirst().cursor());
    assertThat(readPage(DOCUMENTS).cursor()).isEqualTo(subscriber.pages.getLast().cursor());
  }

  @Test
  void subscriptionContinuesThroughFailovers() {
    var subscriber = new RecordingFeedSubscriber(client, DOCUMENTS);
    List<String> logs = new ArrayList<>();
    for (ClusterNode server : cluster.getServers()) {
      runFor(ofSeconds(1));
      powerOff(server);
      logs.addAll(appendToLogs("doc/" + server.getId() + "/", 30));
      waitUntil(() -> subscriber.listLogs().containsAll(logs));
      recoverCluster();
    }
    assertThat(subscriber.completion).isNotDone();
    client.close();
    waitUntil(subscriber.completion::isCompletedExceptionally);
  }

  @Test
  void silentShardDelaysNoOther() {
    readUntilUpToDate(DOCUMENTS);
    List<String> logs = appendToLogs("doc/", 100);
    var dropped =
        messages.select(ReadFeed.class).where(sent -> sent.position().startHash() == 0).drop();
    CompletableFuture<FeedPage> poll = client.readChanges(DOCUMENTS.withCursor(cursor));
    var subscriber = new RecordingFeedSubscriber(client, DOCUMENTS.withCursor(cursor));
    runFor(ofSeconds(1));
    FeedPage partial = poll.getNow(null);
    assertThat(partial.upToDate()).isFalse();
    assertThat(subscriber.listLogs()).isNotEmpty().hasSameSizeAs(partial.changes());

    dropped.stopDropping();
    cursor = partial.cursor();
    assertThat(readUntilUpToDate(DOCUMENTS)).hasSize(logs.size() - partial.changes().size());
    waitUntil(() -> subscriber.listLogs().containsAll(logs));
  }
}
