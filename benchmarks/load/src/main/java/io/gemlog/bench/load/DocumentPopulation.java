package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Sessions;
import io.gemlog.bench.workload.ZipfSampler;
import java.util.HashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The logs that a partition's editing sessions open. One thread at a time uses it. */
final class DocumentPopulation {
  private final LoadContext context;
  private final Sessions.Documents shape;
  private final Partition partition;
  private final ZipfSampler ranks;
  private final long[] initialLastNumbers;
  private final Map<Integer, CheckedLog> usedDocumentsByIndex = new HashMap<>();

  DocumentPopulation(LoadContext context, Partition partition) {
    this.context = context;
    this.partition = partition;
    Sessions sessions = context.workload().sessions();
    shape = sessions.documents();
    int documentCount = sessions.isEnabled() ? shape.count() : 0;
    ranks = new ZipfSampler(documentCount, shape.zipfExponent(), partition);
    initialLastNumbers = new long[partition.countMembers(documentCount)];
  }

  /** Returns this partition's share of the sessions. */
  double getShare() {
    return ranks.getShare();
  }

  /** Fills the documents in passes of one batch each, which scatters them over the sorted runs. */
  void prepareDocuments(LogPreparer preparer) throws InterruptedException {
    int entryCount = 0;
    do {
      entryCount = Math.min(entryCount + shape.batchEntries(), shape.initialEntries());
      for (int index = 0; index < initialLastNumbers.length; index++) {
        int documentIndex = index;
        if (initialLastNumbers[index] < Math.max(1, entryCount)) {
          preparer.prepareLog(
              getName(index), entryCount, last -> initialLastNumbers[documentIndex] = last);
        }
      }
      preparer.waitUntilPrepared();
    } while (entryCount < shape.initialEntries());
  }

  CheckedLog selectDocument(RandomGenerator random) {
    return usedDocumentsByIndex.computeIfAbsent(
        ranks.sampleIndex(random),
        index ->
            new CheckedLog(
                context.checker(), getLogId(index), getName(index), initialLastNumbers[index]));
  }

  Stream<CheckedLog> streamUsedDocuments() {
    return usedDocumentsByIndex.values().stream();
  }

  /** The ids of the documents follow those of the workload's other logs. */
  private long getLogId(int index) {
    return (long) context.workload().logs().count() + partition.getMember(index);
  }

  private String getName(int index) {
    return context.workload().logs().names().getName(getLogId(index));
  }
}
