/**
 * The changes committed since the last checkpoint, in slabs of memory, and the cursors over them.
 */
package io.gemlog.storage.memtable;
