package io.gemlog.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.runtime.TextFiles;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.BiFunction;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Builds TLS 1.3 contexts from PEM files. They use BoringSSL if netty-tcnative is on the class
 * path, and the JDK otherwise. A connecting side always verifies the host name.
 */
final class TlsContexts {
  private static final String PROTOCOL = "TLSv1.3";

  private TlsContexts() {}

  /** Returns a client's context, which trusts only {@code caFile}. */
  static SslContext createClientContext(Path caFile) throws IOException {
    return startClientBuilder().trustManager(readCertificates(caFile)).protocols(PROTOCOL).build();
  }

  /**
   * Returns a listener's context that offers HTTP/2 and HTTP/1.1. It asks for no certificate, since
   * a browser would prompt.
   */
  static SslContext createHttpContext(Path certificateFile, Path keyFile) throws IOException {
    return buildContext(
        certificateFile,
        keyFile,
        (chain, key) ->
            SslContextBuilder.forServer(chain, key)
                .applicationProtocolConfig(
                    new ApplicationProtocolConfig(
                        ApplicationProtocolConfig.Protocol.ALPN,
                        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                        ApplicationProtocolNames.HTTP_2,
                        ApplicationProtocolNames.HTTP_1_1)));
  }

  /** Returns a listener's context that accepts nodes with a certificate and clients without. */
  static SslContext createAcceptorContext(Path certificateFile, Path keyFile, Path caFile)
      throws IOException {
    List<X509Certificate> authorities = readCertificates(caFile);
    return buildContext(
        certificateFile,
        keyFile,
        (chain, key) ->
            SslContextBuilder.forServer(chain, key)
                .trustManager(authorities)
                .clientAuth(ClientAuth.OPTIONAL));
  }

  /** Returns the context with which a node connects to another. */
  static SslContext createConnectorContext(Path certificateFile, Path keyFile, Path caFile)
      throws IOException {
    List<X509Certificate> authorities = readCertificates(caFile);
    return buildContext(
        certificateFile,
        keyFile,
        (chain, key) -> startClientBuilder().keyManager(chain, key).trustManager(authorities));
  }

  /** Returns a verifier of chains outside a handshake, which trusts only {@code authorities}. */
  static X509TrustManager createTrustManager(List<X509Certificate> authorities) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate authority : authorities) {
        store.setCertificateEntry(String.valueOf(store.size()), authority);
      }
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a trust manager: " + e.getMessage(), e);
    }
  }

  private static SslContextBuilder startClientBuilder() {
    return SslContextBuilder.forClient().endpointIdentificationAlgorithm("HTTPS");
  }

  private static SslContext buildContext(
      Path certificateFile,
      Path keyFile,
      BiFunction<InputStream, InputStream, SslContextBuilder> builder)
      throws IOException {
    try {
      return builder
          .apply(
              decodePem(certificateFile, Files.readAllBytes(certificateFile)),
              decodePem(keyFile, Files.readAllBytes(keyFile)))
          .protocols(PROTOCOL)
          .build();
    } catch (IllegalArgumentException | SSLException e) {
      throw new IOException(
          "certificate file=%s and key file=%s are not a PEM chain and its unencrypted PKCS#8 key, which `openssl pkey` writes: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  private static InputStream decodePem(Path file, byte[] contents) throws IOException {
    // Concatenation joins two boundaries if the first file lacks its final line feed.
    String text =
        TextFiles.decodeStrippedText(file, contents)
            .replace("----------BEGIN", "-----\n-----BEGIN");
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }

  static List<X509Certificate> readCertificates(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    try (InputStream input =
        isDer(bytes) ? new ByteArrayInputStream(bytes) : omitKeys(decodePem(file, bytes))) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException("file=" + file + " holds no PEM certificate: " + e.getMessage(), e);
    }
  }

  /** The file of a certificate may also hold its key. */
  private static InputStream omitKeys(InputStream pem) throws IOException {
    String text = new String(pem.readAllBytes(), UTF_8);
    return new ByteArrayInputStream(
        text.replaceAll("(?s)-----BEGIN [A-Z ]*(KEY|PARAMETERS)-----.*?-----END [A-Z ]*-----", "")
            .strip()
            .getBytes(UTF_8));
  }

  /** Recognizes an ASN.1 sequence with a length of two bytes, which is not valid UTF-8. */
  private static boolean isDer(byte[] bytes) {
    return bytes.length > 1 && bytes[0] == 0x30 && bytes[1] == (byte) 0x82;
  }

  /** Returns whether the subject of {@code certificate} includes {@code OU=unit}. */
  static boolean hasOrganizationalUnit(X509Certificate certificate, String unit) {
    try {
      return new LdapName(certificate.getSubjectX500Principal().getName())
          .getRdns().stream()
              .anyMatch(name -> name.getType().equals("OU") && name.getValue().equals(unit));
    } catch (InvalidNameException e) {
      return false;
    }
  }
}
