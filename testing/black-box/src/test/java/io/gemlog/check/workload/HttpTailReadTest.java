package io.gemlog.check.workload;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.workload.HttpTailRead.Failure;
import io.gemlog.check.workload.HttpTailRead.Page;
import io.gemlog.check.workload.HttpTailRead.Response;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class HttpTailReadTest {
  private static final int FULL_BYTES = HttpTailRead.MAX_RESPONSE_BYTES;

  @Test
  void completeResponseTellsTheEnd() throws IOException {
    assertSlice(readLastThree(Map.of("last=3", createPage(5, 7, 20, true))), 7, 5L, 6L, 7L);
  }

  @Test
  void continuationOmitsEntriesThatTheFirstResponseDidNotSee() throws IOException {
    Outcome outcome =
        readLastThree(
            Map.of(
                "last=3", createPage(5, 5, FULL_BYTES, false),
                "offset=5", createPage(6, 6, FULL_BYTES, false),
                "offset=6", createPage(7, 9, 20, true)));
    assertSlice(outcome, 7, 5L, 6L, 7L);
  }

  @Test
  void continuationThatEndsEarlyDoesNotLowerTheEnd() throws IOException {
    Outcome outcome =
        readLastThree(
            Map.of(
                "last=3", createPage(5, 5, FULL_BYTES, false),
                "offset=5", createPage(6, 6, 20, true)));
    assertSlice(outcome, 7, 5L, 6L);
  }

  @Test
  void earlyEndBelowTheSizeLimitIsUndocumented() throws IOException {
    assertThat(readLastThree(Map.of("last=3", createPage(5, 6, 20, false))))
        .isInstanceOf(Outcome.Undocumented.class);
  }

  @Test
  void responseWithAllEntriesMustBeUpToDate() throws IOException {
    assertThat(readLastThree(Map.of("last=3", createPage(5, 7, FULL_BYTES / 3, false))))
        .isInstanceOf(Outcome.Undocumented.class);
  }

  @Test
  void failedContinuationIsTheOutcome() throws IOException {
    Outcome rejected = new Outcome.Rejected("503");
    Map<String, Response> responses =
        Map.of("last=3", createPage(5, 5, FULL_BYTES, false), "offset=5", new Failure(rejected));
    assertThat(readLastThree(responses)).isEqualTo(rejected);
  }

  private static Outcome readLastThree(Map<String, Response> responses) throws IOException {
    return HttpTailRead.readLast(parameter -> requireNonNull(responses.get(parameter)), 3);
  }

  private static Page createPage(long first, long last, int entryBytes, boolean upToDate) {
    List<Entry> entries =
        LongStream.rangeClosed(first, last)
            .mapToObj(number -> new Entry(number, 0, new byte[entryBytes]))
            .toList();
    return new Page(entries, last, upToDate);
  }

  private static void assertSlice(Outcome outcome, long expectedLast, Long... expectedNumbers) {
    Outcome.Slice slice = (Outcome.Slice) outcome;
    assertThat(slice.lastEntryNumber()).isEqualTo(expectedLast);
    assertThat(slice.entries()).map(ObservedEntry::number).containsExactly(expectedNumbers);
  }
}
