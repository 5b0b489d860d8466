package io.gemlog.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that refuses to block the event loop, which is the thread that must complete it. */
final class ClientFuture<T> extends CompletableFuture<T> {
  private final Inbox inbox;

  ClientFuture(Inbox inbox) {
    this.inbox = inbox;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new ClientFuture<>(inbox);
  }

  @Override
  public T join() {
    checkMayBlock();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    checkMayBlock();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    checkMayBlock();
    return super.get(timeout, unit);
  }

  private void checkMayBlock() {
    if (!isDone() && inbox.isLoopThread()) {
      throw new IllegalStateException(
          "waiting for a future on the client's event loop would deadlock:"
              + " use thenCompose, or an Async method");
    }
  }
}
