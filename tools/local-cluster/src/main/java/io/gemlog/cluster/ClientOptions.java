package io.gemlog.cluster;

import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The picocli mixin through which a client command locates its cluster. */
public final class ClientOptions {
  private static final String BOOTSTRAP_VARIABLE = "GEMLOG_BOOTSTRAP";
  private static final int MAX_TIMEOUT_SECONDS = 86_400;

  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      description = "Any data servers. Default: GEMLOG_BOOTSTRAP, then the default local cluster.")
  private @Nullable String bootstrap;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Use the local cluster in DIR, unless --bootstrap is given.")
  private @Nullable Path directory;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = TimeoutConverter.class,
      description = "Limit for each request, retries included. Default: 10.")
  private Duration timeout = Duration.ofSeconds(10);

  @Mixin private final CredentialOptions credentialOptions = new CredentialOptions();

  public Duration getTimeout() {
    return timeout;
  }

  /** Returns the value of {@code --directory}, or null. */
  public @Nullable Path getDirectory() {
    return directory;
  }

  /** Returns whether an option or the environment names a cluster. */
  public boolean hasExplicitCluster() {
    return directory != null || !getBootstrapText().isBlank();
  }

  /** Returns the addresses of data servers. */
  public List<Address> getBootstrapAddresses() throws IOException {
    return getAddresses(Role.SERVER);
  }

  /** Returns a builder with the addresses, the credentials and the timeout. */
  public ClientBuilder createClientBuilder() throws IOException {
    return createClientBuilder(getBootstrapAddresses(), findLocalCluster());
  }

  /** Returns a builder for a cluster that the caller has located, and that may be local. */
  public ClientBuilder createClientBuilder(List<Address> addresses, @Nullable LocalCluster cluster)
      throws IOException {
    return getCredentials(cluster)
        .createClientBuilder(addresses)
        .clusterId(getClusterId(cluster))
        .timeout(timeout);
  }

  public GemlogClient connect() throws IOException {
    return createClientBuilder().build();
  }

  /** Connects to a local cluster through its controllers, which answer while servers are down. */
  public AdminClient connectAdmin() throws IOException {
    LocalCluster cluster = findLocalCluster();
    return getCredentials(cluster)
        .connectAdmin(getAddresses(Role.CONTROLLER), getClusterId(cluster), timeout);
  }

  /** Another cluster may have taken the ports of a local one that is stopped. */
  private static String getClusterId(@Nullable LocalCluster cluster) {
    return cluster == null ? "" : cluster.getClusterId();
  }

  /** Returns the credentials from the options, or else those of the owner of {@code cluster}. */
  public ClientCredentials getCredentials(@Nullable LocalCluster cluster) throws IOException {
    return credentialOptions.getCredentials(
        cluster == null ? ClientCredentials.NONE : cluster.createOwnerCredentials());
  }

  private List<Address> getAddresses(Role localRole) throws IOException {
    LocalCluster cluster = findLocalCluster();
    if (cluster != null) {
      return cluster.getLayout().getAddresses(localRole);
    }
    if (bootstrap == null && getBootstrapText().isBlank()) {
      return ClusterLayout.DEFAULT.getAddresses(localRole);
    }
    try {
      return Address.parseList(getBootstrapText());
    } catch (IllegalArgumentException e) {
      String source = bootstrap == null ? BOOTSTRAP_VARIABLE : "--bootstrap";
      throw new ParameterException(command.commandLine(), source + ": " + e.getMessage(), e);
    }
  }

  private String getBootstrapText() {
    return bootstrap != null ? bootstrap : System.getenv().getOrDefault(BOOTSTRAP_VARIABLE, "");
  }

  /** Prefers a running cluster in the default directory to whatever has the default ports. */
  private @Nullable LocalCluster findLocalCluster() throws IOException {
    if (bootstrap == null && directory != null) {
      return LocalCluster.open(directory);
    }
    if (bootstrap == null
        && getBootstrapText().isBlank()
        && LocalCluster.existsIn(LocalCluster.getDefaultDirectory())) {
      LocalCluster cluster = LocalCluster.open(LocalCluster.getDefaultDirectory());
      if (cluster.getNodes().stream().anyMatch(LocalNode::isRunning)) {
        return cluster;
      }
    }
    return null;
  }

  static final class TimeoutConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      double seconds = text.matches("[0-9]*\\.?[0-9]+") ? Double.parseDouble(text) : 0;
      if (seconds < 0.001 || seconds > MAX_TIMEOUT_SECONDS) {
        throw new TypeConversionException(
            "\"%s\" is not a number of seconds between 0.001 and %d"
                .formatted(text, MAX_TIMEOUT_SECONDS));
      }
      return Duration.ofNanos(Math.round(seconds * 1e9));
    }
  }
}
