package io.gemlog.runtime;

/**
 * Everything through which a node reaches the outside, real or simulated.
 *
 * @param spaceLedger the same for all partitions of a server
 */
public record NodeContext(
    EventLoop loop, Network network, Disk disk, SpaceLedger spaceLedger, Settings settings) {
  /** Creates the context of a node without siblings. */
  public NodeContext(EventLoop loop, Network network, Disk disk, Settings settings) {
    this(loop, network, disk, new SpaceLedger(), settings);
  }
}
