package io.gemlog.check.workload;

import io.gemlog.check.history.Operation;
import io.gemlog.check.history.Outcome;
import io.gemlog.check.history.Request;
import io.gemlog.client.AppendPipeline;
import io.gemlog.client.GemlogClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A client whose calls enter the history. At most one thread may write to each log through it,
 * since call order is defined only then.
 */
record RecordingClient(int id, GemlogClient client, Recorder recorder) {
  RecordingClient withTimeout(Duration timeout) {
    return new RecordingClient(id, client.withTimeout(timeout), recorder);
  }

  CompletableFuture<Operation> sendRequest(String log, Request request) {
    return recorder.recordCall(
        id, log, request, () -> JavaTransport.sendRequest(client, log, request));
  }

  CompletableFuture<Operation> sendThroughPipeline(
      String log, AppendPipeline pipeline, Request.Append append) {
    return recorder.recordCall(
        id,
        log,
        append,
        () -> JavaTransport.convertWrite(pipeline.appendBatch(Payloads.encodeBatch(append))));
  }

  /** Returns whether the read succeeded. */
  boolean readWholeLog(String log) {
    Request read = new Request.Read(1, Integer.MAX_VALUE);
    return sendRequest(log, read).join().outcome() instanceof Outcome.Slice;
  }

  /** Returns whether the delete was acknowledged. */
  boolean deleteLog(String log) {
    return sendRequest(log, new Request.Delete()).join().outcome() instanceof Outcome.Acknowledged;
  }

  RecordingSubscriber openSubscription(String log, long fromEntryNumber) {
    RecordingSubscriber subscriber = recorder.createSubscriber(log, fromEntryNumber);
    client.subscribe(log, fromEntryNumber).subscribe(subscriber);
    return subscriber;
  }
}
