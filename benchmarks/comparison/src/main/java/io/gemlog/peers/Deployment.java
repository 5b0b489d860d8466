package io.gemlog.peers;

import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** One system's processes on loopback. Closing it kills them and deletes their data. */
interface Deployment extends AutoCloseable {
  /** The timeout of every system's client, which must outlast its slowest failover. */
  Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

  /**
   * What every system is given.
   *
   * @param serverCores the cores of all servers, or none if they are not pinned
   * @param fastFailover whether a peer shortens its failure timeouts, which is for fault runs only:
   *     at peak load they would expire on healthy servers
   */
  record Environment(
      Workload workload, Path parentDirectory, List<Integer> serverCores, boolean fastFailover) {

    int getServerCount() {
      return workload.cluster().servers();
    }

    List<Integer> getCores(int serverIndex) {
      int count = serverCores.size() / getServerCount();
      return serverCores.subList(serverIndex * count, (serverIndex + 1) * count);
    }
  }

  /** Returns a new driver, which the caller closes. */
  Driver connect() throws Exception;

  /** Sends SIGKILL to the first server. */
  void crashServer() throws IOException;

  /** Sends SIGSTOP to the first server. */
  void pauseServer() throws IOException;

  @Override
  void close() throws IOException;
}
