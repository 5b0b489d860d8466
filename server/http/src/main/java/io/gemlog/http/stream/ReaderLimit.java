package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;

import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Settings;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.Semaphore;

/** Counts the live readers of a server over all of its event loops. Any thread may call it. */
public final class ReaderLimit {
  private final int maxReaders;
  private final Semaphore permits;

  public ReaderLimit(Settings settings) {
    maxReaders = settings.get(HttpSettings.MAX_LIVE_READERS);
    permits = new Semaphore(maxReaders);
  }

  /** Counts one more until {@link #releaseReader}, or throws {@link HttpError}. */
  public void admitReader() {
    if (!permits.tryAcquire()) {
      throw new HttpError(
              TOO_MANY_REQUESTS,
              "too-many-readers",
              "live readers=" + (maxReaders + 1L) + " exceeds http-max-live-readers=" + maxReaders)
          .withHeader(HttpHeaderNames.RETRY_AFTER, 1);
    }
  }

  public void releaseReader() {
    permits.release();
  }
}
