package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;

/** The settings of a node's credentials. A node has either all four files or none. */
public final class SecuritySettings {
  public static final Setting<String> TLS_CERTIFICATE_FILE =
      Setting.ofText(
          "tls-certificate-file",
          "",
          "PEM certificate chain of this node, for the host of its address, with the cluster id as"
              + " the subject's OU.");
  public static final Setting<String> TLS_KEY_FILE =
      Setting.ofText("tls-key-file", "", "PEM private key of this node, in PKCS#8 format.");
  public static final Setting<String> TLS_CA_FILE =
      Setting.ofText("tls-ca-file", "", "PEM certificates of the CAs that sign node certificates.");
  public static final Setting<String> TOKEN_KEY_FILE =
      Setting.ofText(
          "token-key-file",
          "",
          "Keys that verify access tokens and heartbeats, from `gemlog token add-key`.");
  public static final Setting<Boolean> INSECURE =
      Setting.ofBoolean(
          "insecure",
          "Listen beyond loopback without credentials. Whoever reaches the port controls the"
              + " cluster.");

  static final List<Setting<String>> FILES =
      List.of(TLS_CERTIFICATE_FILE, TLS_KEY_FILE, TLS_CA_FILE, TOKEN_KEY_FILE);

  public static final List<Setting<?>> ALL =
      List.of(TLS_CERTIFICATE_FILE, TLS_KEY_FILE, TLS_CA_FILE, TOKEN_KEY_FILE, INSECURE);

  private SecuritySettings() {}

  /** Returns whether all files are set, or throws {@link IllegalArgumentException} if only some. */
  public static boolean hasCredentials(Settings settings) {
    List<String> missing =
        FILES.stream().filter(file -> settings.get(file).isEmpty()).map(Setting::name).toList();
    checkArgument(
        missing.isEmpty() || missing.size() == FILES.size(),
        "the node's credentials are incomplete: settings %s are missing",
        missing);
    return missing.isEmpty();
  }

  /** Throws if listening on {@code bindHost} would expose a node that has no credentials. */
  public static void checkBindHost(Settings settings, String bindHost) throws IOException {
    if (!hasCredentials(settings) && !settings.get(INSECURE) && !isLoopback(bindHost)) {
      throw new IOException(
          "bind-host=%s is beyond loopback: set %s, or pass --insecure on a trusted network"
              .formatted(bindHost, FILES.stream().map(Setting::name).toList()));
    }
  }

  private static boolean isLoopback(String host) throws IOException {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      throw new IOException("bind-host=" + host + " is an unknown host", e);
    }
  }
}
