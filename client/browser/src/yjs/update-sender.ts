import { hasCode, toError, TrimmedError } from "../errors.js";
import { MAX_BODY_BYTES } from "../http-api.js";
import { sleep } from "../timing.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { omitDeletedContent } from "./deleted-content.js";
import { tryAdvanceBase } from "./document-reader.js";
import { encodeEntry } from "./entry-format.js";
import type { StoredDocument } from "./stored-document.js";
import type { QueuedUpdate, UpdateQueue } from "./update-queue.js";

const MAX_BATCH_BYTES = 256 << 10;
/** The sizes of the entry and of the update take four bytes each. */
const MAX_UPDATE_BYTES = MAX_BODY_BYTES - 8;

/**
 * Appends what the log lacks, then each local update in order. No update is skipped, because that
 * would hide all later ones. Repeating one is harmless, so every failure is retried.
 */
export class UpdateSender {
  /** Why the last append failed. */
  error?: Error;
  private running = false;
  private hasAppended = false;

  /** `onGap` must stop the sender, because the log is deleted, or has lost entries of `stored`. */
  constructor(
    private readonly context: Context,
    private readonly stored: StoredDocument,
    private readonly queue: UpdateQueue,
    private readonly onGap: (error: Error) => void,
  ) {
    queue.updates = this.compareDocuments();
    void this.sendUpdates();
  }

  scheduleSend(): void {
    if (!this.running) {
      this.running = true;
      queueMicrotask(() => void this.sendUpdates());
    }
  }

  private async sendUpdates(): Promise<void> {
    this.running = true;
    while (!this.context.signal.aborted) {
      if (this.isContentRefused()) {
        // A comparison omits oversized content once the user has deleted it.
        this.queue.updates = this.compareDocuments();
      }
      if (this.queue.updates.length === 0) {
        this.error = undefined;
        break;
      }
      await this.sendBatch(this.queue.updates);
    }
    this.running = false;
    this.context.onStateChange();
  }

  private compareDocuments(): QueuedUpdate[] {
    const { doc, progress } = this.context;
    const update = this.stored.findMissingUpdate(doc);
    if (!update) {
      progress.recordSave(progress.version);
      return [];
    }
    progress.recordChange();
    const parts = this.splitDifference(update);
    return parts.map((part, index) => ({
      update: part,
      version: index === parts.length - 1 ? progress.version : 0,
    }));
  }

  /** The difference may exceed the limit of an append, although none of its transactions does. */
  private splitDifference(difference: Uint8Array): Uint8Array[] {
    const { doc } = this.context;
    const shrinkUpdate = (update: Uint8Array) => {
      const missing =
        update.length > MAX_BATCH_BYTES
          ? this.stored.omitStoredInsertions(update)
          : update;
      return missing.length > MAX_UPDATE_BYTES
        ? omitDeletedContent(missing, doc)
        : missing;
    };
    const maxBytes = this.isContentRefused()
      ? MAX_UPDATE_BYTES
      : MAX_BATCH_BYTES;
    if (difference.length <= maxBytes) {
      return [difference];
    }
    const queued = this.queue.updates.map(({ update }) => shrinkUpdate(update));
    return this.stored.isCompletedBy(queued, doc) ? queued : [difference];
  }

  private isContentRefused(): boolean {
    return hasCode(this.error, "too-large", "invalid");
  }

  private async sendBatch(queue: QueuedUpdate[]): Promise<void> {
    const { client, log, binding, progress, signal, onStateChange } =
      this.context;
    const { updates, version } = selectBatch(queue);
    try {
      let firstEntryNumber = 1;
      await client.append(log, encodeEntry(updates), {
        ...binding,
        signal,
        snapshotted: true,
        onFirstRetained: (entryNumber) => (firstEntryNumber = entryNumber),
      });
      signal.throwIfAborted();
      await this.checkBaseEntry(firstEntryNumber);
      signal.throwIfAborted();
      this.hasAppended = true;
      queue.splice(0, updates.length);
      progress.recordSave(version);
      this.error = undefined;
      onStateChange();
    } catch (error) {
      if (hasCode(error, "deleted")) {
        return this.onGap(toError(error));
      }
      if (
        hasCode(error, "forbidden") &&
        this.stored.hasDocument(this.context.doc)
      ) {
        queue.length = 0;
        progress.recordSave(progress.version);
        return;
      }
      this.error = toError(error);
      onStateChange();
      await sleep(RETRY_DELAY_MILLIS, signal);
    }
  }

  /** An update is useless without its predecessors, and a subscription at the log's end misses their trim. */
  private async checkBaseEntry(firstEntryNumber: number): Promise<void> {
    const { log } = this.context;
    if (this.stored.baseEntryNumber === undefined && !this.hasAppended) {
      return;
    }
    const { baseEntryNumber, nextEntryNumber } = this.stored;
    if (
      firstEntryNumber > (baseEntryNumber ?? nextEntryNumber) &&
      !(await tryAdvanceBase(this.context, this.stored, firstEntryNumber))
    ) {
      this.onGap(
        new TrimmedError(`log=${log} was deleted or trimmed`, firstEntryNumber),
      );
    }
  }
}

function selectBatch(queue: QueuedUpdate[]) {
  const batch = { updates: [] as Uint8Array[], version: 0 };
  let sizeBytes = 0;
  for (const { update, version } of queue) {
    sizeBytes += update.length;
    if (sizeBytes > MAX_BATCH_BYTES && batch.updates.length > 0) {
      break;
    }
    batch.updates.push(update);
    batch.version = version;
  }
  return batch;
}
