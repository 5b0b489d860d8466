package io.gemlog.runtime.netty;

import static io.gemlog.runtime.netty.DescriptorShare.CLIENTS;
import static io.gemlog.runtime.netty.DescriptorShare.HTTP;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class DescriptorShareTest {
  private final long sixteenthCount =
      ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
              .getMaxFileDescriptorCount()
          / 16;

  @Test
  void httpGetsThreeQuartersAndLeavesClientsASixteenth() {
    int httpCount = HTTP.limitCount(Integer.MAX_VALUE);
    assertThat(httpCount).isEqualTo(12 * sixteenthCount);
    HTTP.addConnections(httpCount);
    try {
      assertThat(CLIENTS.limitCount(Integer.MAX_VALUE)).isEqualTo(sixteenthCount / 2);
    } finally {
      HTTP.addConnections(-httpCount);
    }
    assertThat(CLIENTS.limitCount(Integer.MAX_VALUE)).isEqualTo(4 * sixteenthCount);
  }
}
