package io.gemlog.verification.fault;

import io.gemlog.verification.cluster.ClusterNode;

/** One kind of fault. It ends by itself after a random time. */
@FunctionalInterface
interface Fault {
  void inject(ClusterNode faultyNode);
}
