package io.gemlog.peers;

import java.util.Locale;

/** The systems that can be compared. */
enum SystemUnderTest {
  GEMLOG,
  BOOKKEEPER,
  KAFKA_FSYNC,
  KAFKA_NO_FSYNC;

  Deployment deploy(Deployment.Environment environment) throws Exception {
    return switch (this) {
      case GEMLOG -> new GemlogDeployment(environment);
      case BOOKKEEPER -> new BookKeeperDeployment(environment).start();
      case KAFKA_FSYNC -> new KafkaDeployment(environment, /* fsync= */ true).start();
      case KAFKA_NO_FSYNC -> new KafkaDeployment(environment, /* fsync= */ false).start();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
