/** The change feed, as pages and as server-sent events. */
package io.gemlog.http.stream.feed;
