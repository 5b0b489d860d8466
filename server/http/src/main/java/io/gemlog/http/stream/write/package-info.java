/**
 * The requests that end in one conditional write: create, fork, append, trim, delete and a change
 * of retention.
 */
package io.gemlog.http.stream.write;
