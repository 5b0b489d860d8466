package io.gemlog.bench.result;

import java.util.List;
import java.util.function.Function;

/**
 * A measurement with the verdict of the checks.
 *
 * @param violationCount wrong answers from setup to read-back
 * @param violations descriptions of the first violations
 * @param errors descriptions of the first failed operations, those of the warm-up included
 * @param readBackLogCount the logs whose entries were compared with their acknowledgments
 */
public record RunResult(
    Measurement measurement,
    long violationCount,
    List<String> violations,
    List<String> errors,
    long readBackLogCount) {

  public static RunResult of(
      Measurement measurement, Findings violations, Findings errors, long readBackLogCount) {
    return new RunResult(
        measurement,
        violations.getCount(),
        violations.getDescriptions(),
        errors.getDescriptions(),
        readBackLogCount);
  }

  static RunResult merge(List<RunResult> parts) {
    return new RunResult(
        Measurement.merge(parts.stream().map(RunResult::measurement).toList()),
        parts.stream().mapToLong(RunResult::violationCount).sum(),
        mergeDescriptions(parts, RunResult::violations),
        mergeDescriptions(parts, RunResult::errors),
        parts.stream().mapToLong(RunResult::readBackLogCount).sum());
  }

  private static List<String> mergeDescriptions(
      List<RunResult> parts, Function<RunResult, List<String>> getDescriptions) {
    return parts.stream()
        .flatMap(part -> getDescriptions.apply(part).stream())
        .limit(Findings.MAX_DESCRIPTIONS)
        .toList();
  }
}
