package io.gemlog.replication.control;

import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import org.jspecify.annotations.Nullable;

/** Builds and checks the {@link Hello} of a data server. */
public record Handshake(EventLoop loop, String clusterId, int serverId) {
  public static Handshake of(NodeContext node) {
    Settings settings = node.settings();
    return new Handshake(
        node.loop(), settings.get(NodeSettings.CLUSTER_ID), settings.get(NodeSettings.ID));
  }

  public Hello createHello(long incarnation) {
    return new Hello(
        SessionMessage.PROTOCOL_VERSION,
        clusterId,
        SessionMessage.Role.SERVER,
        serverId,
        incarnation,
        loop.getClockMillis(),
        "");
  }

  /** Returns why the sender of {@code hello} must be refused, or null. */
  public @Nullable String findIncompatibility(Hello hello) {
    return hello.findIncompatibility(clusterId);
  }
}
