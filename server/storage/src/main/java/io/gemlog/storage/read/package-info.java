/**
 * Queries on memtables and runs: entries by number or time, listings of names, and the pages that
 * other replicas copy.
 */
package io.gemlog.storage.read;
