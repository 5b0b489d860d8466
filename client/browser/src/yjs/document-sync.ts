import * as Y from "yjs";
import { hasCode, toError, TrimmedError } from "../errors.js";
import { addAbortListener, sleep } from "../timing.js";
import type { Page } from "../types.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";
import { DocumentReader, type ReadStart } from "./document-reader.js";
import { confirmSnapshot, SnapshotPublisher } from "./snapshot-publisher.js";
import type { StoredDocument } from "./stored-document.js";
import {
  applyState,
  applyUpdates,
  groupUpdates,
} from "./update-application.js";
import { UpdateQueue } from "./update-queue.js";
import { UpdateSender } from "./update-sender.js";

/** The state of one gapless read of the log, from a snapshot or from its first retained entry. */
interface LogRead {
  context: Context;
  controller: AbortController;
  stored: StoredDocument;
  publisher: SnapshotPublisher;
  /** Exists once the read has reached the end of the log. */
  sender?: UpdateSender;
}

/** Exchanges updates between a document and its log. After a trim, it loads the document again. */
export class DocumentSync {
  private readonly queue = new UpdateQueue();

  private read?: LogRead;
  private readError?: Error;
  /** Whether, before the latest updates, the document had deletions of content that it lacked. */
  private hadPendingDeletions = false;

  constructor(private readonly context: Context) {
    void this.readRepeatedly();
  }

  isLoaded(): boolean {
    return this.read?.sender !== undefined;
  }

  getError(): Error | undefined {
    return this.readError ?? this.read?.sender?.error;
  }

  /** An update from the log may also integrate changes from another provider that were waiting for it. */
  isStored(transaction: Y.Transaction): boolean {
    return (
      !transaction.local &&
      transaction.origin === this.context.origin &&
      this.read?.stored.hasInsertions(transaction) === true &&
      (!this.hadPendingDeletions ||
        this.read.stored.hasDeletions(transaction.deleteSet))
    );
  }

  addUpdate(update: Uint8Array): void {
    this.queue.addUpdate(update, this.context.progress.version);
    this.read?.sender?.scheduleSend();
  }

  listQueuedUpdates(): Uint8Array[] {
    return this.queue.updates.map(({ update }) => update);
  }

  /**
   * Queues the unsaved `updates` of the document's previous instance instead of the one update of
   * `applyState`. That is safe only before the load, which verifies that the queue completes the log.
   */
  inheritUpdates(updates: Uint8Array[], applyState?: () => void): void {
    const index = this.queue.updates.length;
    applyState?.();
    if (!this.isLoaded()) {
      // An instance that is edited during its removal passes its queue twice.
      const queued = new Set(this.listQueuedUpdates());
      this.queue.updates = [
        ...this.queue.updates.slice(0, index),
        ...updates
          .filter((update) => !queued.has(update))
          .map((update) => ({ update, version: 0 })),
        ...this.queue.updates.slice(index + 1),
      ];
    }
  }

  confirmSnapshot(): Promise<number> {
    return confirmSnapshot(this.context);
  }

  private async readRepeatedly(): Promise<void> {
    const { signal, onStateChange } = this.context;
    while (!signal.aborted) {
      const error = await this.readUntilError();
      if (hasCode(error, "deleted") && !signal.aborted) {
        return this.context.onDelete(error);
      }
      this.readError = error instanceof TrimmedError ? undefined : error;
      onStateChange();
      if (this.readError) {
        await sleep(RETRY_DELAY_MILLIS, signal);
      }
    }
  }

  private async readUntilError(): Promise<Error> {
    const controller = new AbortController();
    const removeListener = addAbortListener(this.context.signal, () =>
      controller.abort(),
    );
    const context = { ...this.context, signal: controller.signal };
    const error = await new DocumentReader(context).followDocument((start) => {
      const read = this.startRead(context, controller, start);
      return (page, updates) => this.handlePage(read, page, updates);
    });
    this.read = undefined;
    removeListener();
    controller.abort();
    return error;
  }

  private startRead(
    context: Context,
    controller: AbortController,
    start: ReadStart,
  ): LogRead {
    const { stored, snapshot } = start;
    const publisher = new SnapshotPublisher(context, start);
    const read = { context, controller, stored, publisher };
    this.read = read;
    if (snapshot) {
      this.bindLog(snapshot);
      this.runTransaction(() => applyState(context.doc, snapshot.update));
    }
    return read;
  }

  private bindLog({ createdAfter }: Pick<Page, "createdAfter">): void {
    const { binding } = this.context;
    binding.createdAfter = Math.min(
      binding.createdAfter ?? Infinity,
      createdAfter,
    );
  }

  private runTransaction(action: () => void): void {
    const { doc, origin, onError } = this.context;
    this.hadPendingDeletions = doc.store.pendingDs !== null;
    try {
      Y.transact(doc, action, origin, /* local= */ false);
    } catch (observerError) {
      onError(toError(observerError));
    }
  }

  private handlePage(read: LogRead, page: Page, updates: Uint8Array[]): void {
    const { doc, signal, onStateChange } = read.context;
    this.bindLog(page);
    for (const group of groupUpdates(updates.map((update) => ({ update })))) {
      if (!signal.aborted) {
        this.runTransaction(() => applyUpdates(doc, group));
      }
    }
    if (signal.aborted) {
      return; // An observer has disconnected the provider.
    }
    read.publisher.recordPage(page, updates.length);
    if (page.upToDate && !read.sender) {
      read.sender = new UpdateSender(
        read.context,
        read.stored,
        this.queue,
        (error) => read.controller.abort(error),
      );
    }
    this.readError = undefined;
    onStateChange();
  }
}
