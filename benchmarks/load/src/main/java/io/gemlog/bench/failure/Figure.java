package io.gemlog.bench.failure;

/** What a failure benchmark reports. A scenario leaves out the figures that do not apply. */
enum Figure {
  LONGEST_SAVE("longestSaveMillis"),
  LONGEST_LATER_SAVE("longestLaterSaveMillis"),
  BASELINE_LONGEST_SAVE("baselineLongestSaveMillis"),
  BASELINE_P99("baselineP99Millis"),
  FAULT_P99("faultP99Millis"),
  FAULT_P999("faultP999Millis"),
  LATER_P99("laterP99Millis"),
  LONGEST_READ("longestReadMillis"),
  LONGEST_DELIVERY("longestDeliveryMillis"),
  REMOVAL_TIME("removalMillis"),
  THREE_COPIES_TIME("threeCopiesMillis"),
  COPY_RATE("copyMibPerSecond"),
  COPIED_RATIO("copiedPerMissingByte"),
  GROWTH_TIME("growthSeconds"),
  SHARDS("shardCount"),
  REPLICA_IMBALANCE("maxToMeanReplicas"),
  APPEND_RATE("appendsPerSecond"),
  OFFERED_RATE("offeredAppendsPerSecond"),
  PEAK_RATE("peakAppendsPerSecond"),
  HOT_LOG_RATE("hotLogAppendsPerSecond"),
  REJECTION_MEDIAN("rejectionP50Millis"),
  REJECTION_P99("rejectionP99Millis"),
  PEAK_MEMORY("peakResidentMib"),
  FAILED_SAVES("failedSaveCount"),
  UNKNOWN_OUTCOMES("unknownOutcomeCount"),
  OTHER_ERRORS("otherErrorCount"),
  UNDER_REPLICATED("underReplicatedCount"),
  RECONNECTIONS("reconnectionCount"),
  BUSIEST_SERVER_TABS("busiestServerTabCount"),
  FALSE_REMOVALS("falseRemovalCount"),
  RECONFIGURATIONS("reconfigurationCount"),
  VIOLATIONS("violationCount");

  private final String key;

  Figure(String key) {
    this.key = key;
  }

  String getKey() {
    return key;
  }

  double selectWorse(double first, double second) {
    return this == COPY_RATE
            || this == APPEND_RATE
            || this == OFFERED_RATE
            || this == PEAK_RATE
            || this == HOT_LOG_RATE
        ? Math.min(first, second)
        : Math.max(first, second);
  }
}
