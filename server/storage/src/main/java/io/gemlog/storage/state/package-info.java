/** The state in memory that entries of the write-ahead log change, both live and in a replay. */
package io.gemlog.storage.state;
