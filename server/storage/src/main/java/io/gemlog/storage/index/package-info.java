/**
 * The state of each log by the hash of its name: the table in memory, the index files, and the
 * names of deleted logs that are only on the disk.
 */
package io.gemlog.storage.index;
