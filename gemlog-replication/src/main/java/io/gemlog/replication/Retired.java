package io.gemlog.replication;

/**
 * Neither a member nor a usable target. The data stays, for salvage, until it is certainly
 * redundant.
 */
final class Retired implements ReplicaRole {}
