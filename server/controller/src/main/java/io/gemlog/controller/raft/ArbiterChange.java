package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import java.util.List;

/** A log entry that replaces the arbiters. It takes effect when it is appended. */
record ArbiterChange(List<ArbiterId> arbiters) {}
