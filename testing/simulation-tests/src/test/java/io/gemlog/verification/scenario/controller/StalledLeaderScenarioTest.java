package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No controller answers for longer than the servers' timeout. */
final class StalledLeaderScenarioTest extends ShardScenario {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serversFetchTheWholeViewOnlyFromARestartedController(boolean restarts) {
    runFor(ofSeconds(2));
    var wholeFetches = messages.select(FetchView.class).where(fetch -> fetch.afterIndex() == 0);
    var answers = messages.select(Leadership.class).drop();
    if (restarts) {
      cluster.getControllers().forEach(this::crash);
      cluster.getControllers().forEach(this::restart);
    }
    runFor(ofSeconds(5));

    answers.stopDropping();
    runFor(ofSeconds(5));

    assertThat(wholeFetches.wasSent()).isEqualTo(restarts);
    removeBackup2();
    append("b");
  }
}
