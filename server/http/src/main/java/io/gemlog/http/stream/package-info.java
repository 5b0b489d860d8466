/**
 * The Durable Streams protocol and its extensions, translated to calls of the Java client. {@link
 * io.gemlog.http.stream.StreamApi} routes each request.
 */
package io.gemlog.http.stream;
