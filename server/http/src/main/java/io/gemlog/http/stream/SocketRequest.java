package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.SocketHandshake;
import java.security.SecureRandom;

/**
 * Opens a WebSocket. Its first message identifies the cluster, so that a client sends nothing to
 * one that was recreated.
 */
final class SocketRequest {

  /** Lets a client behind a balancer tell whether two sockets lead to the same process. */
  private static final String INSTANCE_ID = Long.toHexString(new SecureRandom().nextLong());

  private final GemlogClient client;
  private final int serverId;
  private final Exchange exchange;
  private final SocketHandshake handshake;

  SocketRequest(GemlogClient client, int serverId, Exchange exchange) {
    this.serverId = serverId;
    this.client = client;
    this.exchange = exchange;
    this.handshake = new SocketHandshake(exchange);
  }

  /** The client must know its cluster. */
  void acceptSocket() {
    long bootstrapId = client.getBootstrapId();
    handshake.acceptSocket(
        Json.encodeValue(
            json -> {
              json.writeStartObject();
              json.writeStringField("clusterTag", exchange.getOffsets().getClusterTag());
              json.writeStringField("instanceId", INSTANCE_ID);
              json.writeStringField("serverId", Integer.toString(serverId));
              json.writeStringField("domainId", Integer.toString(handshake.getDomainId(serverId)));
              json.writeStringField("clockMillis", Long.toString(client.estimateClockMillis()));
              if (bootstrapId != 0) {
                json.writeStringField("bootstrapId", Long.toHexString(bootstrapId));
              }
              json.writeEndObject();
            }));
  }
}
