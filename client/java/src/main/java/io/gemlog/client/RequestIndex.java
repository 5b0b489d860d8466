package io.gemlog.client;

import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Requests by id. A direct-mapped cache in front of the map finds most of them with one load and no
 * probing, so the cache misses of several lookups can overlap. Owned by the loop.
 */
final class RequestIndex {
  private static final int MIN_SLOTS_PER_REQUEST = 2;

  private final Long2ObjectHashMap<Request> requests = new Long2ObjectHashMap<>();

  /** Holds only requests of the map. Its length is a power of two. */
  private @Nullable Request[] cache = new Request[16];

  void addRequest(Request request) {
    requests.put(request.id, request);
    if (cache.length < MIN_SLOTS_PER_REQUEST * requests.size()) {
      cache = new Request[2 * cache.length];
    }
    cache[getSlot(request.id)] = request;
  }

  void removeRequest(Request request) {
    requests.remove(request.id);
    if (request.equals(guessRequest(request.id))) {
      cache[getSlot(request.id)] = null;
    }
  }

  @Nullable Request findRequest(long id) {
    Request request = guessRequest(id);
    if (request == null || request.id != id) {
      request = requests.get(id);
      if (request != null) {
        cache[getSlot(id)] = request;
      }
    }
    return request;
  }

  /** Returns the request with {@code id}, another one, or null. */
  @Nullable Request guessRequest(long id) {
    return cache[getSlot(id)];
  }

  private int getSlot(long id) {
    return (int) id & (cache.length - 1);
  }
}
