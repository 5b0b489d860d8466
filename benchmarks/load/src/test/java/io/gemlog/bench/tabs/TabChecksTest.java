package io.gemlog.bench.tabs;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Workload;
import io.gemlog.cluster.ClientCredentials;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plants wrong answers in what a tab receives. */
class TabChecksTest {
  private final TabContext context;
  private final CheckedLog log;
  private final CheckedSubscription subscription;
  private final List<CheckedAppend> appends = new ArrayList<>();

  TabChecksTest() throws IOException {
    context =
        new TabContext(
            Workload.load("tabs", Map.of()).tabs(),
            new Endpoints(List.of(), List.of(), ClientCredentials.NONE));
    log = Room.create(context.checker, 0, false).document();
    subscription = new CheckedSubscription(context, log, 2, Latency.DELIVERY);
    subscription.checkPage(createPage());
    for (int entryNumber : new int[] {1, 2, 0}) {
      appends.add(new CheckedAppend(context, log, 40, System.nanoTime(), _ -> {}));
      appends.getLast().handleSave(entryNumber);
    }
  }

  @Test
  void acceptsAndTimesRightAnswers() {
    subscription.checkPage(createPage(1, 2));
    assertThat(subscription.isLagging()).isTrue();
    subscription.checkPage(createPage(3));
    new CheckedSubscription(context, log, 2, Latency.DELIVERY).checkPage(createPage(2, 3));
    readBack(createPage(1, 2, 3).entries());

    assertThat(subscription.isLagging()).isFalse();
    assertThat(context.checker.getViolations().getDescriptions()).isEmpty();
    assertThat(context.metrics.collectInterval().getCount(Latency.DELIVERY)).isEqualTo(3);
  }

  @Test
  void reportsGap() {
    subscription.checkPage(createPage(1, 3));
    assertViolation("got entryNumber=3 instead of 2");
  }

  @Test
  void reportsMissingFirstEntry() {
    subscription.checkPage(createPage(2));
    assertViolation("got entryNumber=2 instead of 1");
  }

  @Test
  void reportsRepeatedDelivery() {
    subscription.checkPage(createPage(1, 2, 2));
    assertViolation("got entryNumber=2 instead of 3");
  }

  @Test
  void reportsCorruptEntry() {
    appends.get(0).data[30] ^= 1;
    subscription.checkPage(createPage(1));
    assertViolation("entryNumber=1 is corrupt");
  }

  @Test
  void reportsEntryOtherThanTheAcknowledgedOne() {
    subscription.checkPage(new LivePage(List.of(createEntry(1, 2)), "offset", true));
    assertViolation("two different appends have entryNumber=1");
  }

  @Test
  void reportsStaleOpen() {
    new CheckedSubscription(context, log, 2, Latency.DELIVERY).checkPage(createPage(1, 2));
    assertViolation("never got the entries from 3 to 3, although it was up to date");
  }

  @Test
  void reportsOpenWithTooFewEntries() {
    new CheckedSubscription(context, log, 2, Latency.DELIVERY).checkPage(createPage(3));
    assertViolation("got entryNumber=3 instead of 2");
  }

  @Test
  void reportsLostSaveWhoseNumberWasUnknown() {
    readBack(createPage(1, 2).entries());
    assertViolation("differ from the acknowledged appends");
  }

  @Test
  void reportsDoubledSave() {
    readBack(List.of(createEntry(1, 1), createEntry(2, 2), createEntry(3, 3), createEntry(4, 3)));
    assertViolation("differ from the acknowledged appends");
  }

  private void readBack(List<Entry> entries) {
    log.subtractFromDigest(entries);
    assertThat(log.checkDigest()).isTrue();
  }

  private LivePage createPage(int... entryNumbers) {
    return new LivePage(
        IntStream.of(entryNumbers).mapToObj(number -> createEntry(number, number)).toList(),
        "offset",
        /* upToDate= */ true);
  }

  private Entry createEntry(int entryNumber, int appendNumber) {
    return new Entry(entryNumber, 0, appends.get(appendNumber - 1).data);
  }

  private void assertViolation(String expectedText) {
    assertThat(context.checker.getViolations().getDescriptions())
        .singleElement()
        .asString()
        .contains(expectedText);
  }
}
