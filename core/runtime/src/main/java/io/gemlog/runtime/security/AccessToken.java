package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The claims of a token: it permits each of its operations on every log whose name starts with one
 * of its prefixes, and whatever one of its grants does. It is immutable and holds no secret; {@link
 * TokenKeys} signs and verifies it.
 */
public final class AccessToken {
  @SuppressWarnings("ArrayRecordComponent")
  private record PermittedPrefix(byte[] bytes, Collection<Operation> operations) {}

  private final String subject;
  private final Set<Operation> operations = EnumSet.noneOf(Operation.class);
  private final List<String> prefixes;
  private final List<Grant> grants;
  private final @Nullable Instant issueTime;
  private final Instant expiry;
  private final List<PermittedPrefix> permittedPrefixes = new ArrayList<>(1);
  private final Map<LogName, Set<Operation>> operationsByLog = new HashMap<>();

  /** Creates claims without grants, which any revocation of {@code subject} invalidates. */
  public AccessToken(
      String subject, Collection<Operation> operations, List<String> prefixes, Instant expiry) {
    this(subject, operations, prefixes, List.of(), null, expiry);
  }

  /**
   * Creates the claims.
   *
   * @param subject the user or service that holds the token
   * @param prefixes the empty prefix matches every log
   * @param issueTime lets the token outlive the earlier revocations of {@code subject}
   */
  public AccessToken(
      String subject,
      Collection<Operation> operations,
      List<String> prefixes,
      List<Grant> grants,
      @Nullable Instant issueTime,
      Instant expiry) {
    checkSubject(subject);
    this.subject = subject;
    this.operations.addAll(operations);
    this.prefixes = List.copyOf(prefixes);
    this.grants = List.copyOf(grants);
    this.issueTime = issueTime;
    this.expiry = expiry;
    addPrefixes(prefixes, this.operations);
    for (Grant grant : grants) {
      addPrefixes(grant.prefixes(), grant.operations());
      for (String log : grant.logs()) {
        operationsByLog
            .computeIfAbsent(LogName.of(log), name -> EnumSet.noneOf(Operation.class))
            .addAll(grant.operations());
      }
    }
  }

  /** Throws {@link IllegalArgumentException} unless a token can have {@code subject}. */
  public static void checkSubject(String subject) {
    checkArgument(
        !subject.isEmpty() && subject.chars().noneMatch(Character::isISOControl),
        "subject is empty or contains a control character");
    Limits.checkLimit("subject bytes", subject.getBytes(UTF_8).length, TokenCodec.MAX_TOKEN_BYTES);
  }

  private void addPrefixes(List<String> added, Collection<Operation> permitted) {
    added.forEach(
        prefix -> permittedPrefixes.add(new PermittedPrefix(prefix.getBytes(UTF_8), permitted)));
  }

  public String getSubject() {
    return subject;
  }

  public List<Operation> getOperations() {
    return List.copyOf(operations);
  }

  public List<String> getPrefixes() {
    return prefixes;
  }

  public List<Grant> getGrants() {
    return grants;
  }

  public @Nullable Instant findIssueTime() {
    return issueTime;
  }

  public Instant getExpiry() {
    return expiry;
  }

  public boolean isExpired(long nowMillis) {
    return nowMillis >= expiry.toEpochMilli();
  }

  /** An unconfirmed log needs a prefix of its stem, or a grant of its original log. */
  public boolean permits(Operation operation, LogName name) {
    return matchesPrefix(operation, name.getBytes(), UnconfirmedLogNames.getStemBytes(name))
        || (!operationsByLog.isEmpty() && matchesLog(operation, name));
  }

  /** An append to an unconfirmed log could only create one, of which there are 2^64 names. */
  private boolean matchesLog(Operation operation, LogName name) {
    if (operationsByLog.getOrDefault(name, Set.of()).contains(operation)) {
      return true;
    }
    LogName original = UnconfirmedLogNames.findOriginal(name);
    return original != null
        && operation != Operation.APPEND
        && operationsByLog.getOrDefault(original, Set.of()).contains(operation);
  }

  /** Returns whether {@code operation} is permitted on every name that starts with the prefix. */
  public boolean permitsPrefix(Operation operation, String prefix) {
    byte[] bytes = prefix.getBytes(UTF_8);
    return matchesPrefix(operation, bytes, bytes.length);
  }

  public boolean permitsAdministration() {
    return operations.contains(Operation.ADMIN);
  }

  private boolean matchesPrefix(Operation operation, byte[] name, int nameBytes) {
    for (PermittedPrefix prefix : permittedPrefixes) {
      int length = prefix.bytes().length;
      if (length <= nameBytes
          && Arrays.equals(prefix.bytes(), 0, length, name, 0, length)
          && prefix.operations().contains(operation)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the message of a refusal, for a {@code target} such as {@code log=doc/7}. */
  public String describeDenial(Operation operation, String target) {
    return "the token of subject=%s does not permit operation=%s on %s"
        .formatted(subject, operation, target);
  }

  @Override
  public String toString() {
    return "subject=%s operations=%s prefixes=%s grants=%s expiry=%s"
        .formatted(subject, operations, prefixes, grants, expiry);
  }
}
