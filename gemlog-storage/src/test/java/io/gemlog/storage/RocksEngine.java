package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * RocksDB without its write-ahead log, and with the memory of the sorted runs. A key is the name's
 * hash, which is the prefix of the Bloom filters, then the name and the entry number.
 */
final class RocksEngine implements StoreComparison.Engine {
  private final RocksDB database;
  private final WriteOptions writeOptions;
  private final WriteBatch writeBatch;
  private final ByteBuffer key = ByteBuffer.allocateDirect(1024);
  private final ByteBuffer value = ByteBuffer.allocateDirect(1 << 20);

  /** A read passes through a loop and a worker, as it would in a server. */
  private final ExecutorService loop = Executors.newSingleThreadExecutor();

  private final ExecutorService worker = Executors.newFixedThreadPool(4);

  RocksEngine(Path directory, boolean universal) throws RocksDBException {
    RocksDB.loadLibrary();
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setWriteBufferSize(32 << 20)
            .setMaxWriteBufferNumber(4)
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setUseDirectIoForFlushAndCompaction(true)
            .setMaxBackgroundJobs(4)
            .useFixedLengthPrefixExtractor(Long.BYTES)
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setBlockSize(16 << 10)
                    .setBlockCache(new LRUCache(32 << 20))
                    .setFilterPolicy(new BloomFilter(10)));
    if (universal) {
      options
          .setCompactionStyle(CompactionStyle.UNIVERSAL)
          .setLevel0FileNumCompactionTrigger(24)
          .setLevel0SlowdownWritesTrigger(48)
          .setLevel0StopWritesTrigger(64)
          .setCompactionOptionsUniversal(
              new CompactionOptionsUniversal()
                  .setMinMergeWidth(12)
                  .setSizeRatio(10)
                  .setMaxSizeAmplificationPercent(100_000));
    } else {
      options.setLevel0FileNumCompactionTrigger(8).setLevelCompactionDynamicLevelBytes(true);
    }
    database = RocksDB.open(options, directory.toString());
    writeOptions = new WriteOptions().setDisableWAL(true);
    writeBatch = new WriteBatch();
  }

  private ByteBuffer encodeKey(LogName name, long entryNumber) {
    return key.clear().putLong(name.getHash()).put(name.getBytes()).putLong(entryNumber).flip();
  }

  private byte[] copyKey(LogName name, long entryNumber) {
    byte[] bytes = new byte[encodeKey(name, entryNumber).remaining()];
    key.get(bytes);
    return bytes;
  }

  @Override
  public void appendBatch(List<StoreComparison.Append> batch) throws RocksDBException {
    writeBatch.clear();
    for (StoreComparison.Append append : batch) {
      // The value starts with the shard sequence and the timestamp.
      value.clear().putLong(0).putLong(0).put(append.payload()).flip();
      writeBatch.put(encodeKey(append.name(), append.entryNumber()), value);
    }
    database.write(writeOptions, writeBatch);
  }

  @Override
  public int readEntries(LogName name, long from, long through) {
    return CompletableFuture.supplyAsync(() -> 0, loop)
        .thenApplyAsync(_ -> readOnWorker(name, from, through), worker)
        .thenApplyAsync(count -> count, loop)
        .join();
  }

  private int readOnWorker(LogName name, long from, long through) {
    try {
      if (from == through) {
        return database.get(copyKey(name, from)) == null ? 0 : 1;
      }
    } catch (RocksDBException e) {
      throw new IllegalStateException(e);
    }
    try (Slice upperBound = new Slice(copyKey(name, through + 1));
        ReadOptions options =
            new ReadOptions()
                .setPrefixSameAsStart(true)
                .setIterateUpperBound(upperBound)
                .setReadaheadSize(through - from > 1000 ? 1 << 20 : 0);
        RocksIterator iterator = database.newIterator(options)) {
      int count = 0;
      for (iterator.seek(copyKey(name, from)); iterator.isValid(); iterator.next(), count++) {
        iterator.value(value.clear());
      }
      return count;
    }
  }
}
