package io.gemlog.protocol.tenant;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.tenant.TenantRule.PrefixDeletion;
import io.gemlog.protocol.tenant.TenantRule.PrefixQuota;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class TenantRulesTest {
  private static final List<String> CHARACTERS = List.of("a", "b", "/", "é", "日");

  private final Random random = new Random(1);

  @Test
  void tableAndAFollowerThatSkipsVersionsAgreeWithAMap() {
    Map<String, TenantRule> expected = new HashMap<>();
    TenantRules rules = TenantRules.EMPTY;
    TenantRules follower = TenantRules.EMPTY;
    for (long index = 1; index <= 3_000; index++) {
      TenantRule rule = createRule(index);
      String key = rule.getClass().getSimpleName() + ":" + rule.getKey();
      if (expected.remove(key) == null || random.nextBoolean()) {
        expected.put(key, rule);
        rules = rules.withBuckets(List.of(rules.createPut(rule)), index);
      } else {
        rules = rules.withBuckets(List.of(rules.createRemoval(rule)), index);
      }
      if (random.nextInt(10) > 0) {
        continue;
      }
      follower = follower.withBuckets(rules.getBucketsAfter(follower.getIndex()), index);
      String name = createText(6);

      assertThat(follower.findPrefixRules(LogName.of(name)))
          .containsExactlyInAnyOrderElementsOf(
              expected.values().stream()
                  .filter(other -> !(other instanceof Revocation))
                  .filter(other -> name.startsWith(other.getKey()))
                  .toList());
      assertThat(follower.findRule(rule.getClass(), rule.getKey())).isEqualTo(expected.get(key));
      assertThat(follower.getEncodedBytes()).isEqualTo(rules.getEncodedBytes());
    }
  }

  private TenantRule createRule(long id) {
    return switch (random.nextInt(3)) {
      case 0 -> new Revocation(createText(1 + random.nextInt(4)), id);
      case 1 -> new PrefixQuota(createText(random.nextInt(5)), id, new QuotaLimits(id, null, null));
      default -> new PrefixDeletion(createText(1 + random.nextInt(4)), id);
    };
  }

  private String createText(int length) {
    StringBuilder text = new StringBuilder();
    random.ints(length, 0, CHARACTERS.size()).forEach(index -> text.append(CHARACTERS.get(index)));
    return text.toString();
  }
}
