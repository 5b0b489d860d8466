/** The properties of logs: their cache, and the runs that repeat them for fast loading. */
package io.gemlog.storage.property;
