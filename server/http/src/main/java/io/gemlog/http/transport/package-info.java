/**
 * HTTP/1.1, HTTP/2 and WebSocket connections on Netty, with their limits and access checks. A
 * {@link io.gemlog.http.transport.Route} sees each request as an {@link
 * io.gemlog.http.transport.Exchange}, whatever its protocol.
 */
package io.gemlog.http.transport;
