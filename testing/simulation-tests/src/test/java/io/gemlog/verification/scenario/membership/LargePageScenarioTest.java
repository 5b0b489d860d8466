package io.gemlog.verification.scenario.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A page of {@code transfer-page-size} and the largest entry together exceed a frame. */
final class LargePageScenarioTest extends ShardScenario {
  LargePageScenarioTest() {
    super(
        /* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.TRANSFER_PAGE_SIZE, "8MiB"));
  }

  @Test
  void learnerCopiesTheLargestEntryAfterAnAlmostFullPage() {
    removeBackup2();
    awaitResult(client.append(LOG, new byte[7 << 20]));
    awaitResult(client.append(LOG, new byte[Limits.MAX_ENTRY_BYTES]));
    var fragments = messages.select(PageFragment.class);
    var results = messages.select(ChangesResult.class).where(result -> result.page() != null);
    restart(backup2);
    waitUntil(() -> getMembers().contains(backup2));

    // The simulated network has no frame limit.
    Map<Long, Long> sizesByRequestId = new HashMap<>();
    results
        .getSent()
        .forEach(
            result ->
                sizesByRequestId.put(
                    result.requestId(), requireNonNull(result.page()).estimateBytes()));
    fragments
        .getSent()
        .forEach(
            fragment ->
                sizesByRequestId.merge(
                    fragment.requestId(), (long) fragment.bytes().length, Long::sum));
    assertThat(sizesByRequestId.values())
        .anyMatch(sizeBytes -> sizeBytes > Limits.MAX_ENTRY_BYTES)
        .allMatch(sizeBytes -> sizeBytes < Limits.MAX_FRAME_BYTES);
  }
}
