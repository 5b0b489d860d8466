package io.gemlog.bench.failure;

import io.gemlog.bench.timeline.TracedNetwork;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeContext;
import java.io.IOException;
import java.nio.file.Path;

/** Gives a data server a disk and a network that a failure benchmark can degrade. */
public final class FaultInjector {
  /** The hidden subcommand that runs a data server in such a context. */
  public static final String SERVER_COMMAND = "bench-server";

  private FaultInjector() {}

  /** Adds {@code millis} to every sync of the server that has {@code dataDirectory}. */
  public static void delaySyncs(Path dataDirectory, int millis) throws IOException {
    new FaultFile(dataDirectory).setValue(FaultFile.Field.SYNC_DELAY_MILLIS, millis);
  }

  public static NodeContext wrapContext(NodeContext context, Path dataDirectory)
      throws IOException {
    FaultFile faults = new FaultFile(dataDirectory);
    Network network =
        Boolean.getBoolean(TracedNetwork.PROPERTY)
            ? new TracedNetwork(context, dataDirectory)
            : context.network();
    return new NodeContext(
        context.loop(),
        new LossyNetwork(network, faults, new DelayedInput(context.loop(), faults)),
        new DelayedDisk(context.disk(), faults),
        context.spaceLedger(),
        context.settings());
  }
}
