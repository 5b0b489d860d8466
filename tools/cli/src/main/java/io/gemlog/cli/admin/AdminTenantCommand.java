package io.gemlog.cli.admin;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.ConfirmationOption;
import io.gemlog.cli.console.Json;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.cli.console.Table;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.PrefixUsage;
import io.gemlog.client.admin.RuleChange;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.runtime.Setting;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** The {@code admin} commands for revocations, quotas and usage. */
final class AdminTenantCommand {
  private static final String PREFIX_DESCRIPTION = "Start of the logs' names, such as acme/.";

  private AdminTenantCommand() {}

  @Command(
      name = "revoke",
      description =
          "Invalidate a subject's tokens that were issued until now, and end their reads.")
  static final class RevokeCommand extends AdminCommand.ChangeCommand {
    @Option(
        names = "--subject",
        required = true,
        paramLabel = "NAME",
        description = "User or service that holds the tokens.")
    private String subject = "";

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.getTenants().revokeSubject(subject).thenApply(RuleChange::toString);
    }
  }

  @Command(
      name = "forget-revocations",
      description = "Remove the revocations that are older than every unexpired token.")
  static final class ForgetRevocationsCommand extends AdminCommand.ChangeCommand {
    @Mixin private final ConfirmationOption confirmation = new ConfirmationOption();

    @Option(
        names = "--older-than",
        required = true,
        paramLabel = "DURATION",
        description = "At least the longest lifetime of a token, such as 720h.")
    private String age = "";

    private Instant time = Instant.EPOCH;

    @Override
    void prepareChange(StandardStreams streams) throws IOException {
      try {
        time = Instant.now().minusNanos(Setting.parseNanos(age));
      } catch (IllegalArgumentException e) {
        throw createUsageError("--older-than=" + age + " is invalid: " + e.getMessage());
      }
      confirmation.confirmConsequence(
          streams,
          "A token that was revoked more than %s ago, and has not expired, becomes valid again."
              .formatted(age));
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.getTenants().forgetRevocations(time);
    }
  }

  @Command(
      name = "quota",
      description = "Limit the logs, bytes and write rate under a prefix.",
      subcommands = {SetQuotaCommand.class, RemoveQuotaCommand.class, ListQuotasCommand.class})
  static final class QuotaCommand {}

  @Command(name = "set", description = "Replace all limits of a prefix.")
  static final class SetQuotaCommand extends AdminCommand.ChangeCommand {
    @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION)
    private String prefix = "";

    @Option(names = "--max-logs", paramLabel = "N", description = "Logs that may exist.")
    private @Nullable Long maxLogs;

    @Option(
        names = "--max-bytes",
        paramLabel = "N",
        converter = SizeConverter.class,
        description = "Bytes of retained entries and snapshots, such as 1000000 or 10GiB.")
    private @Nullable Long maxBytes;

    @Option(
        names = "--bytes-per-second",
        paramLabel = "N",
        converter = SizeConverter.class,
        description = "Bytes that may be written each second.")
    private @Nullable Long bytesPerSecond;

    @Override
    void prepareChange(StandardStreams streams) {
      if (getLimits().limitsNothing()) {
        throw createUsageError("--max-logs, --max-bytes or --bytes-per-second is required");
      }
      try {
        getLimits().validate();
      } catch (IllegalArgumentException e) {
        throw createUsageError(String.valueOf(e.getMessage()));
      }
    }

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.getTenants().setQuota(prefix, getLimits()).thenApply(RuleChange::toString);
    }

    private QuotaLimits getLimits() {
      return new QuotaLimits(maxLogs, maxBytes, bytesPerSecond);
    }
  }

  @Command(name = "remove", description = "Remove all limits of a prefix.")
  static final class RemoveQuotaCommand extends AdminCommand.ChangeCommand {
    @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION)
    private String prefix = "";

    @Override
    CompletableFuture<String> requestChange(AdminClient admin, StandardStreams streams) {
      return admin.getTenants().setQuota(prefix, QuotaLimits.NONE).thenApply(RuleChange::toString);
    }
  }

  @Command(name = "list", description = "Print the prefixes that have limits.")
  static final class ListQuotasCommand extends Subcommand {
    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    private record Row(String prefix, QuotaLimits limits) {}

    @Override
    protected void run(StandardStreams streams) throws IOException {
      List<PrefixQuota> quotas;
      try (AdminClient admin = clientOptions.connectAdmin()) {
        quotas = admin.getTenants().listQuotas().join();
      }
      if (json) {
        streams.printLine(
            Json.formatValue(
                quotas.stream().map(quota -> new Row(quota.prefix(), quota.limits())).toList()));
        return;
      }
      Table table = new Table("PREFIX", "MAX-LOGS", "MAX-BYTES", "BYTES-PER-SECOND");
      for (PrefixQuota quota : quotas) {
        QuotaLimits limits = quota.limits();
        table.addRow(
            quota.prefix(),
            formatLimit(limits.maxLogs()),
            formatLimit(limits.maxBytes()),
            formatLimit(limits.bytesPerSecond()));
      }
      table.printTo(streams);
    }
  }

  @Command(name = "usage", description = "Print the logs and bytes under a prefix, and its limits.")
  static final class UsageCommand extends Subcommand {
    @Parameters(paramLabel = "PREFIX", description = PREFIX_DESCRIPTION)
    private String prefix = "";

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    @Option(names = "--json", description = "Print JSON.")
    private boolean json;

    @Override
    protected void run(StandardStreams streams) throws IOException {
      PrefixUsage usage;
      try (AdminClient admin = clientOptions.connectAdmin()) {
        usage = admin.getTenants().getUsage(prefix).join();
      }
      if (json) {
        streams.printLine(Json.formatValue(usage));
        return;
      }
      Table table = new Table("LOGS", "MAX-LOGS", "BYTES", "MAX-BYTES", "BYTES-PER-SECOND");
      table.addRow(
          usage.logCount(),
          formatLimit(usage.limits().maxLogs()),
          usage.bytes(),
          formatLimit(usage.limits().maxBytes()),
          formatLimit(usage.limits().bytesPerSecond()));
      table.printTo(streams);
    }
  }

  private static String formatLimit(@Nullable Long limit) {
    return Objects.toString(limit, "-");
  }

  static final class SizeConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return text.matches("[0-9]+") ? Long.parseLong(text) : Setting.parseBytes(text);
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(String.valueOf(e.getMessage()));
      }
    }
  }
}
