package io.gemlog.runtime;

import java.security.Security;

/** The JDK's process-wide cache of host names, which by default hides a new address for 30 s. */
public final class DnsCache {
  private static final String TTL_PROPERTY = "networkaddress.cache.ttl";

  private DnsCache() {}

  /**
   * Limits the cache to 1 s, unless the application has configured it. This has no effect after the
   * first lookup of the process.
   */
  public static void shortenDefaultTtl() {
    if (Security.getProperty(TTL_PROPERTY) == null
        && System.getProperty("sun.net.inetaddr.ttl") == null) {
      Security.setProperty(TTL_PROPERTY, "1");
      Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }
  }
}
