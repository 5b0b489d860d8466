package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Collects the names with one prefix from every shard. It starts with shard 0, whose answer shows
 * that the shard count is known, and then scans a bounded number of shards at a time.
 */
final class Listing {
  private static final int MAX_CONCURRENT_SHARDS = 32;
  private static final int MAX_PAGE_NAMES = 2_000;

  final CompletableFuture<List<String>> future;

  /** The query that passes through the {@link Inbox} on behalf of the whole listing. */
  final ShardQuery firstQuery;

  private final Inbox inbox;
  private final Router router;
  private final String prefix;
  private final int maxResultBytes;
  private final List<String> names = new ArrayList<>();
  private long nameBytes;
  private int nextShard = 1;
  private int activeCount = 1;
  private boolean finished;

  Listing(Inbox inbox, Router router, long deadlineNanos, String prefix, int maxResultBytes) {
    this.inbox = inbox;
    this.router = router;
    this.prefix = prefix;
    this.maxResultBytes = maxResultBytes;
    this.future = new ClientFuture<>(inbox);
    this.firstQuery = new ShardQuery(deadlineNanos, 0);
  }

  private void finishShard() {
    activeCount--;
    for (; activeCount < MAX_CONCURRENT_SHARDS && nextShard < router.getShardCount(); nextShard++) {
      activeCount++;
      router.routeRequest(new ShardQuery(firstQuery.deadlineNanos, nextShard));
    }
    if (activeCount == 0) {
      release();
      Collections.sort(names);
      future.complete(Collections.unmodifiableList(names));
    }
  }

  private void release() {
    if (!finished) {
      finished = true;
      inbox.releaseRequest(firstQuery);
    }
  }

  /** Pages through one shard. After another has failed, it ends at its next answer. */
  final class ShardQuery extends Query {
    private final int shard;
    private @Nullable LogName lastName;

    private ShardQuery(long deadlineNanos, int shard) {
      super(deadlineNanos);
      this.shard = shard;
    }

    @Override
    int getShard(int shardCount) {
      return shard;
    }

    @Override
    Message createAttempt() {
      return new ListLogs(id, shard, prefix, lastName, MAX_PAGE_NAMES, /* includeDeleted= */ false);
    }

    @Override
    void handleResult(ClientMessage result) {
      if (finished) {
        withdraw();
      } else if (result instanceof ListResult page) {
        addPage(page);
      }
    }

    private void addPage(ListResult page) {
      for (LogName name : page.names()) {
        names.add(name.toString());
        nameBytes += name.getBytes().length;
        lastName = name;
      }
      if (nameBytes > maxResultBytes) {
        abort(
            Reason.INVALID,
            "the names with prefix=\"%s\" take at least %d bytes, which exceeds maxResultBytes=%d"
                .formatted(prefix, nameBytes, maxResultBytes));
      } else if (page.last()) {
        withdraw();
        finishShard();
      } else {
        requestNextPage();
      }
    }

    @Override
    void abort(Reason reason, String message) {
      withdraw();
      release();
      reportFailure(new RejectedException(reason, message));
    }

    @Override
    void reportFailure(GemlogException failure) {
      future.completeExceptionally(failure);
    }
  }
}
