package io.gemlog.runtime;

/** Everything through which a node reaches the outside, real or simulated. */
public record NodeContext(EventLoop loop, Network network, Disk disk, Settings settings) {}
