package io.gemlog.runtime.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;

/** The CAs that a client trusts. Each node's certificate must also match its host name. */
public final class ClientTls {
  private final SslContext context;

  private ClientTls(SslContext context) {
    this.context = context;
  }

  /** Trusts the PEM certificates in {@code caFile}, and no others. */
  public static ClientTls readFrom(Path caFile) throws IOException {
    return new ClientTls(TlsContexts.createClientContext(caFile));
  }

  public SslContext getContext() {
    return context;
  }
}
