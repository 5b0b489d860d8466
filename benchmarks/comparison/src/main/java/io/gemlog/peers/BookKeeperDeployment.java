package io.gemlog.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.bench.driver.Driver;
import io.gemlog.cluster.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** Bookies that sync their journal, and one ZooKeeper server. */
final class BookKeeperDeployment extends PeerDeployment {
  private static final int PROBE_TIMEOUT_MILLIS = 1000;

  private final BookKeeperDriver.Replication replication;
  private final int zooKeeperPort;

  BookKeeperDeployment(Environment environment, BookKeeperDriver.Replication replication)
      throws IOException {
    super(environment);
    this.replication = replication;
    zooKeeperPort = FreePorts.findRange(environment.getServerCount() + 1);
  }

  @Override
  void startProcesses() throws Exception {
    String configuration =
        """
        dataDir=%s
        clientPortAddress=%s
        clientPort=%d
        admin.enableServer=false
        """
            .formatted(directory.resolve("zookeeper"), HOST, zooKeeperPort);
    startJvm(
            "zookeeper",
            List.of(),
            "org.apache.zookeeper.server.ZooKeeperServerMain",
            writeConfiguration("zookeeper", configuration))
        .waitUntilReady(zooKeeperPort, this::checkZooKeeperServes);
    BookKeeperAdmin.initNewCluster(
        new ServerConfiguration().setMetadataServiceUri(getMetadataUri()));
    for (int index = 0; index < environment.getServerCount(); index++) {
      servers.add(startBookie(index));
    }
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).waitUntilListening(getBookiePort(index));
    }
  }

  /**
   * ZooKeeper 3.9.5 listens before it serves. It may neither answer nor close a connection from
   * that period, which exhausts the connection timeout of BookKeeper's client.
   */
  private void checkZooKeeperServes() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), zooKeeperPort)) {
      socket.setSoTimeout(PROBE_TIMEOUT_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(US_ASCII));
      String status = new String(socket.getInputStream().readAllBytes(), US_ASCII);
      if (!status.contains("Mode: standalone")) {
        throw new IOException("ZooKeeper does not serve: status=" + status);
      }
    }
  }

  private PeerProcess startBookie(int index) throws IOException {
    String name = "bookie-" + index;
    String configuration =
        """
        bookiePort=%d
        metadataServiceUri=%s
        journalDirectories=%3$s/journal
        ledgerDirectories=%3$s/ledgers
        listeningInterface=lo
        advertisedAddress=%4$s
        allowLoopback=true
        diskUsageThreshold=0.99
        diskUsageWarnThreshold=0.98
        journalSyncData=true
        journalFlushWhenQueueEmpty=true
        numAddWorkerThreads=0
        ledgerStorageClass=org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage
        dbStorage_directIOEntryLogger=true
        dbStorage_writeCacheMaxSizeMb=512
        """
            .formatted(getBookiePort(index), getMetadataUri(), directory.resolve(name), HOST);
    return startJvm(
        name,
        environment.getCores(index),
        "org.apache.bookkeeper.server.Main",
        "--conf",
        writeConfiguration(name, configuration));
  }

  private int getBookiePort(int index) {
    return zooKeeperPort + 1 + index;
  }

  private String getMetadataUri() {
    return "zk+hierarchical://" + HOST + ":" + zooKeeperPort + "/ledgers";
  }

  @Override
  public Driver connect() throws Exception {
    return new BookKeeperDriver(getMetadataUri(), environment, replication);
  }
}
