package io.gemlog.check.workload;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.ReadRange;
import io.gemlog.protocol.WriteCondition;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** Translates between the history's types and those of {@link GemlogClient}. */
final class JavaTransport {
  private static final String PROPERTY_KEY = "verify-value";

  private JavaTransport() {}

  static CompletableFuture<Outcome> sendRequest(GemlogClient client, String log, Request request) {
    return switch (request) {
      case Request.Append append when append.isConditional() ->
          convertWrite(
              client.appendBatchIf(
                  log, append.expectedLastEntryNumber(), Payloads.encodeBatch(append)));
      case Request.Append append when append.setsProperty() ->
          convertWrite(
              client.appendBatchIf(
                  log,
                  WriteCondition.NONE,
                  Payloads.encodeBatch(append),
                  LogProperties.of(Map.of(PROPERTY_KEY, Long.toString(append.firstValue())))));
      case Request.Append append ->
          convertWrite(client.appendBatch(log, Payloads.encodeBatch(append)));
      case Request.Trim trim ->
          convertWrite(client.trimIf(log, createCondition(trim), trim.beforeEntryNumber()));
      case Request.Delete delete -> convertWrite(client.deleteIf(log, createCondition(delete)));
      case Request.ReadProperty() ->
          convertResult(client.getState(log), JavaTransport::convertProperty);
      case Request.Read(long from, int maxEntries) ->
          convertResult(client.read(log, from, maxEntries), JavaTransport::convertSlice);
      case Request.ReadLast(int maxEntries) ->
          convertResult(client.readLast(log, maxEntries), JavaTransport::convertSlice);
      case Request.ReadBounded(ReadRange range, int maxEntries) ->
          client
              .read(log, range, maxEntries)
              .thenApply(JavaTransport::convertSlice)
              .exceptionally(
                  failure ->
                      failure.getCause() instanceof TrimmedException trim
                          ? new Outcome.Trimmed(trim.getFirstEntryNumber())
                          : convertFailure(failure));
      case Request.ListLogs() -> convertResult(client.list(log), Outcome.Names::new);
    };
  }

  static CompletableFuture<Outcome> convertWrite(CompletableFuture<Acknowledgment> write) {
    return convertResult(
        write,
        result ->
            new Outcome.Acknowledged(
                result.firstEntryNumber(), result.lastEntryNumber(), result.copyCount()));
  }

  static ObservedEntry convertEntry(Entry entry) {
    return new ObservedEntry(
        entry.number(), entry.timestampMillis(), Payloads.decodeValue(entry.data()));
  }

  private static <T> CompletableFuture<Outcome> convertResult(
      CompletableFuture<T> result, Function<T, Outcome> converter) {
    return result.thenApply(converter).exceptionally(JavaTransport::convertFailure);
  }

  private static WriteCondition createCondition(Request.Write write) {
    return write.isConditional()
        ? WriteCondition.ofLastEntryNumber(write.expectedLastEntryNumber())
        : WriteCondition.NONE;
  }

  private static Outcome convertProperty(LogState state) {
    String value = state.properties().values().get(PROPERTY_KEY);
    return new Outcome.Property(
        state.exists(),
        state.firstEntryNumber(),
        state.lastEntryNumber(),
        value == null ? Outcome.Property.ABSENT : Long.parseLong(value));
  }

  private static Outcome convertSlice(LogSlice slice) {
    return new Outcome.Slice(
        slice.state().exists(),
        slice.state().firstEntryNumber(),
        slice.state().lastEntryNumber(),
        slice.entries().stream().map(JavaTransport::convertEntry).toList());
  }

  private static Outcome convertFailure(Throwable failure) {
    return switch (failure) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          convertFailure(wrapper.getCause());
      case ConflictException conflict -> new Outcome.Conflict(conflict.getLastEntryNumber());
      case RejectedException rejected ->
          new Outcome.Rejected(rejected.getReason() + " " + rejected.getMessage());
      case OutcomeUnknownException unknown -> new Outcome.Unknown(unknown.toString());
      default -> new Outcome.Undocumented(failure.toString());
    };
  }
}
