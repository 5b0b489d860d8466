package io.gemlog.client.admin;

import io.gemlog.protocol.tenant.QuotaLimits;

/**
 * What the logs under a prefix count against a quota, as their primaries last reported it.
 *
 * @param logCount the logs, and each log's snapshots beyond the third
 * @param bytes their retained entries with 1 to 4 bytes more each, snapshots and property updates
 * @param limits those of exactly this prefix
 */
public record PrefixUsage(String prefix, long logCount, long bytes, QuotaLimits limits) {}
