/** The throttled copying of stored changes between servers. */
package io.gemlog.replication.transfer;
