package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the retention of an existing log. */
public final class RetentionRequest extends WriteRequest {
  private final LogProperties updates;
  private final @Nullable Long expectedRevision;

  /** {@code mark} is the update that declares the log snapshotted, or empty. */
  public RetentionRequest(GemlogClient client, Exchange exchange, String log, LogProperties mark) {
    super(client, exchange, log);
    LogProperties limits = RetentionHeaders.parseLimits(exchange);
    if (limits.isEmpty()) {
      throw HttpError.ofInvalid("the request needs Gemlog-Retain-Entries or Gemlog-Retain-Seconds");
    }
    this.expectedRevision = StreamHeaders.parseRevision(exchange);
    this.updates = limits.addUpdates(mark).addUpdates(createRevisionProperty(/* increment= */ 1));
  }

  private LogProperties createRevisionProperty(int increment) {
    return expectedRevision == null
        ? LogProperties.EMPTY
        : LogRevision.toProperty(expectedRevision + increment);
  }

  @Override
  void start() {
    WriteCondition condition =
        precondition.createCondition(
            WriteCondition.Existence.PRESENT, createRevisionProperty(/* increment= */ 0));
    awaitAttempt(client.appendBatchIf(log, condition, List.of(), updates));
  }

  @Override
  List<String> getStateKeys() {
    return Stream.concat(super.getStateKeys().stream(), Stream.of(LogRevision.KEY)).toList();
  }

  @Override
  void handleState(LogState state) {
    StreamErrors.checkExists(log, state);
    if (LifecycleProperties.isClosed(state)) {
      throw new HttpError(CONFLICT, "closed", "log=" + log + " is closed");
    }
    precondition.checkLastEntryNumber(state);
    StreamErrors.checkRevision(log, state, expectedRevision);
    start();
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    exchange.respond(NO_CONTENT, exchange.createHeaders());
  }
}
