package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The close that the stock Yjs provider sends when it disconnects. Taken literally, it would close
 * the document for every editor. It ends the producer's epoch instead: the provider reconnects with
 * the same id at sequence 0, and without a new epoch its updates would count as duplicates.
 */
final class YjsDisconnectRequest extends WriteRequest {
  private static final Pattern PRODUCER_ID = Pattern.compile("(.+)-[0-9]+");

  private final Producer producer;
  private final long clockMillis;

  YjsDisconnectRequest(GemlogClient client, Exchange exchange, String log, long clockMillis) {
    super(client, exchange, log);
    this.producer = requireNonNull(Producer.parseHeaders(exchange));
    this.clockMillis = clockMillis;
  }

  /** The provider writes to BASE/docs/DOCUMENT as the producer DOCUMENT-CLIENT_NUMBER. */
  static boolean matches(Exchange exchange, String log) {
    String id = exchange.findHeader(StreamHeaders.PRODUCER_ID);
    if (id == null || !StreamHeaders.requestsClose(exchange) || exchange.getBody().length > 0) {
      return false;
    }
    Matcher matcher = PRODUCER_ID.matcher(id);
    return matcher.matches() && ("/" + log).endsWith("/docs/" + matcher.group(1));
  }

  @Override
  void start() {
    readState();
  }

  @Override
  void handleState(LogState state) {
    StreamErrors.checkExists(log, state);
    Producer accepted = producer.findAccepted(state);
    // An unknown producer with a sequence above 0 has sent an update that may still take effect.
    boolean needsNewEpoch =
        accepted == null ? producer.sequence() > 0 : accepted.epoch() <= producer.epoch();
    if (!needsNewEpoch || LifecycleProperties.isClosed(state)) {
      respond(state.lastEntryNumber());
      return;
    }
    Map<String, String> expected = new TreeMap<>();
    Map<String, String> updates = new TreeMap<>();
    producer.expectUnchanged(state, expected);
    new Producer(producer.id(), producer.epoch() + 1, 0).addUpdates(clockMillis, updates);
    var condition =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER,
            WriteCondition.Existence.PRESENT,
            LogProperties.of(expected));
    awaitAttempt(client.appendBatchIf(log, condition, List.of(), LogProperties.of(updates)));
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    respond(acknowledgment.lastEntryNumber());
  }

  private void respond(long lastEntryNumber) {
    ResponseHeaders headers = exchange.createHeaders();
    StreamHeaders.addPosition(exchange, headers, lastEntryNumber, /* closed= */ false);
    exchange.respond(NO_CONTENT, headers);
  }
}
