package io.gemlog.cli.http;

import static io.gemlog.cli.HttpApi.assertError;
import static io.gemlog.cli.HttpApi.getHeader;
import static io.gemlog.protocol.ReadRange.ALL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cli.CommandResult;
import io.gemlog.cli.HttpApi;
import io.gemlog.client.BackupClient;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bounded, backward and timed reads of the entries "a" to "i", stamped 100 to 900. */
@Timeout(120)
final class BoundedReadAcceptanceTest {
  @RegisterExtension static final ClusterExtension CLUSTER = new ClusterExtension(3, 1);

  private final String log = UUID.randomUUID().toString();
  private final String path = "/v1/stream/" + log;
  private final HttpClient httpClient = HttpClient.newHttpClient();
  private final BackupClient client = CLUSTER.createClientBuilder().buildBackupClient();
  private HttpApi api;

  @BeforeEach
  void importLog() throws IOException {
    api = new HttpApi(httpClient, CLUSTER.getMembers(log).getLast().getHttpUrl());
    for (int number = 1; number <= 9; number++) {
      importEntry(number, 100L * number);
    }
  }

  @AfterEach
  void closeClients() {
    httpClient.shutdownNow();
    client.close();
  }

  @ParameterizedTest
  @CsvSource({
    "limit=3, abc, 3, false",
    "offset=7&limit=3, hi, 9, true",
    "last=2&before=5, de, 5, false",
    "last=9&before=2, ab, 2, false",
    "last=2&before=now, hi, 9, true",
    "last=4&limit=2, fg, 7, false",
    "offset=2&before=4, cd, 4, false",
    "offset=4&before=4, '', 4, true",
    "offset=6&before=4, '', 6, true",
    "last=2&before=0, '', 0, true",
    "since=700, ghi, 9, true",
    "since=701, hi, 9, true",
    "since=901, '', 9, true",
    "until=300, ab, 2, false",
    "since=300&until=501, cde, 5, false",
    "since=500&until=300, '', 4, true",
    "since=300&limit=0, '', 2, false",
    "offset=4&since=300&limit=1, e, 5, false",
    "until=600&last=2, de, 5, false",
    "since=800&last=5, hi, 9, true",
    "since=300&limit=2&live=long-poll, cd, 4, false",
  })
  void httpSelectsEntries(String query, String body, long nextOffset, boolean upToDate) {
    var response = sendGet(query);

    assertThat(response.body()).isEqualTo(body);
    assertThat(getHeader(response, "Stream-Next-Offset")).endsWith("_%016d".formatted(nextOffset));
    assertThat(response.headers().firstValue("Stream-Up-To-Date").isPresent()).isEqualTo(upToDate);
  }

  @ParameterizedTest
  @CsvSource({
    "limit=-1, limit=",
    "limit=1.5, limit=",
    "since=Tuesday, since=",
    "until=, until=",
    "before=-1, before=",
    "last=1&before=10, before=10 is beyond lastEntryNumber=9",
    "paged=1, paged=",
    "offset=0&limit=1&live=sse, parameter=limit",
    "offset=0&limit=0&live=long-poll, limit=0",
    "offset=0&until=5&live=sse, parameter=until",
    "offset=0&before=5&live=long-poll, parameter=before",
    "timestamp=5, parameter=timestamp",
    "reverse=true, parameter=reverse",
    "order=desc, parameter=order",
    "maxEntries=5, parameter=maxEntries",
    "start_time=5, parameter=start_time",
    "LIMIT=5, parameter=LIMIT",
  })
  void httpRefusesWhatItCannotApply(String query, String message) {
    assertError(sendGet(query), 400, message);
  }

  @Test
  void httpPagesBackwardsToTheFirstRetainedEntry() {
    client.trim(log, 2).join();
    List<String> pages = new ArrayList<>();

    for (String before = "now"; !before.isEmpty(); ) {
      var page = sendGet("last=3&before=" + before);
      pages.add(page.body());
      before = getHeader(page, "Gemlog-Previous-Offset");
      client.append(log, new byte[0]).join();
    }

    assertThat(pages).containsExactly("ghi", "def", "bc");
  }

  @Test
  void previousOffsetDoesNotContinueInARecreatedLog() {
    String before = getHeader(sendGet("last=3"), "Gemlog-Previous-Offset");
    client.delete(log).join();
    client.append(log, new byte[1]).join();

    assertError(sendGet("last=3&before=" + before), 410, "deleted");
  }

  @Test
  void liveReadOmitsNewEntriesThatPrecedeSince() {
    var poll = api.sendAsync("GET", path + "?offset=9&since=2000&limit=1&live=long-poll", "");
    try (Stream<String> lines =
        api.openStream(path + "?since=2000&live=sse&format=entries").body()) {
      importEntry(10, 1999);
      client.importEntries(log, 11, 2000, List.of(new byte[] {'k'}, new byte[] {'l'})).join();

      assertThat(lines.filter(line -> line.contains("\"number\"")).findFirst().orElseThrow())
          .startsWith("data:[{\"number\":11,");
      assertThat(poll.join().body()).isEqualTo("k");
    }
  }

  @Test
  void timeSplitsALogWhoseImportedTimestampsFall() {
    importEntry(10, 50);
    importEntry(11, 950);

    assertThat(sendGet("until=850").body()).isEqualTo("abcdefgh");
    assertThat(sendGet("since=850").body()).isEqualTo("ijk");
  }

  @Test
  void appendFollowsAnImportedFutureTimestampOnlyInItsOwnLog() throws IOException {
    long futureMillis = 1L << 50;
    importEntry(10, futureMillis);
    int shardCount = CLUSTER.getCluster().getLayout().shardCount();
    String neighbor =
        Stream.generate(() -> UUID.randomUUID().toString())
            .filter(name -> getShard(name, shardCount) == getShard(log, shardCount))
            .findFirst()
            .orElseThrow();

    assertThat(appendEntry(log).timestampMillis()).isEqualTo(futureMillis);
    assertThat(appendEntry(neighbor).timestampMillis()).isLessThan(futureMillis);
    assertThat(appendEntry(neighbor).timestampMillis()).isLessThan(futureMillis);
  }

  @Test
  void javaClientSelectsEntries() {
    LogSlice page = client.read(log, ALL.withBefore(6).withLast(2)).join();
    LogSlice limited = client.read(log, ALL.withSince(300).withUntil(800), 2).join();

    assertThat(page.entries()).extracting(Entry::number).containsExactly(4L, 5L);
    assertThat(page.isAtEnd()).isTrue();
    assertThat(limited.entries()).extracting(Entry::number).containsExactly(3L, 4L);
    assertThat(limited.range()).isEqualTo(new EntryRange(3, 7));
    assertThat(limited.isAtEnd()).isFalse();
    assertThat(client.read(log, ALL.withSince(450), 0).join().getCursor().entryNumber())
        .isEqualTo(4);
    assertThatThrownBy(() -> client.read(log, ALL.withLast(-1)).join())
        .hasMessageContaining("lastCount=-1");
  }

  @Test
  void javaClientNeverOmitsTheNewestOfTheLastEntries() {
    client.appendBatch(log, Collections.nCopies(8, new byte[1 << 20])).join();

    assertThat(client.read(log, ALL.withBefore(17).withLast(7)).join().entries())
        .extracting(Entry::number)
        .containsExactly(10L, 11L, 12L, 13L, 14L, 15L, 16L);
    try (GemlogClient small = CLUSTER.createClientBuilder().maxResultBytes(1 << 20).build()) {
      assertThatThrownBy(() -> small.read(log, ALL.withLast(7)).join())
          .hasMessageContaining("maxResultBytes=1048576");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--limit=2, ab",
    "--before=6 --last=2, de",
    "--from=3 --limit=2, cd",
    "--since=300 --until=1970-01-01T00:00:00.501Z, cde",
    "--since=1970-01-01T01:00:00.850+01:00, i",
    "--since=901, ''",
  })
  void commandSelectsEntries(String options, String expected) {
    assertThat(runRead(options).assertSuccess().replace("\n", "")).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "--since=Tuesday, Tuesday",
    "--limit=-1, --limit",
    "--before=0, --before",
    "--until=5 --follow, --follow",
  })
  void commandRefusesInvalidOptions(String options, String message) {
    runRead(options).assertFailure(2, message);
  }

  private CommandResult runRead(String options) {
    return CLUSTER.runCommand(("read " + log + " " + options).split(" ", -1));
  }

  private HttpResponse<String> sendGet(String query) {
    return api.send("GET", path + "?" + query, "");
  }

  private Entry appendEntry(String name) {
    client.append(name, new byte[0]).join();
    return client.readLast(name, 1).join().entries().getFirst();
  }

  private void importEntry(int number, long timestampMillis) {
    byte[] letter = Character.toString('a' + number - 1).getBytes(UTF_8);
    client.importEntries(log, number, timestampMillis, List.of(letter)).join();
  }

  private static int getShard(String name, int shardCount) {
    return LogName.of(name).getRangeIndex(shardCount);
  }
}
