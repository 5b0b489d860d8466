package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import org.junit.jupiter.api.Test;

/** The controllers reboot after a server has become ready, and before it has learned that. */
final class UnseenRegistrationScenarioTest extends DiskExchangeScenario {
  @Test
  void intactDiskIsNoLostView() {
    // The server stays a member, so the shard depends on its view.
    cluster.getServers().forEach(server -> selectProposals(server).drop());
    crash(backup2);
    var reports = messages.select(Report.class).from(backup2);
    restart(backup2);
    waitUntil(reports::wasSent);
    messages.select(ViewUpdate.class).to(backup2).drop();
    cutLinks(backup2, listOtherServers(backup2));
    waitUntil(() -> cluster.getMonitor().getView().getServer(backup2.getId()).ready());
    runFor(ofSeconds(1));

    cluster.getControllers().forEach(this::powerOff);
    startNodes(cluster.getControllers());
    messages.stopDropping();
    network.healAllLinks();
    resetControllerConnections(backup2);
    runFor(ofSeconds(10));

    assertThat(getBlockedShards()).isEmpty();
    assertEntryNumber(client.append(LOG, encode("b")), 2);
  }
}
