package io.gemlog.cluster;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node as operators name it: {@code server-3} or {@code controller-1}. Numbers start at 1. */
public record NodeId(Role role, int number) {
  private static final Pattern FORMAT = Pattern.compile("(server|controller)-([1-9][0-9]{0,8})");

  /** The kind of a node. Its text is also the name of the command that runs it. */
  public enum Role {
    SERVER,
    CONTROLLER;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public static NodeId ofServer(int number) {
    return new NodeId(Role.SERVER, number);
  }

  public static NodeId ofController(int number) {
    return new NodeId(Role.CONTROLLER, number);
  }

  /** Parses the result of {@link #toString}, or throws {@link IllegalArgumentException}. */
  public static NodeId parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip().toLowerCase(Locale.ROOT));
    checkArgument(matcher.matches(), "node id=\"%s\" is not server-N or controller-N", text);
    return new NodeId(
        Role.valueOf(matcher.group(1).toUpperCase(Locale.ROOT)),
        Integer.parseInt(matcher.group(2)));
  }

  @Override
  public String toString() {
    return role + "-" + number;
  }
}
