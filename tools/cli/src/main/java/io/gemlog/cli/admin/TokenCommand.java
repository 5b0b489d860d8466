package io.gemlog.cli.admin;

import io.gemlog.cli.Subcommand;
import io.gemlog.cli.console.StandardStreams;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Grant;
import io.gemlog.runtime.security.Operation;
import io.gemlog.runtime.security.SecretFiles;
import io.gemlog.runtime.security.TokenKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code token} commands. They use only the key file, and contact no node. */
@Command(
    name = "token",
    description = "Create and rotate token keys, and issue access tokens.",
    subcommands = {
      TokenCommand.AddKeyCommand.class,
      TokenCommand.ListKeysCommand.class,
      TokenCommand.RemoveKeyCommand.class,
      TokenCommand.IssueCommand.class
    })
@SuppressWarnings("NullAway.Init")
public final class TokenCommand {
  abstract static class KeyFileCommand extends Subcommand {
    @Option(
        names = "--token-key-file",
        paramLabel = "FILE",
        required = true,
        defaultValue = "${env:GEMLOG_TOKEN_KEY_FILE}",
        description = "File of token keys. Default: GEMLOG_TOKEN_KEY_FILE.")
    Path keyFile;

    abstract void useKeyFile(StandardStreams streams) throws IOException;

    @Override
    protected final void run(StandardStreams streams) throws IOException {
      try {
        useKeyFile(streams);
      } catch (IllegalArgumentException e) {
        throw createUsageError(String.valueOf(e.getMessage()));
      }
    }
  }

  @Command(
      name = "add-key",
      description = "Add a random key, creating the file if necessary, and print the key's id.")
  static final class AddKeyCommand extends KeyFileCommand {
    @Override
    void useKeyFile(StandardStreams streams) throws IOException {
      TokenKeys keys;
      try (var _ = KeyFileLock.acquireLock(keyFile)) {
        keys =
            Files.exists(keyFile) ? TokenKeys.readFrom(keyFile).withNewKey() : TokenKeys.generate();
        keys.writeTo(keyFile);
      }
      streams.printLine(keys.getNewestId());
    }
  }

  @Command(name = "list-keys", description = "Print the ids of the keys, oldest first.")
  static final class ListKeysCommand extends KeyFileCommand {
    @Override
    void useKeyFile(StandardStreams streams) throws IOException {
      for (String id : TokenKeys.readFrom(keyFile).getIds()) {
        streams.printLine(id);
      }
    }
  }

  @Command(name = "remove-key", description = "Remove a key, which revokes the tokens it signed.")
  static final class RemoveKeyCommand extends KeyFileCommand {
    @Parameters(paramLabel = "ID", description = "Id of the key.")
    private String keyId;

    @Override
    void useKeyFile(StandardStreams streams) throws IOException {
      try (var _ = KeyFileLock.acquireLock(keyFile)) {
        TokenKeys.readFrom(keyFile).withoutKey(keyId).writeTo(keyFile);
      }
    }
  }

  @Command(name = "issue", description = "Print a signed access token.")
  static final class IssueCommand extends KeyFileCommand {
    private static final Pattern GRANT_PATTERN = Pattern.compile("([a-z,]+):(log|prefix)=(.*)");

    @Option(
        names = "--subject",
        paramLabel = "NAME",
        required = true,
        description = "User or service that holds the token.")
    private String subject;

    @Option(
        names = "--operations",
        paramLabel = "OPERATION",
        split = ",",
        description = "Any of read, append, manage and admin, for --prefix and --log.")
    private List<String> operationNames = new ArrayList<>();

    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "Permit the logs whose names start with PREFIX; '' for all. Repeatable.")
    private List<String> prefixes = new ArrayList<>();

    @Option(
        names = "--log",
        paramLabel = "LOG",
        description = "Permit the log with exactly this name. Repeatable.")
    private List<String> logs = new ArrayList<>();

    @Option(
        names = "--grant",
        paramLabel = "GRANT",
        description =
            "Permit other operations on a log or a prefix, as in read,append:log=doc/7 or"
                + " read:prefix=doc/. Repeatable.")
    private List<String> grantTexts = new ArrayList<>();

    @Option(
        names = "--lifetime",
        paramLabel = "DURATION",
        description = "Time until the token expires, such as 15m or 720h. Default: 1h.")
    private String lifetime = "1h";

    @Option(
        names = "--key-id",
        paramLabel = "ID",
        description = "Key to sign with. Default: the newest.")
    private @Nullable String keyId;

    @Option(
        names = "--output",
        paramLabel = "FILE",
        description = "Replace FILE atomically, with mode 0600, instead of printing the token.")
    private @Nullable Path outputFile;

    @Override
    void useKeyFile(StandardStreams streams) throws IOException {
      List<Operation> operations = operationNames.stream().map(Operation::parse).toList();
      AccessToken token =
          new AccessToken(
              subject, operations, prefixes, getGrants(operations), Instant.now(), getExpiry());
      TokenKeys keys = TokenKeys.readFrom(keyFile);
      String text = keys.signToken(token, Objects.requireNonNullElse(keyId, keys.getNewestId()));
      if (outputFile == null) {
        streams.printLine(text);
      } else {
        SecretFiles.writeSecret(outputFile, text + "\n");
      }
    }

    private List<Grant> getGrants(List<Operation> operations) {
      List<Operation> logOperations =
          operations.stream().filter(operation -> operation != Operation.ADMIN).toList();
      boolean hasTargets = !prefixes.isEmpty() || !logs.isEmpty();
      if (operations.isEmpty() && (hasTargets || grantTexts.isEmpty())) {
        throw createUsageError("--operations is required, unless the token has only --grant");
      }
      if (!hasTargets && !logOperations.isEmpty()) {
        throw createUsageError("--prefix is required, or --log; --prefix='' permits every log");
      }
      List<Grant> grants = new ArrayList<>();
      if (!logs.isEmpty()) {
        grants.add(new Grant(logs, List.of(), logOperations));
      }
      grantTexts.forEach(text -> grants.add(parseGrant(text)));
      return grants;
    }

    private Grant parseGrant(String text) {
      Matcher parts = GRANT_PATTERN.matcher(text);
      if (!parts.matches()) {
        throw createUsageError(
            "--grant=" + text + " is neither OPERATIONS:log=LOG nor OPERATIONS:prefix=PREFIX");
      }
      List<Operation> operations =
          Arrays.stream(parts.group(1).split(",", -1)).map(Operation::parse).toList();
      return parts.group(2).equals("log")
          ? Grant.ofLog(parts.group(3), operations)
          : Grant.ofPrefix(parts.group(3), operations);
    }

    private Instant getExpiry() {
      try {
        return Instant.now().plusNanos(Setting.parseNanos(lifetime));
      } catch (IllegalArgumentException e) {
        throw createUsageError("--lifetime=" + lifetime + " is invalid: " + e.getMessage());
      }
    }
  }
}
