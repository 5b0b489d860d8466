package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ControllerId;
import io.microraft.RaftEndpoint;

/** A controller, as MicroRaft names it. Its hash code is the same in every run. */
record Endpoint(ControllerId controller) implements RaftEndpoint {
  static ControllerId toController(RaftEndpoint endpoint) {
    return ((Endpoint) endpoint).controller();
  }

  @Override
  public Object getId() {
    return controller;
  }

  @Override
  public String toString() {
    return controller.toString();
  }
}
