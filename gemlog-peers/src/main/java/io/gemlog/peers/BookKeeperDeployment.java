package io.gemlog.peers;

import io.gemlog.bench.driver.Driver;
import io.gemlog.cluster.FreePorts;
import java.io.IOException;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** Bookies that sync their journal, and one ZooKeeper server. */
final class BookKeeperDeployment extends PeerDeployment {
  private final int zooKeeperPort;

  BookKeeperDeployment(Environment environment) throws IOException {
    super(environment);
    zooKeeperPort = FreePorts.findRange(environment.getServerCount() + 2);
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
        .waitUntilListening(zooKeeperPort);
    BookKeeperAdmin.initNewCluster(
        new ServerConfiguration().setMetadataServiceUri(getMetadataUri()));
    for (int index = 0; index < environment.getServerCount(); index++) {
      servers.add(startBookie(index));
    }
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).waitUntilListening(getBookiePort(index));
    }
  }

  /** A ledger needs a spare bookie to replace a failed one. It gets the failing bookie's cores. */
  @Override
  public void prepareForFault() throws IOException, InterruptedException {
    int index = environment.getServerCount();
    startBookie(index).waitUntilListening(getBookiePort(index));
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
        environment.getCores(index % environment.getServerCount()),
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
    return new BookKeeperDriver(getMetadataUri(), environment);
  }
}
