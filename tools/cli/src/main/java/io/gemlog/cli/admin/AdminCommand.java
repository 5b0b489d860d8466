package io.gemlog.cli.admin;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.ConfirmationOption;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ServerInfo;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@Command(
    description = "Inspect and operate a cluster. --bootstrap may also name controllers.",
    subcommands = {
      AdminStatusCommand.class,
      AdminDescribeCommand.class,
      AdminDiagnoseCommand.class,
      AdminWaitCommand.class,
      AdminCommand.BootstrapCommand.class,
      AdminCommand.DrainCommand.class,
      AdminCommand.UndrainCommand.class,
      AdminDecommissionCommand.class,
      AdminEraseCommand.class,
      AdminTenantCommand.RevokeCommand.class,
      AdminTenantCommand.ForgetRevocationsCommand.class,
      AdminTenantCommand.QuotaCommand.class,
      AdminTenantCommand.UsageCommand.class,
      AdminSplitCommand.class,
      AdminCommand.DeclareLostCommand.class,
      AdminCommand.ConfirmCursorResetCommand.class,
      AdminShardCommand.ReopenCommand.class,
      AdminShardCommand.SalvageCommand.class,
      AdminShardCommand.AcceptLossCommand.class,
      AdminCommand.ConfirmTimeCommand.class,
      AdminCommand.RemoveControllerCommand.class,
      AdminCommand.ForceRecoveryCommand.class
    })
public final class AdminCommand {
  /** Requests one change, and prints the controllers' description of the result. */
  public abstract static class ChangeCommand extends Subcommand {
    @Mixin final ClientOptions clientOptions = new ClientOptions();

    /** Runs before the connection opens, and throws to cancel the change. */
    void prepareChange(StandardStreams streams) throws IOException {}

    abstract CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams)
        throws IOException, InterruptedException;

    @Override
    protected final void run(StandardStreams streams) throws IOException, InterruptedException {
      prepareChange(streams);
      try (AdminClient admin = clientOptions.connectAdmin()) {
        streams.printLine(requestChange(admin, streams).join());
      }
    }
  }

  abstract static class ServerCommand extends ChangeCommand {
    @Parameters(
        paramLabel = "SERVER",
        converter = ServerIdConverter.class,
        description = "A data server, such as server-3.")
    int serverId;
  }

  @Command(name = "bootstrap", description = "Form a new cluster from running nodes, once.")
  static final class BootstrapCommand extends ChangeCommand {
    @Option(
        names = "--servers",
        required = true,
        paramLabel = "N",
        description = "Place the shards once this many servers are ready.")
    private int serverCount;

    @Option(
        names = "--shards",
        paramLabel = "N",
        description =
            "Number of shards at first. Default: " + ClusterLayout.SHARDS_PER_SERVER + " a server.")
    private @Nullable Integer shardCount;

    @Override
    void prepareChange(StandardStreams streams) {
      checkMinimum("--servers", serverCount, 1);
      checkMinimum("--shards", getShardCount(), 1);
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.bootstrap(getShardCount(), serverCount);
    }

    private int getShardCount() {
      long defaultCount = (long) serverCount * ClusterLayout.SHARDS_PER_SERVER;
      return shardCount != null ? shardCount : (int) Math.min(defaultCount, Limits.MAX_SHARD_COUNT);
    }
  }

  @Command(
      name = "drain",
      description =
          "Start to move a server's shards to other servers. 'admin wait' shows the progress.")
  static final class DrainCommand extends ServerCommand {
    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.drain(serverId);
    }
  }

  @Command(name = "undrain", description = "Return a drained or decommissioned server to service.")
  static final class UndrainCommand extends ServerCommand {
    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.undrain(serverId);
    }
  }

  @Command(name = "declare-lost", description = "Declare that a stopped server's disk is lost.")
  static final class DeclareLostCommand extends ServerCommand {
    @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

    @Override
    void prepareChange(StandardStreams streams) throws IOException {
      confirmation.confirmConsequence(
          streams,
          ("Shards stop waiting for the disk of %s. Acknowledged entries that only this disk holds"
                  + " are lost, unless it returns intact before their shard reopens or is salvaged.")
              .formatted(ServerInfo.formatId(serverId)));
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.declareLost(serverId);
    }
  }

  @Command(
      name = "confirm-cursor-reset",
      description =
          "Let a restored cluster accept plain entry numbers, and clients without a cluster id.")
  static final class ConfirmCursorResetCommand extends ChangeCommand {
    @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

    @Override
    void prepareChange(StandardStreams streams) throws IOException {
      confirmation.confirmConsequence(
          streams,
          "An application that still has an entry number of the exported cluster will skip entries without an error.");
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.confirmCursorReset();
    }
  }

  @Command(name = "confirm-time", description = "Confirm this machine's time after a clock step.")
  static final class ConfirmTimeCommand extends ChangeCommand {
    @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

    @Override
    void prepareChange(StandardStreams streams) throws IOException {
      confirmation.confirmConsequence(
          streams,
          "This machine's clock shows %s. Logs whose expiry time is earlier are deleted."
              .formatted(Instant.now().truncatedTo(ChronoUnit.SECONDS)));
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.confirmTime(Instant.now());
    }
  }

  @Command(name = "remove-controller", description = "Remove a stopped controller from the group.")
  static final class RemoveControllerCommand extends ChangeCommand {
    @Parameters(
        paramLabel = "CONTROLLER",
        converter = ControllerIdConverter.class,
        description = "A controller, such as controller-3.")
    private int controllerId;

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.removeController(controllerId);
    }
  }

  @Command(name = "force-recovery", description = "Stop waiting for missing controllers.")
  static final class ForceRecoveryCommand extends ChangeCommand {
    @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

    @Option(
        names = "--lost",
        paramLabel = "SERVER",
        split = ",",
        converter = ServerIdConverter.class,
        description = "Data servers whose disks are gone for good. It waits for all others.")
    private List<Integer> lostServerIds = new ArrayList<>();

    @Override
    void prepareChange(StandardStreams streams) throws IOException {
      confirmation.confirmConsequence(
          streams,
          "The reachable controllers form a new group from the newest state that they and the"
              + " servers hold. If the missing controllers still run, acknowledged entries can be"
              + " lost. The shards of servers named in --lost then wait for 'admin reopen' or"
              + " 'admin salvage'.");
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.forceRecovery(lostServerIds);
    }
  }

  static final class ServerIdConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseNodeNumber(text, NodeId.Role.SERVER, "a data server");
    }
  }

  static final class ControllerIdConverter implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
      return parseNodeNumber(text, NodeId.Role.CONTROLLER, "a controller");
    }
  }

  /** Accepts a name such as {@code server-3}, and {@code 3}. */
  private static int parseNodeNumber(String text, NodeId.Role role, String roleDescription) {
    try {
      String prefix = text.matches("[0-9]+") ? role.name().toLowerCase(Locale.ROOT) + "-" : "";
      NodeId id = NodeId.parse(prefix + text);
      if (id.role() == role) {
        return id.number();
      }
      throw new TypeConversionException(id + " is not " + roleDescription);
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(String.valueOf(e.getMessage()));
    }
  }
}
