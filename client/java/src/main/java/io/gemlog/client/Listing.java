package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.ListLogs;
import io.gemlog.protocol.message.ClientMessage.ListResult;
import io.gemlog.protocol.message.Message;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Collects the lowest names with one prefix from all shards. It asks each shard for a little more
 * than its share, and continues only in those whose next names could still be among the lowest. It
 * starts with shard 0, whose answer shows that the shard count is known. Owned by the loop.
 */
final class Listing<T> {
  private static final int MAX_CONCURRENT_SHARDS = 32;
  private static final int MIN_QUERY_NAMES = 4;
  private static final int MAX_QUERY_NAMES = 2_000;

  final CompletableFuture<T> future;

  /** The query that passes through the {@link Inbox} on behalf of the whole listing. */
  final ShardQuery firstQuery;

  private final ClientEngine engine;
  private final String prefix;
  private final String afterName;
  private final LowestNames names;
  private final boolean requiresAllNames;
  private final Function<LogPage, T> resultFactory;
  private final Deque<ShardQuery> continuations = new ArrayDeque<>();
  private int nextShard = 1;
  private int activeCount = 1;
  private boolean finished;
  private @Nullable Integer sealedShard;

  private Listing(
      ClientEngine engine,
      long deadlineNanos,
      String prefix,
      String afterName,
      int maxNames,
      boolean requiresAllNames,
      Function<LogPage, T> resultFactory) {
    this.engine = engine;
    this.prefix = prefix;
    this.afterName = afterName;
    this.names = new LowestNames(afterName, maxNames, engine.options.maxResultBytes());
    this.requiresAllNames = requiresAllNames;
    this.resultFactory = resultFactory;
    this.future = new ClientFuture<>(engine.inbox);
    this.firstQuery = new ShardQuery(deadlineNanos, 0);
  }

  /** Implements {@link GemlogClient#listPage}. */
  static Listing<LogPage> ofPage(
      ClientEngine engine, long deadlineNanos, String prefix, String afterName, int maxNames) {
    return new Listing<>(
        engine,
        deadlineNanos,
        prefix,
        afterName,
        maxNames,
        /* requiresAllNames= */ false,
        page -> page);
  }

  /** Implements {@link GemlogClient#list}. */
  static Listing<List<String>> ofAllNames(ClientEngine engine, long deadlineNanos, String prefix) {
    return new Listing<>(
        engine,
        deadlineNanos,
        prefix,
        "",
        Integer.MAX_VALUE,
        /* requiresAllNames= */ true,
        page -> page.names().stream().sorted().toList());
  }

  private void startQueries() {
    while (activeCount < MAX_CONCURRENT_SHARDS && !finished) {
      ShardQuery query =
          nextShard < engine.router.getShardCount()
              ? new ShardQuery(firstQuery.deadlineNanos, nextShard++)
              : continuations.pollFirst();
      if (query == null) {
        break;
      }
      if (query.mayAddNames()) {
        activeCount++;
        engine.router.routeRequest(query);
      }
    }
    if (activeCount == 0) {
      release();
      if (sealedShard == null) {
        future.complete(resultFactory.apply(names.toPage()));
      } else {
        future.completeExceptionally(
            new IncompleteListingException(ListResult.describeSeal(sealedShard), names.toPage()));
      }
    }
  }

  private void release() {
    if (!finished) {
      finished = true;
      engine.inbox.releaseRequest(firstQuery);
    }
  }

  /** Pages through one shard. After a failure or a cancellation, it ends at its next answer. */
  final class ShardQuery extends Query {
    private final int shard;
    private @Nullable LogName lastName;

    private int receivedCount;

    private ShardQuery(long deadlineNanos, int shard) {
      super(deadlineNanos);
      this.shard = shard;
    }

    private boolean mayAddNames() {
      return lastName == null || names.admitsName(lastName);
    }

    @Override
    int getShard(ShardMap map) {
      return shard;
    }

    @Override
    Message createAttempt() {
      long share = names.getMaxCount() / engine.router.getShardCount();
      long maxNames = Math.max(share + share / 4 + MIN_QUERY_NAMES, receivedCount);
      return new ListLogs(
          id,
          shard,
          prefix,
          /* afterName= */ null,
          (int) Math.min(maxNames, MAX_QUERY_NAMES),
          /* includeDeleted= */ false,
          lastName == null ? afterName : lastName.toString());
    }

    @Override
    void handleResult(ClientMessage result) {
      if (future.isDone()) {
        withdraw();
        release();
      } else if (result instanceof ListResult page) {
        addPage(page);
      }
    }

    private void addPage(ListResult page) {
      for (LogName name : page.names()) {
        names.addName(name);
        lastName = name;
      }
      if (requiresAllNames && names.hasOmittedNames()) {
        abort(
            Reason.INVALID,
            "the names with prefix=\"%s\" exceed maxResultBytes=%d: use listPage"
                .formatted(prefix, engine.options.maxResultBytes()));
        return;
      }
      withdraw();
      activeCount--;
      if (page.sealed()) {
        sealedShard = shard;
      }
      receivedCount += page.names().size();
      if (!page.last()) {
        continuations.addLast(this);
      }
      startQueries();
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
