/**
 * The write-ahead log that all shards of a partition share: batches, segment files, markers and
 * replay.
 */
package io.gemlog.storage.wal;
