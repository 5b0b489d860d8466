package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.TOO_MANY_REQUESTS;

import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Settings;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.Semaphore;

/**
 * Counts the requests that stay open while idle, over all event loops of a server: live reads and
 * presence. The remaining streams are left to writes. Any thread may call it.
 */
public final class ReaderLimit {
  private final int maxReaders;
  private final Semaphore permits;

  public ReaderLimit(Settings settings) {
    maxReaders = settings.get(HttpSettings.MAX_LIVE_READERS);
    permits = new Semaphore(maxReaders);
  }

  /** Counts one more until {@link #releaseReader}, or throws {@link HttpError}. */
  public void admitReader() {
    if (!tryAdmitReader()) {
      throw new HttpError(TOO_MANY_REQUESTS, "too-many-readers", describeRefusal())
          .withHeader(HttpHeaderNames.RETRY_AFTER, 1);
    }
  }

  public boolean tryAdmitReader() {
    return permits.tryAcquire();
  }

  public String describeRefusal() {
    return "live readers=" + (maxReaders + 1L) + " exceeds http-max-live-readers=" + maxReaders;
  }

  public void releaseReader() {
    permits.release();
  }
}
