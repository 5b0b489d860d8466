package io.gemlog.cli.node;

import static io.gemlog.cli.node.AsynchronousOutput.MAX_BUFFERED_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AsynchronousOutputTest {
  @Test
  void blockedTargetDelaysNoCallerAndLosesOnlyTheExcess() {
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    AsynchronousOutput output =
        new AsynchronousOutput(
            new PrintStream(written, false, US_ASCII) {
              @Override
              public void writeBytes(byte[] bytes) {
                blocked.complete(true);
                released.join();
                super.writeBytes(bytes);
              }
            });
    String filler = "b".repeat(MAX_BUFFERED_BYTES);

    output.write('a');
    blocked.join();
    output.write(filler.getBytes(US_ASCII), 0, filler.length());
    output.write(new byte[7], 0, 7);
    output.waitUntilWritten(Duration.ofMillis(1));
    assertThat(written.size()).isZero();

    released.complete(true);
    output.waitUntilWritten(Duration.ofMinutes(1));
    assertThat(written.toString(US_ASCII)).startsWith("a" + filler).contains("droppedBytes=7");
  }
}
