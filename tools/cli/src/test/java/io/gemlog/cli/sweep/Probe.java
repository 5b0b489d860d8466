package io.gemlog.cli.sweep;

/** One kind of extreme load, and the cluster that it needs. */
record Probe(String name, Environment environment, Load load) {
  enum Environment {
    DEFAULT,
    TLS,
    SMALL_DISK
  }

  @FunctionalInterface
  interface Load {
    void applyTo(Sweep sweep) throws Exception;
  }

  Probe(String name, Load load) {
    this(name, Environment.DEFAULT, load);
  }

  Probe withTls() {
    return new Probe("tls/" + name, Environment.TLS, load);
  }

  @Override
  public String toString() {
    return name;
  }
}
