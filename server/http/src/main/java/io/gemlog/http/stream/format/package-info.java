/** The conversion between HTTP bodies and entries, by content type. */
package io.gemlog.http.stream.format;
