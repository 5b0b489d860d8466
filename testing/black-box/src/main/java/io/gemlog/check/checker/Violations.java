package io.gemlog.check.checker;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Keeps the first violation of each promise for each subject, since one cause yields thousands. */
final class Violations {
  private record Key(Promise promise, String subject) {}

  private final Map<Key, Violation> violations = new LinkedHashMap<>();

  void addViolation(Promise promise, String subject, String template, Object... arguments) {
    violations.computeIfAbsent(
        new Key(promise, subject),
        _ -> new Violation(promise, subject, template.formatted(arguments)));
  }

  List<Violation> toList() {
    return new ArrayList<>(violations.values());
  }
}
