package io.gemlog.http.presence;

import io.gemlog.http.transport.HttpSettings;
import io.gemlog.runtime.Settings;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the presence states that all event loops of a server hold. It is separate from the buffer
 * budget, which long-lived states would otherwise take from appends. Any thread may call it.
 */
public final class PresenceMemory {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public PresenceMemory(Settings settings) {
    limitBytes = settings.get(HttpSettings.BUFFER_SIZE) / 2;
  }

  /** Charges {@code bytes} if they fit, or releases them if negative. */
  boolean tryAddBytes(long bytes) {
    if (bytes != 0 && usedBytes.addAndGet(bytes) > limitBytes && bytes > 0) {
      usedBytes.addAndGet(-bytes);
      return false;
    }
    return true;
  }

  String describeRefusal() {
    return "the server's presence states exceed bytes=%d, which is half of http-buffer-size"
        .formatted(limitBytes);
  }
}
