package io.gemlog.check.checker;

import static io.gemlog.check.checker.HistoryBuilder.LOG;
import static io.gemlog.check.checker.Promise.AVAILABILITY;
import static io.gemlog.check.checker.Promise.DURABILITY;
import static io.gemlog.check.checker.Promise.LISTING;
import static io.gemlog.check.checker.Promise.NO_ANSWER_WITHOUT_MEMBERS;
import static io.gemlog.check.checker.Promise.RECOVERY;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class CoverageTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void emptyHistoryChecksNothing() {
    assertThat(getCheckedPromises()).isEmpty();
  }

  @Test
  void historyWithoutFaultsOmitsThePromisesAboutThem() {
    history.addAppend(1, 1);
    assertThat(getCheckedPromises())
        .contains(DURABILITY)
        .doesNotContain(NO_ANSWER_WITHOUT_MEMBERS, AVAILABILITY, RECOVERY);
  }

  @Test
  void faultThatLeavesAMemberChecksAvailability() {
    history.addFault(Set.of(), Set.of(LOG), true);
    assertThat(getCheckedPromises()).containsExactly(AVAILABILITY, RECOVERY);
  }

  @Test
  void faultOfAllMembersChecksThatNoneAnswers() {
    history.addFault(Set.of(LOG), Set.of(), true);
    assertThat(getCheckedPromises()).containsExactly(NO_ANSWER_WITHOUT_MEMBERS, RECOVERY);
  }

  @Test
  void listingCountsOnlyIfItSucceeds() {
    history.addOperation(new Request.ListLogs(), new Outcome.Rejected("timeout"));
    assertThat(getCheckedPromises()).isEmpty();
    history.addListing();
    assertThat(getCheckedPromises()).containsExactly(LISTING);
  }

  private List<Promise> getCheckedPromises() {
    return Coverage.of(history.createHistory(Long.MAX_VALUE)).getCheckedPromises();
  }
}
