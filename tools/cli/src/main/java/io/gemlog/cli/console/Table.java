package io.gemlog.cli.console;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Rows of text, printed in aligned columns. */
public final class Table {
  private static final int COLUMN_GAP = 2;
  private static final int MAX_LISTED_VALUES = 5;

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public Table(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  /** Returns the first values, and the number of the others. */
  public static String abbreviateList(List<?> values) {
    int omittedCount = values.size() - MAX_LISTED_VALUES;
    return values.stream()
        .limit(MAX_LISTED_VALUES)
        .map(Object::toString)
        .collect(
            Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
  }

  public void addRow(Object... cells) {
    List<String> row = Arrays.stream(cells).map(Object::toString).toList();
    rows.add(row);
    Arrays.setAll(widths, column -> Math.max(widths[column], row.get(column).length()));
  }

  /** Returns whether the table has only its headings. */
  public boolean isEmpty() {
    return rows.size() == 1;
  }

  public void printTo(StandardStreams streams) throws IOException {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', widths[column] - cell.length() + COLUMN_GAP);
      }
      streams.printLine(line.toString().stripTrailing());
    }
  }
}
