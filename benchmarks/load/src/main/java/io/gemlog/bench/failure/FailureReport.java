package io.gemlog.bench.failure;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gemlog.bench.result.HostFacts;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The figures of each run of a scenario, and the worst value of each figure. */
public final class FailureReport {
  private final Scenario scenario;
  private final HostFacts host;
  private final List<FailureRun.Result> runs;
  private final Map<Figure, Double> worst = new EnumMap<>(Figure.class);
  private final Map<String, Double> worstTimeline = new LinkedHashMap<>();

  FailureReport(Scenario scenario, HostFacts host, List<FailureRun.Result> runs) {
    this.scenario = scenario;
    this.host = host;
    this.runs = runs;
    for (FailureRun.Result run : runs) {
      run.figures().forEach((figure, value) -> worst.merge(figure, value, figure::selectWorse));
      run.timeline().forEach((name, value) -> worstTimeline.merge(name, value, Math::max));
    }
  }

  public boolean hasViolations() {
    return worst.getOrDefault(Figure.VIOLATIONS, 0.0) > 0;
  }

  public String toJson() {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode json = mapper.createObjectNode().put("scenario", scenario.toString());
    json.setAll(mapper.<ObjectNode>valueToTree(host));
    putFigures(json.putObject("worst"), nameFigures(worst, worstTimeline));
    ArrayNode runArray = json.putArray("runs");
    for (FailureRun.Result run : runs) {
      ObjectNode runObject = runArray.addObject();
      putFigures(runObject, nameFigures(run.figures(), run.timeline()));
      run.findings().forEach(runObject.putArray("findings")::add);
    }
    return json.toString();
  }

  public String toText() {
    StringBuilder text = new StringBuilder("%-36s%9s".formatted(scenario, "worst"));
    for (int number = 1; number <= runs.size(); number++) {
      text.append("%9s".formatted("run " + number));
    }
    List<Map<String, Double>> columns =
        runs.stream().map(run -> nameFigures(run.figures(), run.timeline())).toList();
    nameFigures(worst, worstTimeline)
        .forEach(
            (name, value) -> {
              text.append("\n%-36s%9s".formatted(name, formatValue(value)));
              columns.forEach(
                  column -> text.append("%9s".formatted(formatValue(column.get(name)))));
            });
    text.append(
        "\n%d cores, sync %s ms on %s, round trip %s ms"
            .formatted(
                host.machineCores(),
                formatValue(host.syncMillis()),
                host.fileSystem(),
                formatValue(host.roundTripMillis())));
    runs.forEach(run -> run.findings().forEach(finding -> text.append('\n').append(finding)));
    return text.toString();
  }

  private static Map<String, Double> nameFigures(
      Map<Figure, Double> figures, Map<String, Double> timeline) {
    Map<String, Double> named = new LinkedHashMap<>();
    figures.forEach((figure, value) -> named.put(figure.getKey(), value));
    named.putAll(timeline);
    return named;
  }

  private static void putFigures(ObjectNode target, Map<String, Double> figures) {
    figures.forEach((name, value) -> target.put(name, Math.rint(value * 100) / 100));
  }

  private static String formatValue(@Nullable Double value) {
    if (value == null) {
      return "-";
    }
    boolean integral = value >= 100 || value == Math.rint(value);
    return String.format(Locale.ROOT, integral ? "%.0f" : "%.2f", value);
  }
}
