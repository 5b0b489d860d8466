package io.gemlog.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An intrusive doubly linked list: removal takes constant time, and nothing is allocated. */
final class RequestList<R extends Request> {
  private @Nullable Request first;
  private @Nullable Request last;
  private long latestDeadlineNanos;

  /** No deadline is further than this before that of an earlier element. */
  private long disorderNanos;

  boolean isEmpty() {
    return first == null;
  }

  @SuppressWarnings("unchecked") // Only addLast links an element.
  @Nullable R getFirst() {
    return (R) first;
  }

  @SuppressWarnings("unchecked")
  @Nullable R getNext(R request) {
    return (R) request.next;
  }

  void addLast(R request) {
    request.list = this;
    request.previous = last;
    if (last == null) {
      first = request;
      latestDeadlineNanos = request.deadlineNanos;
      disorderNanos = 0;
    } else {
      last.next = request;
      latestDeadlineNanos = Math.max(latestDeadlineNanos, request.deadlineNanos);
      disorderNanos = Math.max(disorderNanos, latestDeadlineNanos - request.deadlineNanos);
    }
    last = request;
  }

  void remove(Request request) {
    if (request.previous == null) {
      first = request.next;
    } else {
      request.previous.next = request.next;
    }
    if (request.next == null) {
      last = request.previous;
    } else {
      request.next.previous = request.previous;
    }
    request.list = null;
    request.previous = null;
    request.next = null;
  }

  /** Returns a time before which neither {@code request} nor a later element expires. */
  long getEarliestDeadlineFrom(Request request) {
    return request.deadlineNanos - disorderNanos;
  }

  /** Visits the requests in order. The action may remove the request that it is given. */
  void forEach(Consumer<? super R> action) {
    R request = getFirst();
    while (request != null) {
      R following = getNext(request);
      action.accept(request);
      request = following;
    }
  }
}
