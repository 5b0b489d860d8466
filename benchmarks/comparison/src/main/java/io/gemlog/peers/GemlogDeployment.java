package io.gemlog.peers;

import io.gemlog.bench.BenchCluster;
import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.driver.GemlogDriver;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;

/** Gemlog, with its default settings in every run, apart from the memory sizes. */
final class GemlogDeployment implements Deployment {
  private final Workload workload;
  private final TemporaryCluster temporary;

  GemlogDeployment(Environment environment) throws IOException {
    workload = environment.workload();
    temporary =
        BenchCluster.startPinned(
            workload.cluster(), environment.parentDirectory(), environment.serverCores());
  }

  @Override
  public Driver connect() {
    return new GemlogDriver(
        GemlogClient.builder(temporary.getCluster().getBootstrapAddresses())
            .timeout(CLIENT_TIMEOUT),
        workload.generator().clients(),
        workload.generator().eventLoops());
  }

  @Override
  public void crashServer() throws IOException {
    temporary.getCluster().getServer(1).kill();
  }

  @Override
  public void pauseServer() throws IOException {
    temporary.getCluster().getServer(1).pause();
  }

  @Override
  public void close() {
    temporary.close();
  }
}
