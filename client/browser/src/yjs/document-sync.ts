import * as Y from "yjs";
import { hasCode, toError, TrimmedError } from "../errors.js";
import { addAbortListener, sleep } from "../timing.js";
import type { Page } from "../types.js";
import { joinFirstPages } from "./base-snapshot.js";
import { Compactor } from "./compactor.js";
import { RETRY_DELAY_MILLIS, type Context } from "./context.js";

import { followLog } from "./follow-log.js";

import { StoredDocument } from "./stored-document.js";
import { applyUpdates, groupUpdates } from "./update-application.js";
import { UpdateQueue } from "./update-queue.js";
import { UpdateSender } from "./update-sender.js";

/** The state of one gapless read of the log, from its first retained entry. */
interface LogRead {
  context: Context;
  controller: AbortController;
  stored: StoredDocument;
  compactor: Compactor;
  /** Exists once the read has reached the end of the log. */
  sender?: UpdateSender;
}

/** Exchanges updates between a document and its log. After a trim, it reads the whole log again. */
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

  async compactLog(): Promise<void> {
    await this.read?.compactor.compactLog();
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
    const stored = new StoredDocument(context.doc);
    const read = {
      context,
      controller,
      stored,
      compactor: new Compactor(this.context, stored),
    };
    this.read = read;
    const error = await followLog(
      context,
      context.log,
      "start",
      joinFirstPages((page) => this.handlePage(read, page)),
    );
    this.read = undefined;
    removeListener();
    controller.abort();
    return error;
  }

  private applyUpdates(updates: Uint8Array[]): void {
    const { doc, origin, onError } = this.context;
    this.hadPendingDeletions = doc.store.pendingDs !== null;
    try {
      Y.transact(
        doc,
        () =>
          applyUpdates(
            doc,
            updates.map((update) => ({ update })),
          ),
        origin,
        /* local= */ false,
      );
    } catch (observerError) {
      onError(toError(observerError));
    }
  }

  private handlePage(read: LogRead, page: Page): void {
    const { binding, onError, onStateChange } = this.context;
    binding.createdAfter = Math.min(
      binding.createdAfter ?? Infinity,
      page.createdAfter,
    );
    for (const updates of groupUpdates(read.stored.applyPage(page, onError))) {
      this.applyUpdates(updates);
      if (read.context.signal.aborted) {
        return; // An observer has disconnected the provider.
      }
    }
    page.entries.forEach(({ data }) =>
      read.compactor.recordEntry(data, this.isLoaded()),
    );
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
