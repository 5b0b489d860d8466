package io.gemlog.runtime.security;

import static io.gemlog.protocol.Checks.checkArgument;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of the claim {@code grants}. Each element has {@code operations}, and {@code log} or
 * {@code prefix}. Each of those is a string or a list of them, which follow the optional {@code
 * base}.
 */
final class GrantsClaim {
  private static final String LOG = "log";
  private static final String PREFIX = "prefix";
  private static final String BASE = "base";
  private static final String OPERATIONS = "operations";
  private static final Set<String> FIELDS = Set.of(LOG, PREFIX, BASE, OPERATIONS);

  private GrantsClaim() {}

  static List<Map<String, Object>> encodeGrants(List<Grant> grants) {
    return grants.stream()
        .flatMap(
            grant ->
                Map.of(LOG, grant.logs(), PREFIX, grant.prefixes()).entrySet().stream()
                    .sorted(Map.Entry.comparingByKey())
                    .filter(names -> !names.getValue().isEmpty())
                    .map(names -> encodeGrant(names.getKey(), names.getValue(), grant)))
        .toList();
  }

  private static Map<String, Object> encodeGrant(String field, List<String> names, Grant grant) {
    Map<String, Object> fields = new LinkedHashMap<>();
    if (names.size() == 1) {
      fields.put(field, names.get(0));
    } else {
      String base = findCommonBase(names);
      fields.put(BASE, base);
      fields.put(field, names.stream().map(name -> name.substring(base.length())).toList());
    }
    fields.put(OPERATIONS, grant.operations().stream().map(String::valueOf).toList());
    return fields;
  }

  /** Returns the longest common prefix that is empty or ends with a slash. */
  private static String findCommonBase(List<String> names) {
    String base = names.get(0).substring(0, names.get(0).lastIndexOf('/') + 1);
    for (String name : names) {
      while (!name.startsWith(base)) {
        base = base.substring(0, base.lastIndexOf('/', base.length() - 2) + 1);
      }
    }
    return base;
  }

  /** Throws {@link IllegalArgumentException} if {@code claim} is malformed. */
  static List<Grant> decodeGrants(@Nullable Object claim) {
    if (claim instanceof List<?> elements) {
      return elements.stream().map(GrantsClaim::decodeGrant).toList();
    }
    checkArgument(claim == null, "grants is not a list");
    return List.of();
  }

  /** An unknown field is refused, since it may be meant to restrict the grant. */
  private static Grant decodeGrant(@Nullable Object element) {
    if (!(element instanceof Map<?, ?> fields)) {
      throw new IllegalArgumentException("a grant is not an object");
    }
    for (Object field : fields.keySet()) {
      checkArgument(FIELDS.contains(field), "a grant has the unknown field=%s", field);
    }
    checkArgument(
        fields.containsKey(LOG) != fields.containsKey(PREFIX),
        "a grant needs either log or prefix");
    checkArgument(fields.get(OPERATIONS) instanceof List, "a grant needs a list of operations");
    String base = fields.containsKey(BASE) ? decodeString(BASE, fields.get(BASE)) : "";
    return new Grant(
        decodeStrings(fields, LOG).stream().map(base::concat).toList(),
        decodeStrings(fields, PREFIX).stream().map(base::concat).toList(),
        decodeStrings(fields, OPERATIONS).stream().map(Operation::parse).toList());
  }

  private static List<String> decodeStrings(Map<?, ?> fields, String field) {
    if (fields.get(field) instanceof List<?> values) {
      return values.stream().map(value -> decodeString(field, value)).toList();
    }
    return fields.containsKey(field) ? List.of(decodeString(field, fields.get(field))) : List.of();
  }

  private static String decodeString(String field, @Nullable Object value) {
    if (value instanceof String text) {
      return text;
    }
    throw new IllegalArgumentException("field=" + field + " of a grant is not a string");
  }
}
