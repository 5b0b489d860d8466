package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.transport.Exchange;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Deletes or trims an existing log, under the condition of If-Match. */
public final class RemoveRequest extends WriteRequest {

  private final Function<WriteCondition, CompletableFuture<Acknowledgment>> removal;

  public RemoveRequest(
      GemlogClient client,
      Exchange exchange,
      String log,
      Function<WriteCondition, CompletableFuture<Acknowledgment>> removal) {
    super(client, exchange, log);

    this.removal = removal;
  }

  @Override
  public void start() {
    awaitAttempt(
        removal.apply(
            precondition.createCondition(WriteCondition.Existence.PRESENT, LogProperties.EMPTY)));
  }

  @Override
  void handleState(LogState state) {
    StreamErrors.checkExists(log, state);
    precondition.checkLastEntryNumber(state);
    start();
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    exchange.respond(NO_CONTENT, exchange.createHeaders());
  }
}
