package io.gemlog.replication;

/**
 * Neither a running member nor a usable target. Its data stays as long as {@link Retention} says.
 */
public record Retired() implements ReplicaRole {}
