package io.gemlog.http.stream.write;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.transport.Exchange;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.netty.handler.codec.http.HttpMethod;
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
    if (!state.exists()
        && exchange.getMethod().equals(HttpMethod.DELETE)
        && !ForkLinks.isReserved(state)) {
      discardUnfinishedFork(state);
      return;
    }
    StreamErrors.checkExists(log, state);
    precondition.checkLastEntryNumber(state);
    start();
  }

  /** Frees the quota that the copy uses, or else reports the {@code absent} log. */
  private void discardUnfinishedFork(LogState absent) {
    WriteCondition requested =
        precondition.createCondition(WriteCondition.Existence.ANY, LogProperties.EMPTY);
    if (!requested.isSatisfiedBy(absent)) {
      StreamErrors.checkExists(log, absent);
    }
    var condition =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER,
            WriteCondition.Existence.PRESENT,
            requested.expectedProperties().addUpdates(ForkProperties.ANY_STAGED),
            requested.identity());
    exchange.await(
        exchange.bindToken(client).deleteIf(log, condition),
        this::handleAcknowledgment,
        failure -> {
          if (unwrapFailure(failure) instanceof ConflictException) {
            StreamErrors.checkExists(log, absent);
          }
          exchange.fail(failure);
        });
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    exchange.respond(NO_CONTENT, exchange.createHeaders());
  }
}
