package io.gemlog.check.workload;

import static io.gemlog.check.workload.LogUser.Action.APPEND;
import static io.gemlog.check.workload.LogUser.Action.APPEND_IF;
import static io.gemlog.check.workload.LogUser.Action.APPEND_IF_WITHOUT_WAITING;
import static io.gemlog.check.workload.LogUser.Action.APPEND_PIPELINE;
import static io.gemlog.check.workload.LogUser.Action.APPEND_WITHOUT_WAITING;
import static io.gemlog.check.workload.LogUser.Action.DELETE;
import static io.gemlog.check.workload.LogUser.Action.READ_BOUNDED;
import static io.gemlog.check.workload.LogUser.Action.READ_LAST;
import static io.gemlog.check.workload.LogUser.Action.READ_LONG_RANGE;
import static io.gemlog.check.workload.LogUser.Action.READ_PROPERTY;
import static io.gemlog.check.workload.LogUser.Action.READ_RANGE;
import static io.gemlog.check.workload.LogUser.Action.SUBSCRIBE;
import static io.gemlog.check.workload.LogUser.Action.SUBSCRIBE_FAR_BEHIND;
import static io.gemlog.check.workload.LogUser.Action.TRIM;

import io.gemlog.check.workload.LogUser.Action;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** A weighted mix of actions. */
final class Profile {
  static final Profile CONTENDER =
      new Profile(
          Map.of(
              APPEND,
              2,
              APPEND_IF,
              3,
              APPEND_IF_WITHOUT_WAITING,
              1,
              READ_PROPERTY,
              1,
              APPEND_WITHOUT_WAITING,
              1,
              APPEND_PIPELINE,
              2,
              READ_LAST,
              2));
  static final Profile SOLE_WRITER = new Profile(Map.of(APPEND_PIPELINE, 4, READ_LAST, 1));
  static final Profile READER =
      new Profile(Map.of(READ_LAST, 200, READ_RANGE, 100, READ_BOUNDED, 100, SUBSCRIBE, 1));
  static final Profile HISTORY_READER =
      new Profile(Map.of(READ_LONG_RANGE, 2, SUBSCRIBE_FAR_BEHIND, 1));
  static final Profile EDITOR = new Profile(Map.of(APPEND, 4, TRIM, 1, DELETE, 1));
  static final Profile TRIMMER =
      new Profile(Map.of(APPEND, 4, READ_RANGE, 3, READ_BOUNDED, 2, TRIM, 1));
  static final Profile DELETER =
      new Profile(Map.of(APPEND, 8, READ_LAST, 6, TRIM, 1, DELETE, 1, SUBSCRIBE, 1));

  private final List<Action> actions;

  private Profile(Map<Action, Integer> weights) {
    actions =
        new TreeMap<>(weights)
            .entrySet().stream()
                .flatMap(weight -> Collections.nCopies(weight.getValue(), weight.getKey()).stream())
                .toList();
  }

  Action pickAction(RandomGenerator random) {
    return actions.get(random.nextInt(actions.size()));
  }
}
