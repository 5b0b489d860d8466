package io.gemlog.check.workload;

import java.net.http.HttpHeaders;

/** A response in either version of HTTP. */
record HttpAnswer<T>(int statusCode, HttpHeaders headers, T body) {}
