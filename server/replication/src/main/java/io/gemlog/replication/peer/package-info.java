/** The connections between servers, and failure detection on them. */
package io.gemlog.replication.peer;
