package io.gemlog.replication.control;

import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.SessionMessage.Hello;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds and checks the {@link Hello} of a data server, which reports the time of {@code clock}.
 */
public record Handshake(LongSupplier clock, String clusterId, int serverId) {
  public static Handshake of(NodeContext node) {
    return of(node, node.loop()::getClockMillis);
  }

  public static Handshake of(NodeContext node, LongSupplier clock) {
    Settings settings = node.settings();
    return new Handshake(
        clock, settings.get(NodeSettings.CLUSTER_ID), NodeSettings.getPartitionId(settings));
  }

  public Hello createHello(long incarnation) {
    return new Hello(
        SessionMessage.PROTOCOL_VERSION,
        clusterId,
        SessionMessage.Role.SERVER,
        serverId,
        incarnation,
        clock.getAsLong(),
        "");
  }

  /** Returns why the sender of {@code hello} must be refused, or null. */
  public @Nullable String findIncompatibility(Hello hello) {
    return hello.findIncompatibility(clusterId);
  }
}
