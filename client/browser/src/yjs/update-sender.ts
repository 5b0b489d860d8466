import { hasCode, toError, TrimmedError } from "../errors.js";
import { sleep } from "../timing.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { encodeEntry } from "./entry-format.js";
import type { StoredDocument } from "./stored-document.js";

const MAX_BATCH_BYTES = 256 << 10;
const MAX_QUEUED_UPDATES = 100_000;

interface QueuedUpdate {
  update: Uint8Array;
  version: number;
}

/**
 * Appends what the log lacks, then each local update in order. No update is skipped, because that
 * would hide all later ones. Repeating one is harmless, so every failure is retried.
 */
export class UpdateSender {
  /** Why the last append failed. */
  error?: Error;
  /** Undefined if the next append must come from a comparison of the documents. */
  private queue?: QueuedUpdate[];
  private running = false;
  private hasAppended = false;

  /** `onGap` must stop the sender, because `stored` has entries that the log has lost. */
  constructor(
    private readonly context: Context,
    private readonly stored: StoredDocument,
    private readonly onGap: (error: TrimmedError) => void,
  ) {
    void this.sendUpdates();
  }

  addUpdate(update: Uint8Array): void {
    this.queue?.push({ update, version: this.context.progress.version });
    if (this.queue?.length === MAX_QUEUED_UPDATES) {
      this.queue = undefined;
    }
    if (!this.running) {
      this.running = true;
      queueMicrotask(() => void this.sendUpdates());
    }
  }

  private async sendUpdates(): Promise<void> {
    this.running = true;
    while (!this.context.signal.aborted) {
      this.queue ??= this.compareDocuments();
      if (this.queue.length === 0) {
        this.error = undefined;
        break;
      }
      await this.sendBatch(this.queue);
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
    return [{ update, version: progress.version }];
  }

  private async sendBatch(queue: QueuedUpdate[]): Promise<void> {
    const { client, log, progress, signal, onStateChange } = this.context;
    const { updates, version } = selectBatch(queue);
    try {
      await Promise.all([
        client.append(log, encodeEntry(updates), { signal }),
        this.checkBaseEntry(),
      ]);
      signal.throwIfAborted();
      this.hasAppended = true;
      queue.splice(0, updates.length);
      progress.recordSave(version);
      this.error = undefined;
      onStateChange();
    } catch (error) {
      if (hasCode(error, "too-large", "invalid")) {
        this.queue = undefined; // A comparison omits oversized content once the user has deleted it.
      }
      this.error = toError(error);
      onStateChange();
      await sleep(RETRY_DELAY_MILLIS, signal);
    }
  }

  /** An update is useless without its predecessors, and a subscription at the log's end misses their deletion. */
  private async checkBaseEntry(): Promise<void> {
    const { client, log, signal } = this.context;
    if (this.stored.baseEntryNumber === undefined && !this.hasAppended) {
      return;
    }
    const firstEntryNumber =
      (await client.findFirstEntryNumber(log, { signal })) ?? Infinity;
    const { baseEntryNumber, nextEntryNumber } = this.stored;
    if (firstEntryNumber > (baseEntryNumber ?? nextEntryNumber)) {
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
