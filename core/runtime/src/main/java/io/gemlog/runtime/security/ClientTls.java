package io.gemlog.runtime.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** The CAs that a client trusts. Each node's certificate must also match its host name. */
public final class ClientTls {
  private final Supplier<SslContext> context;

  private ClientTls(Supplier<SslContext> context) {
    this.context = context;
  }

  /**
   * Trusts the PEM certificates in {@code caFile}, and no others. Each connection rereads the file,
   * and uses the previous certificates while it is missing or invalid. A pipe is read once.
   */
  public static ClientTls readFrom(Path caFile) throws IOException {
    if (!Files.isRegularFile(caFile)) {
      SslContext fixed = TlsContexts.createClientContext(caFile);
      return new ClientTls(() -> fixed);
    }
    Reloadable<SslContext> reloadable =
        new Reloadable<>(List.of(caFile), () -> TlsContexts.createClientContext(caFile));
    return new ClientTls(
        () -> {
          reloadable.reloadIfChanged();
          return reloadable.get();
        });
  }

  /** Returns the context for a new connection. Any thread may call this. */
  public synchronized SslContext getContext() {
    return context.get();
  }
}
