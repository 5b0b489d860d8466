package io.gemlog.bench.result;

import java.util.ArrayList;
import java.util.List;

/** Counts violations or errors, and keeps the descriptions of the first few. Thread-safe. */
public final class Findings {
  static final int MAX_DESCRIPTIONS = 10;

  private final List<String> descriptions = new ArrayList<>();
  private long count;

  public synchronized void add(String description) {
    if (++count <= MAX_DESCRIPTIONS) {
      descriptions.add(description);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
