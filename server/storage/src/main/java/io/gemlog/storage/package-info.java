/**
 * The storage engine. Other modules use only this package: {@link io.gemlog.storage.Storage},
 * {@link io.gemlog.storage.ShardStorage}, their implementation on a disk, and the types in their
 * signatures. The subpackages are internal. A record passes through {@code wal}, {@code state},
 * {@code memtable}, {@code checkpoint} and {@code run}. See docs/storage.md.
 */
package io.gemlog.storage;
