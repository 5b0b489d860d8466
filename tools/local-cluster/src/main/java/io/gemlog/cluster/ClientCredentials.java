package io.gemlog.cluster;

import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Address;
import io.gemlog.runtime.security.ClientTls;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a client needs to be admitted to a cluster: TLS and tokens, or neither. */
public record ClientCredentials(@Nullable ClientTls tls, Supplier<String> tokenSupplier) {
  public static final ClientCredentials NONE = new ClientCredentials(null, () -> "");

  public ClientBuilder createClientBuilder(List<Address> bootstrapAddresses) {
    ClientBuilder builder = GemlogClient.builder(bootstrapAddresses);
    return tls == null ? builder : builder.tls(tls).tokenSupplier(tokenSupplier);
  }

  public AdminClient connectAdmin(List<Address> seeds, String clusterId, Duration timeout) {
    return AdminClient.connect(
        seeds, clusterId, timeout, tls, tls == null ? () -> "" : tokenSupplier);
  }
}
