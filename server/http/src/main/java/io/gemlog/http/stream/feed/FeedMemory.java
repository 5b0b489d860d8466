package io.gemlog.http.stream.feed;

import io.gemlog.client.FeedClient;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.runtime.Settings;

/**
 * Limits the readers of the change feed on one loop to a part of {@code http-buffer-size}. Each has
 * memory for its ranges and a small page, and gets a large page while few do. Owned by the loop.
 */
final class FeedMemory {
  private static final int BUFFER_SIZE_DIVISOR = 3;
  private static final int RANGE_BYTES = 256;
  private static final int SMALL_PAGE_CHANGES = 100;
  private static final int CHANGE_BYTES = 96 + Limits.MAX_NAME_BYTES;

  /** The client also ends a page by the length of its names. */
  private static final int LARGE_PAGE_BYTES = 2 << 20;

  private final PageMemory pageMemory;
  private final long limitBytes;
  private long usedBytes;

  FeedMemory(PageMemory pageMemory, Settings settings) {
    this.pageMemory = pageMemory;
    this.limitBytes = settings.get(HttpSettings.BUFFER_SIZE) / BUFFER_SIZE_DIVISOR;
  }

  /** Admits a reader, or throws {@link HttpError}. */
  Reservation reserveSmallPage(FeedClient client, FeedRequest request) {
    int rangeCount = Math.ceilDiv(client.getShardCount(), request.partitionCount());
    long bytes =
        (long) rangeCount * RANGE_BYTES
            + request.cursor().length()
            + SMALL_PAGE_CHANGES * CHANGE_BYTES;
    Reservation reservation = new Reservation(request.maxChanges());
    if (!reservation.tryAddBytes(bytes, Math.max(limitBytes, bytes))) {
      throw HttpError.ofOverloaded(
          "readers of the change feed would take bytes=%d, and may take %d of http-buffer-size"
              .formatted(usedBytes + bytes, limitBytes));
    }
    return reservation;
  }

  /** The memory of one reader. */
  final class Reservation {
    private final int requestedChanges;
    private int maxChanges;
    private long bytes;

    private Reservation(int requestedChanges) {
      this.requestedChanges = requestedChanges;
      this.maxChanges = Math.min(requestedChanges, SMALL_PAGE_CHANGES);
    }

    /** Returns whether the page has grown to the requested size. */
    boolean tryEnlargePage() {
      long pageBytes = Math.min((long) requestedChanges * CHANGE_BYTES, LARGE_PAGE_BYTES);
      boolean enlarged = maxChanges < requestedChanges && tryAddBytes(pageBytes, limitBytes / 2);
      maxChanges = enlarged ? requestedChanges : maxChanges;
      return enlarged;
    }

    FeedRequest limitRequest(FeedRequest request) {
      return request.withMaxChanges(maxChanges);
    }

    private boolean tryAddBytes(long addedBytes, long maxUsedBytes) {
      boolean fits = usedBytes + addedBytes <= maxUsedBytes && pageMemory.tryReserve(addedBytes);
      if (fits) {
        usedBytes += addedBytes;
        bytes += addedBytes;
      }
      return fits;
    }

    void release() {
      pageMemory.releaseReservation(bytes);
      usedBytes -= bytes;
      bytes = 0;
    }
  }
}
