package io.gemlog.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Bounds the incomplete requests of one thread, and throws the first failure among them. */
final class RequestWindow {
  private static final int MAX_REQUESTS = 1024;
  private static final long MAX_BYTES = 4 << 20;

  private record Request(CompletableFuture<?> future, long sizeBytes) {}

  private final Deque<Request> requests = new ArrayDeque<>();
  private long pendingBytes;

  /** Adds a request that has been sent, and blocks until the window has space for another. */
  void addRequest(CompletableFuture<?> future, long sizeBytes) {
    requests.add(new Request(future, sizeBytes));
    pendingBytes += sizeBytes;
    while (requests.size() >= MAX_REQUESTS || pendingBytes >= MAX_BYTES) {
      awaitOldest();
    }
  }

  void awaitAll() {
    while (!requests.isEmpty()) {
      awaitOldest();
    }
  }

  private void awaitOldest() {
    Request request = requests.remove();
    pendingBytes -= request.sizeBytes();
    request.future().join();
  }
}
