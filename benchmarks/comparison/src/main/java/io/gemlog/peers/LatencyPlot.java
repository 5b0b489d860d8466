package io.gemlog.peers;

import io.gemlog.bench.result.LoadPoint;
import java.util.List;
import java.util.Locale;

/** Draws each system's save p99 against its achieved rate, on logarithmic axes, as SVG. */
final class LatencyPlot {
  private static final int LEFT = 70;
  private static final int RIGHT = 730;
  private static final int TOP = 20;
  private static final int BOTTOM = 400;
  private static final double MIN_RATE = 800;
  private static final double MAX_RATE = 3_000_000;
  private static final double MIN_MILLIS = 0.3;
  private static final double MAX_MILLIS = 10_000;
  private static final List<String> COLORS =
      List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9");

  private final StringBuilder svg = new StringBuilder();

  private LatencyPlot() {}

  static String drawPlot(List<SystemResult> results) {
    LatencyPlot plot = new LatencyPlot();
    plot.addLine(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 750 450' font-family='sans-serif'"
            + " font-size='13'>");
    plot.addLine("<rect width='750' height='450' fill='white'/>");
    plot.drawAxes();
    List<SystemResult> curves =
        results.stream().filter(result -> !result.listLoadPoints().isEmpty()).toList();
    for (int index = 0; index < curves.size(); index++) {
      plot.drawCurve(curves.get(index), index);
    }
    plot.addLine("</svg>");
    return plot.svg.toString();
  }

  private void drawAxes() {
    for (int rate = 1000; rate <= MAX_RATE; rate *= 10) {
      addLine("<path d='M%.1f %dV%d' stroke='#ddd'/>", getX(rate), TOP, BOTTOM);
      addLine("<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", getX(rate), 418, rate);
    }
    for (int millis = 1; millis <= MAX_MILLIS; millis *= 10) {
      addLine("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, getY(millis), RIGHT);
      addLine("<text x='64' y='%.1f' text-anchor='end'>%,d</text>", getY(millis) + 4, millis);
    }
    addLine("<path d='M%d %dV%dH%d' stroke='black' fill='none'/>", LEFT, TOP, BOTTOM, RIGHT);
    addLine("<text x='400' y='440' text-anchor='middle'>Achieved appends per second</text>");
    addLine(
        "<text transform='translate(16 210) rotate(-90)' text-anchor='middle'>"
            + "Save p99 (ms)</text>");
  }

  private void drawCurve(SystemResult result, int index) {
    String color = COLORS.get(index % COLORS.size());
    StringBuilder coordinates = new StringBuilder();
    for (LoadPoint point : result.listLoadPoints()) {
      double x = getX(point.achievedRate());
      double y = getY(point.p99Millis());
      coordinates.append(String.format(Locale.ROOT, "%.1f,%.1f ", x, y));
      addLine("<circle cx='%.1f' cy='%.1f' r='3' fill='%s'/>", x, y, color);
    }
    addLine("<polyline points='%s' stroke='%s' stroke-width='2' fill='none'/>", coordinates, color);
    addLine("<text x='90' y='%d' fill='%s'>%s</text>", 42 + 18 * index, color, result.system());
  }

  private static double getX(double rate) {
    return LEFT + (RIGHT - LEFT) * scaleLogarithmically(rate, MIN_RATE, MAX_RATE);
  }

  private static double getY(double millis) {
    return BOTTOM - (BOTTOM - TOP) * scaleLogarithmically(millis, MIN_MILLIS, MAX_MILLIS);
  }

  private static double scaleLogarithmically(double value, double min, double max) {
    return Math.log(Math.clamp(value, min, max) / min) / Math.log(max / min);
  }

  private void addLine(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
