package io.gemlog.cli.acceptance;

import static io.gemlog.runtime.security.Operation.APPEND;
import static io.gemlog.runtime.security.Operation.MANAGE;
import static io.gemlog.runtime.security.Operation.READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.client.ConflictException;
import io.gemlog.client.ForkRequest;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCredentials;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.Operation;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What a fork may set without {@code manage}, on real processes. */
@Timeout(120)
final class ForkSecurityAcceptanceTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(1, 1, new LaunchOptions().enableSecurity());

  private static GemlogClient createClient(Operation... operations) throws IOException {
    var token =
        new AccessToken(
            "editor", List.of(operations), List.of(""), Instant.now().plusSeconds(3600));
    LocalCredentials credentials = CLUSTER.getCluster().getCredentials();
    return GemlogClient.builder(CLUSTER.getCluster().getBootstrapAddresses())
        .timeout(ClusterExtension.TIMEOUT)
        .tls(ClientTls.readFrom(credentials.getCaFile()))
        .token(credentials.issueToken(token))
        .build();
  }

  private static LogProperties createTtl(int seconds) {
    return LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, Integer.toString(seconds)));
  }

  @Test
  void deleteWithoutManageRemovesOnlyTheCopyOfAFork() throws IOException {
    try (GemlogClient editor = createClient(READ, APPEND)) {
      editor.append("published", new byte[1]).join();

      assertThatThrownBy(deleteStaged(editor, "0123")::join)
          .hasCauseInstanceOf(ConflictException.class);
      for (String value : List.of("", "*", ForkProperties.FENCED)) {
        assertThatThrownBy(deleteStaged(editor, value)::join)
            .hasMessageContaining("operation=manage");
      }
    }
  }

  private static CompletableFuture<?> deleteStaged(GemlogClient client, String stagingId) {
    var staged = LogProperties.of(Map.of(ForkProperties.STAGED, stagingId));
    return client.deleteIf("published", WriteCondition.NONE.withExpectedProperties(staged));
  }

  @Test
  void forkInheritsAnExpiryButCannotChooseOne() throws IOException {
    try (GemlogClient owner = createClient(APPEND, MANAGE);
        GemlogClient editor = createClient(READ, APPEND)) {
      owner
          .appendBatchIf(
              "source",
              WriteCondition.NONE,
              Collections.nCopies(4, new byte[600_000]),
              createTtl(600))
          .join();

      var chosen = new ForkRequest("source", "fork", null, List.of(), createTtl(5));
      assertThatThrownBy(editor.fork(chosen)::join).hasMessageContaining("operation=manage");
      assertThat(editor.append("fork", new byte[1]).join().lastEntryNumber()).isEqualTo(1);

      editor.fork("source", "inherited").join();
      assertThat(editor.getState("inherited").join().properties()).isEqualTo(createTtl(600));
    }
  }
}
