package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The claims of a token: it permits each of its operations on every log whose name starts with one
 * of its prefixes. It is immutable and holds no secret; {@link TokenKeys} signs and verifies it.
 */
public final class AccessToken {
  private final String subject;
  private final Set<Operation> operations = EnumSet.noneOf(Operation.class);
  private final List<String> prefixes;
  private final byte[][] prefixBytes;
  private final Instant expiry;

  /**
   * Creates the claims.
   *
   * @param subject the user or service that holds the token
   * @param prefixes the empty prefix matches every log
   */
  public AccessToken(
      String subject, Collection<Operation> operations, List<String> prefixes, Instant expiry) {
    checkArgument(
        !subject.isEmpty() && subject.chars().noneMatch(Character::isISOControl),
        "subject is empty or contains a control character");
    this.subject = subject;
    this.operations.addAll(operations);
    this.prefixes = List.copyOf(prefixes);
    this.prefixBytes =
        prefixes.stream().map(prefix -> prefix.getBytes(UTF_8)).toArray(byte[][]::new);
    this.expiry = expiry;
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

  public Instant getExpiry() {
    return expiry;
  }

  public boolean isExpired(long nowMillis) {
    return nowMillis >= expiry.toEpochMilli();
  }

  /** An unconfirmed log needs a prefix of its stem, which also matches its original log. */
  public boolean permits(Operation operation, LogName name) {
    return operations.contains(operation)
        && matchesPrefix(name.getBytes(), UnconfirmedLogNames.getStemBytes(name));
  }

  /** Returns whether {@code operation} is permitted on every name that starts with the prefix. */
  public boolean permitsPrefix(Operation operation, String prefix) {
    byte[] bytes = prefix.getBytes(UTF_8);
    return operations.contains(operation) && matchesPrefix(bytes, bytes.length);
  }

  public boolean permitsAdministration() {
    return operations.contains(Operation.ADMIN);
  }

  private boolean matchesPrefix(byte[] name, int nameBytes) {
    for (byte[] prefix : prefixBytes) {
      int length = prefix.length;
      if (length <= nameBytes && Arrays.equals(prefix, 0, length, name, 0, length)) {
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
    return "subject=%s operations=%s prefixes=%s expiry=%s"
        .formatted(subject, operations, prefixes, expiry);
  }
}
