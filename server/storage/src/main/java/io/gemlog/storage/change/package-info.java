/**
 * The key and the encoding of a stored change, and the cursors over changes in key order that
 * memtables and runs have in common.
 */
package io.gemlog.storage.change;
