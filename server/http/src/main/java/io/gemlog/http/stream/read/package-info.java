/**
 * The reads of one log: bounded reads, long polls and server-sent events, and the subscriptions
 * that live readers share.
 */
package io.gemlog.http.stream.read;
