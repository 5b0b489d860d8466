package io.gemlog.peers;

import io.gemlog.peers.BookKeeperDriver.Replication;
import java.util.Locale;

/** The systems that can be compared. */
enum SystemUnderTest {
  GEMLOG,
  BOOKKEEPER_QUORUM_3,
  BOOKKEEPER_QUORUM_2,
  BOOKKEEPER_NO_REPLACEMENT,
  KAFKA_FSYNC,
  KAFKA_NO_FSYNC;

  Deployment deploy(Deployment.Environment environment) throws Exception {
    return switch (this) {
      case GEMLOG -> new GemlogDeployment(environment);
      case BOOKKEEPER_QUORUM_3 ->
          new BookKeeperDeployment(environment, Replication.QUORUM_3).start();
      case BOOKKEEPER_QUORUM_2 ->
          new BookKeeperDeployment(environment, Replication.QUORUM_2).start();
      case BOOKKEEPER_NO_REPLACEMENT ->
          new BookKeeperDeployment(environment, Replication.QUORUM_2_NO_REPLACEMENT).start();
      case KAFKA_FSYNC -> new KafkaDeployment(environment, /* fsync= */ true).start();
      case KAFKA_NO_FSYNC -> new KafkaDeployment(environment, /* fsync= */ false).start();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
