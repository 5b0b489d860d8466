package io.gemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Sends requests to one server. {@code headers} alternate between names and values. */
public record HttpApi(HttpClient client, String baseUrl, HttpClient.Version version) {
  public HttpApi(HttpClient client, String baseUrl) {
    this(client, baseUrl, HttpClient.Version.HTTP_1_1);
  }

  /** Returns the API of the first server of a cluster with credentials. */
  public static HttpApi connectSecurely(LocalCluster cluster, HttpClient.Version version) {
    try (InputStream file = Files.newInputStream(cluster.getCredentials().getCaFile())) {
      KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
      authorities.load(null, null);
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(file));
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(authorities);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      HttpClient client = HttpClient.newBuilder().sslContext(context).build();
      return new HttpApi(client, cluster.getServer(1).getHttpUrl(), version);
    } catch (IOException | GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  public HttpResponse<String> send(String method, String path, String body, String... headers) {
    return sendAsync(method, path, body, headers).join();
  }

  public CompletableFuture<HttpResponse<String>> sendAsync(
      String method, String path, String body, String... headers) {
    return client.sendAsync(createRequest(method, path, body, headers), BodyHandlers.ofString());
  }

  /** Appends plain text, and returns the status. */
  public int appendAsProducer(
      String path, String text, String producerId, int epoch, int sequence, String... headers) {
    List<String> allHeaders = new ArrayList<>(List.of(headers));
    allHeaders.addAll(List.of("Content-Type", "text/plain", "Producer-Id", producerId));
    allHeaders.addAll(List.of("Producer-Epoch", "" + epoch, "Producer-Seq", "" + sequence));
    return send("POST", path, text, allHeaders.toArray(String[]::new)).statusCode();
  }

  /** Returns once the response has started, with its lines as they arrive. */
  public HttpResponse<Stream<String>> openStream(String path, String... headers) {
    return client.sendAsync(createRequest("GET", path, "", headers), BodyHandlers.ofLines()).join();
  }

  private HttpRequest createRequest(String method, String path, String body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(baseUrl + path))
            .version(version)
            .timeout(ClusterExtension.TIMEOUT)
            .method(method, HttpRequest.BodyPublishers.ofString(body));
    return (headers.length == 0 ? request : request.headers(headers)).build();
  }

  public static String getHeader(HttpResponse<?> response, String name) {
    return response.headers().firstValue(name).orElse("");
  }

  public static void assertError(
      HttpResponse<String> response, int status, String... messageParts) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(getHeader(response, "Gemlog-Outcome")).isEqualTo("rejected");
    assertThat(response.body()).contains(messageParts);
  }
}
