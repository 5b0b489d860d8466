package io.gemlog.bench.trace;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * A text-editing session. Applying every transaction in order to {@code startContent} gives {@code
 * endContent}, so a lost, duplicated or reordered entry changes the text.
 *
 * @param transactions one log entry per transaction, for {@link Document#applyTransaction}
 */
public record EditingTrace(
    String name, String startContent, String endContent, List<byte[]> transactions) {
  /** Code points of one to four UTF-8 bytes, so that byte, char and code point indexes differ. */
  private static final int[] ALPHABET = "etaoin shrdlu\n{}éß語😀".codePoints().toArray();

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record TraceJson(String startContent, String endContent, List<TransactionJson> txns) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record TransactionJson(List<Patch> patches) {}

  /** Returns whether the name of {@code file} ends in {@code .json} or {@code .json.gz}. */
  public static boolean isTraceFile(Path file) {
    return file.toString().endsWith(".json") || file.toString().endsWith(".json.gz");
  }

  /** Reads every trace file in {@code directory}, in name order. */
  public static List<EditingTrace> readDirectory(Path directory) throws IOException {
    List<EditingTrace> traces = new ArrayList<>();
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.filter(EditingTrace::isTraceFile).sorted().toList()) {
        traces.add(read(file));
      }
    }
    return traces;
  }

  /**
   * Reads a file in the format of github.com/josephg/editing-traces, gzipped or plain.
   *
   * @throws IOException if it is unreadable or malformed, or its patches do not give endContent
   */
  public static EditingTrace read(Path file) throws IOException {
    ObjectMapper mapper =
        new ObjectMapper().enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);
    try (InputStream stored = Files.newInputStream(file);
        InputStream input =
            file.toString().endsWith(".gz") ? new GZIPInputStream(stored) : stored) {
      TraceJson json = mapper.readValue(input, TraceJson.class);
      EditingTrace trace =
          new EditingTrace(
              file.getFileName().toString().replaceFirst("\\.json(\\.gz)?$", ""),
              json.startContent(),
              json.endContent(),
              json.txns().stream().map(txn -> Document.encodeTransaction(txn.patches())).toList());
      if (!trace.limitTransactions(Integer.MAX_VALUE).endContent.equals(trace.endContent)) {
        throw new IOException("trace=" + file + ": the patches do not produce endContent");
      }
      return trace;
    } catch (JsonProcessingException e) {
      throw new IOException("trace=" + file + " is malformed: " + e.getOriginalMessage(), e);
    } catch (IllegalArgumentException e) {
      throw new IOException("trace=" + file + " is malformed: " + e.getMessage(), e);
    }
  }

  /** Returns a synthetic session of typing, deletions, cursor jumps and occasional pastes. */
  public static EditingTrace generate(long seed, int transactionCount) {
    SplittableRandom random = new SplittableRandom(seed);
    Document document = new Document("");
    List<byte[]> transactions = new ArrayList<>();
    int cursor = 0;
    for (int index = 0; index < transactionCount; index++) {
      if (random.nextInt(20) == 0) {
        cursor = random.nextInt(document.getLength() + 1);
      }
      int deleteCount = random.nextInt(6) == 0 ? Math.min(cursor, 1 + random.nextInt(4)) : 0;
      int insertCount = random.nextInt(200) == 0 ? 1 + random.nextInt(500) : 1;
      int[] text = random.ints(insertCount, 0, ALPHABET.length).map(i -> ALPHABET[i]).toArray();
      Patch patch = new Patch(cursor - deleteCount, deleteCount, new String(text, 0, insertCount));
      document.applyPatch(patch);
      transactions.add(Document.encodeTransaction(List.of(patch)));
      cursor += insertCount - deleteCount;
    }
    return new EditingTrace("synthetic-" + seed, "", document.getContent(), transactions);
  }

  /** Returns the trace of the first {@code maxCount} transactions, with their end content. */
  public EditingTrace limitTransactions(int maxCount) {
    List<byte[]> prefix = transactions.subList(0, Math.min(maxCount, transactions.size()));
    Document document = new Document(startContent);
    prefix.forEach(document::applyTransaction);
    return new EditingTrace(name, startContent, document.getContent(), prefix);
  }
}
