package io.gemlog.runtime.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The CAs that a client trusts. Each node's certificate must also match its host name. */
public final class ClientTls {
  private final Reloadable<SslContext> context;

  private ClientTls(Reloadable<SslContext> context) {
    this.context = context;
  }

  /**
   * Trusts the PEM certificates in {@code caFile}, and no others. Each connection rereads the file,
   * and uses the previous certificates while it is missing or invalid.
   */
  public static ClientTls readFrom(Path caFile) throws IOException {
    return new ClientTls(
        new Reloadable<>(List.of(caFile), () -> TlsContexts.createClientContext(caFile)));
  }

  /** Returns the context for a new connection. Any thread may call this. */
  public synchronized SslContext getContext() {
    context.reloadIfChanged();
    return context.get();
  }
}
